package web

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// censor is a link of unlimited bandwidth that blocks nothing at first.
type censor struct {
	*slowLink
	network *network
}

func (n *network) startCensor() censor {
	link := n.startSlowLink(0)
	link.downlink.SetLimit(rate.Inf)
	return censor{link, n}
}

func (c censor) blockListedPortals() {
	directory, _, err := c.network.ReadDirectory()
	require.NoError(c.network.tb, err)
	for _, region := range directory.Regions {
		for _, portal := range region.Portals {
			c.blockedHosts.Store(c.network.parseHost(portal.WebSocketURL), true)
		}
	}
}

func (c censor) blockSet(link *portallink.Link) {
	for _, portal := range link.Portals {
		c.blockedHosts.Store(portal.Host, true)
	}
}

// blockWebHost waits until the service worker has installed the page.
func (c censor) blockWebHost(p page) {
	p.waitUntil("navigator.serviceWorker.ready")
	c.blockedHosts.Store(c.webHost, true)
}

// requireSecretLinks checks the site's files, the requests to its host and the unencrypted part of the page's storage.
func (n *network) requireSecretLinks(p page) {
	n.tb.Helper()
	texts := map[string]string{"the requests": strings.ToLower(n.getRequests()), "the storage": evaluate[string](p.target, readStorageScript)}
	for path, contents := range n.files {
		texts[path] = string(contents)
	}
	for _, link := range n.ListPortalLinks() {
		for _, portal := range link.Portals {
			for name, text := range texts {
				for _, secret := range []string{link.Format()[40:80], portal.Host, topology.DeriveSecretPath(portal.PublicKey)} {
					require.Equal(n.tb, -1, strings.Index(text, secret), "%s: found %q", name, secret)
				}
			}
		}
	}
	require.Equal(n.tb, string(n.site), evaluate[string](p.target, "location.href"))
}

// quoteMessage wraps text as a mail program does in a reply.
func quoteMessage(text string) (quoted string) {
	for text = "Here it is: " + text + " Take care!"; text != ""; text = text[min(len(text), 70):] {
		quoted += "> " + text[:min(len(text), 70)] + "\n"
	}
	return quoted
}

func TestBlockedMemberJoinsCallsAndIsWokenWithOnlyAnInvitation(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 1})
	censor := n.startCensor()
	censor.blockListedPortals()
	device := n.startHandset(censor.getBrowserOptions()...)
	code, err := n.CreateInvitation("Bob")
	require.NoError(t, err)
	bob := device.openPage(n.site.FormatInvitation(strings.ToUpper(n.ListPortalLinks()[0].FormatInvitation(code)))) // As in a QR code.
	bob.click("#join")
	alice := n.join(n.startBrowser(aliceFrequency), "Alice")
	bob.waitForStatus("statusOnline")
	censor.blockWebHost(bob)
	bob.addContact(alice.readAddress(), "Alice")
	bob.click(".dial")
	alice.click("#answer")
	requireAudioBothWays(alice, bob)
	bob.click("#hangUp")

	bob.hide()
	bob.close()
	device.stopServiceWorker()
	alice.click("#history")
	alice.click(".dial")
	worker := device.attachServiceWorker()
	worker.waitForNotifications("Incoming call: Alice")
	worker.clickNotification("answer")
	bob = device.openPage(device.site)
	requireAudioBothWays(alice, bob)
	alice.click("#hangUp")
	bob.waitForPushState("enabled")
	n.requireSecretLinks(bob)
}

func TestMemberRecoversFromTwoBlocks(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 2})
	censor, links := n.startCensor(), n.ListPortalLinks()
	alice, bob := n.joinPair(n.startBrowser(bobFrequency, censor.getBrowserOptions()...))
	censor.blockWebHost(bob)
	bob.close()
	bob = bob.openPage(n.site.FormatPortalLink(links[0].Format()))
	bob.waitFor("#cancel")
	bob.checkScreen("portal-link-opened")
	bob.click("#portalsAdd")
	bob.waitForStatus("statusOnline")

	censor.blockListedPortals()
	blockTime := time.Now()
	alice.click(".dial")
	bob.waitForStatus("incoming")
	t.Logf("the page rang %.1f s after the block", time.Since(blockTime).Seconds())
	bob.click("#answer")
	requireAudioBothWays(alice, bob)
	alice.click("#hangUp")
	bob.waitFor("nav")

	censor.blockSet(links[0])
	bob.reload()
	bob.waitForText("ask your organizer for a new link")
	bob.checkScreen("blocked")
	bob.click("#portalsOpen")
	bob.fill("#portalLink", links[1].Format()[:200])
	bob.click("#portalsAdd")
	bob.waitForText("This server link is incomplete")
	bob.fill("#portalLink", quoteMessage(n.site.FormatPortalLink(links[1].Format())))
	bob.click("#portalsAdd")
	bob.waitForStatus("statusOnline")
	alice.click(".dial")
	bob.click("#decline")
	n.requireSecretLinks(bob)

	bob.click("#settings")
	bob.click("#portalsOpen")
	bob.waitForText("Saved links: 2. Mist is using one now.")
	bob.checkScreen("portal-links")
	bob.click("#portalsRemove")
	bob.click("#confirm")
	bob.click("#contacts")
	bob.waitForText("this network may block Mist")
}

