package client

import "testing"

func TestNewBootstrapFileLetsAnOutdatedPhoneAcceptANewLink(t *testing.T) {
	profile, network := copyFixture(t), newTestAuthority(t)
	network.installBootstrap(profile)
	network.serveDirectory(profile)
	network.addLink(profile, 1)
	network.addKey(true)
	network.addKey(true)
	network.installBootstrap(profile)
	network.addLink(profile, 2)
	requireLinkCount(t, profile, 2)
	network.serveDirectory(profile)
	requireLinkCount(t, profile, 2)
}
