package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// slowStorage delays each write beyond the timeouts of Close, once isSlow is set.
type slowStorage struct {
	client.Storage
	isSlow atomic.Bool
}

func (s *slowStorage) Write(name string, contents []byte) error {
	if s.isSlow.Load() {
		time.Sleep(timing.CloseTimeout + timing.ShutdownTimeout)
	}
	return s.Storage.Write(name, contents)
}

func TestCloseAfterARoamHangsUpDespiteASlowDisk(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the peer got no hang-up", func(t *testing.T) {
		network := clustertest.Start(t, cluster.Options{})
		alice := localphonetest.LogIn(t, network, "Alice", client.Options{})
		storage := &slowStorage{Storage: client.NewDirectoryStorage(localphonetest.NewProfile(t, network, "Bob").GetDirectory())}
		profile, err := client.OpenProfileWith(client.ProfileOptions{Storage: storage})
		require.NoError(t, err)
		for range 5 { // The order of the hang-up and the write depends on the scheduler.
			storage.isSlow.Store(false)
			bob := localphonetest.Member{Profile: profile, Phone: localphonetest.StartPhone(t, profile, client.Options{})}
			require.NoError(t, bob.Login(localphonetest.NewContext(t)))
			outgoing, _ := connectCall(t, alice, bob, 10)
			storage.isSlow.Store(true)
			bob.ReportNetworkChange()
			require.NoError(t, bob.Close())
			hasHangup := func() bool { return outgoing.GetEndReason() == client.ReasonPeerHangup }
			require.Eventually(t, hasHangup, 5*time.Second, 10*time.Millisecond, "the peer got no hang-up")
		}
	})
}
