package client

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/protocol/portallink"
)

// interleavedStorage calls beforeWrite before each write of the portal links.
type interleavedStorage struct {
	Storage
	beforeWrite func()
}

func (s interleavedStorage) Write(name string, contents []byte) error {
	if name == portalLinksFileName {
		s.beforeWrite()
	}
	return s.Storage.Write(name, contents)
}

// Separate Profiles of one directory share no mutex, as in separate processes.
func TestConcurrentAdditionsOfPortalLinksKeepAll(t *testing.T) {
	profile, network := copyFixture(t), newTestAuthority(t)
	network.installBootstrap(profile)
	for _, options := range []ProfileOptions{{Directory: profile.GetDirectory()}, {Storage: interleavedStorage{profile.storage.backend, func() {}}}} {
		for range 5 {
			require.NoError(t, profile.RemovePortalLinks())
			var writers errgroup.Group
			start := make(chan struct{})
			for set := range portallink.SetID(maxPortalLinkCount) {
				other, err := OpenProfileWith(options)
				require.NoError(t, err)
				link := network.formatLink(set + 1)
				writers.Go(func() error { <-start; return other.AddPortalLink(link) })
			}
			close(start)
			require.NoError(t, writers.Wait())
			requireLinkCount(t, profile, maxPortalLinkCount)
			require.NoFileExists(t, profile.getPath(networkLockFileName))
		}
	}
}

// The wipe of the directory stands for that of another process, because it does not wait for the writes to an application's Storage.
func TestWriteDuringAWipeLeavesNoRecord(t *testing.T) {
	profile, network := copyFixture(t), newTestAuthority(t)
	network.installBootstrap(profile)
	other, err := OpenProfileWith(ProfileOptions{Storage: interleavedStorage{profile.storage.backend, sync.OnceFunc(func() {
		require.NoError(t, WipeProfile(ProfileOptions{Directory: profile.GetDirectory()}))
	})}})
	require.NoError(t, err)
	err = other.AddPortalLink(network.formatLink(1))
	require.NoFileExists(t, profile.getPath(portalLinksFileName), "the record has outlasted the wipe")
	require.ErrorIs(t, err, ErrProfileChanged)
}