func TestBlockedLinkIsNotShownAsInUse(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 1})
	censor, link := n.startCensor(), n.ListPortalLinks()[0]
	censor.blockListedPortals()
	code, err := n.CreateInvitation("Bob")
	require.NoError(t, err)
	p := n.startBrowser(bobFrequency, censor.getBrowserOptions()...).openPage(n.site.FormatInvitation(link.FormatInvitation(code)))
	p.click("#join")
	p.waitForStatus("statusOnline")

	censor.blockSet(link)
	p.waitForStatus("statusUnreachable")
	p.click("#portalsOpen")
	p.waitForText("Saved links: 1.")
	require.Contains(t, evaluate[string](p.target, "document.body.innerText"), "Mist is not using them now")
}

func TestPortalLinkBeforeAPlainInvitation(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 1})
	censor, link := n.startCensor(), n.ListPortalLinks()[0]
	censor.blockListedPortals()
	foreignLink, err := portallink.Sign(topology.NewSigner(pki.GenerateKey()), &link.Contents)
	require.NoError(t, err)
	p := n.startBrowser(aliceFrequency, append(censor.getBrowserOptions(), chromedp.Flag("accept-lang", "ar"))...).openPage(n.site.FormatPortalLink(foreignLink.Format()))
	p.click("#portalsAdd")
	p.waitForText("This link is for another network")
	p.fill("#invitation", quoteMessage(link.Format()))
	p.click("#join")
	p.waitForText("This is a server link, and it is now saved")
	p.checkScreen("portal-link-as-invitation")
	p.fill("#invitation", n.site.FormatPortalLink(link.Format())+" "+n.createLink("Alice"))
	p.click("#join")
	p.waitForStatus("statusOnline")

	// A member gets the portal link of an invitation, and leaves its code unused.
	code, err := n.CreateInvitation("Bob")
	require.NoError(t, err)
	p.call("Page.navigate", object{"url": n.site.FormatInvitation(link.FormatInvitation(code))})
	p.click("#portalsAdd")
	p.waitForText("Added.")
	n.requireSecretLinks(p)
}

// TestBootstrapFileBringsAStrandedPageBack lets the files name portals that no directory has, as those of a later publication would be.
// signBootstrap returns a bootstrap file that lists only the portals of link.
func signBootstrap(t *testing.T, signer topology.Signer, link *portallink.Link) []byte {
	t.Helper()
	region := link.GetRegion()
	for index := range region.Portals {
		region.Portals[index].IsUnlisted = false
	}
	contents, err := signer.SignBootstrap(&topology.Bootstrap{
		Version: 2, OldestVersion: 1, Authorities: []ed25519.PublicKey{signer.GetPublicKey()}, Regions: []topology.Region{region},
	})
	require.NoError(t, err)
	return contents
}

func TestRestoreKeepsTheServerFileOfItsBackup(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 1})
	censor, link := n.startCensor(), n.ListPortalLinks()[0]
	authority, err := n.ReadAuthority()
	require.NoError(t, err)
	n.buildSite(signBootstrap(t, topology.NewSigner(authority.GetIssuingKey()), link), false)
	censor.blockSet(link)
	backup, err := localphonetest.NewProfile(t, n.Cluster, "Alice").Export()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup.txt")
	require.NoError(t, os.WriteFile(path, backup, 0o600))

	p := n.startBrowser(aliceFrequency, censor.getBrowserOptions()...).openPage(string(n.site))
	p.fill("#invitation", "no code") // It installs the site's file.
	p.click("#join")
	p.waitForText("incomplete or mistyped")
	p.restoreBackup(path)
	p.waitForStatus("statusOnline")
}

func TestBootstrapFileBringsAStrandedPageBack(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, networkOptions{unlistedSetCount: 2})
	censor, links := n.startCensor(), n.ListPortalLinks()
	p := n.join(n.startBrowser(aliceFrequency, censor.getBrowserOptions()...), "Alice")
	p.waitUntil("navigator.serviceWorker.ready")
	authority, err := n.ReadAuthority()
	require.NoError(t, err)
	signer := topology.NewSigner(authority.GetIssuingKey())

	// The browser finds the new build at one visit, and uses it at the next.
	censor.blockListedPortals()
	n.buildSite(signBootstrap(t, signer, links[0]), false)
	p.reload()
	p.waitUntil("navigator.serviceWorker.ready.then((registration) => registration.update()).then(({ waiting }) => waiting)")
	p.close()
	p = p.openPage(string(n.site))
	p.waitForStatus("statusOnline")

	censor.blockWebHost(p)
	censor.blockSet(links[0])
	p.reload()
	p.click("#portalsOpen")
	p.fill("#portalLink", string(signBootstrap(t, topology.NewSigner(pki.GenerateKey()), links[1])))
	p.click("#portalsAdd")
	p.waitForText("not from your network")
	path := filepath.Join(t.TempDir(), "bootstrap.pem")
	require.NoError(t, os.WriteFile(path, signBootstrap(t, signer, links[1]), 0o600))
	p.runActions(chromedp.SetUploadFiles(chromedp.ID("portalsFile"), []string{path}))
	p.checkScreen("server-file")
	p.click("#portalsAddFile")
	p.waitForStatus("statusOnline")
}
