package client

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// runDuringWrite returns a function that starts operation once, and waits until that has ended or is presumably waiting for a lock.
func runDuringWrite(operation func() error, timeout time.Duration) (start func(), result <-chan error) {
	results := make(chan error, 1)
	return sync.OnceFunc(func() {
		done := make(chan struct{})
		go func() { results <- operation(); close(done) }()
		select {
		case <-done:
		case <-time.After(timeout):
		}
	}), results
}

func TestAdditionOfAPortalLinkWaitsForAChangeInProgress(t *testing.T) {
	profile, network := copyFixture(t), newTestAuthority(t)
	network.installBootstrap(profile)
	for _, options := range []ProfileOptions{{Directory: profile.GetDirectory()}, {Storage: interleavedStorage{profile.storage.backend, func() {}}}} {
		require.NoError(t, profile.RemovePortalLinks())
		first, err := OpenProfileWith(options)
		require.NoError(t, err)
		second, err := OpenProfileWith(options)
		require.NoError(t, err)
		link := network.formatLink(2)
		start, result := runDuringWrite(func() error { return second.AddPortalLink(link) }, time.Second)
		require.NoError(t, first.changeNetworkRecords(func() error {
			start()
			return first.writePortalLinks(parsePortalLinks([]byte(network.formatLink(1))))
		}))
		require.NoError(t, <-result)
		requireLinkCount(t, profile, 2)
	}
}

// The profile on the directory stands for another process, because it shares no lock with the one on the Storage.
func TestConcurrentAdditionsOfPortalLinksKeepBoth(t *testing.T) {
	knownissue.ExpectFailure(t, "the profile has 1 of 2 links", func(t *testing.T) {
		profile, network := copyFixture(t), newTestAuthority(t)
		network.installBootstrap(profile)
		link := network.formatLink(2)
		start, result := runDuringWrite(func() error { return profile.AddPortalLink(link) }, 30*time.Second)
		other, err := OpenProfileWith(ProfileOptions{Storage: interleavedStorage{profile.storage.backend, start}})
		require.NoError(t, err)
		require.NoError(t, other.AddPortalLink(network.formatLink(1)))
		require.NoError(t, <-result)
		count, err := profile.CountPortalLinks()
		require.NoError(t, err)
		require.Equal(t, 2, count, "the profile has %d of 2 links", count)
	})
}

// killedStorage ends the calling goroutine after a write of the portal links.
type killedStorage struct{ Storage }

func (s killedStorage) Write(name string, contents []byte) error {
	err := s.Storage.Write(name, contents)
	if name == portalLinksFileName {
		runtime.Goexit()
	}
	return err
}

func TestWriterThatIsKilledAfterAWipeLeavesNoRecord(t *testing.T) {
	knownissue.ExpectFailure(t, "the record has outlasted the wipe", func(t *testing.T) {
		profile, network := copyFixture(t), newTestAuthority(t)
		network.installBootstrap(profile)
		var wipeErr error
		wipeProfile := func() { wipeErr = WipeProfile(ProfileOptions{Directory: profile.GetDirectory()}) }
		other, err := OpenProfileWith(ProfileOptions{Storage: killedStorage{interleavedStorage{profile.storage.backend, wipeProfile}}})
		require.NoError(t, err)
		var writer sync.WaitGroup
		link := network.formatLink(1)
		writer.Go(func() { _ = other.AddPortalLink(link) })
		writer.Wait()
		require.NoError(t, wipeErr)
		require.NoFileExists(t, profile.getPath(portalLinksFileName), "the record has outlasted the wipe")
	})
}
