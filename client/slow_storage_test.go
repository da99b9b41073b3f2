package client_test

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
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
	f := startWakeFixture(t)
	storage := &slowStorage{Storage: client.NewDirectoryStorage(f.callee.GetDirectory())}
	f.logInCalleeWith(t, storage)
	outgoing, _ := connectCall(t, f.caller, f.callee, 10)
	// The delay makes the hang-up precede the write for the roam's request.
	f.link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) { return 50 * time.Millisecond, true })
	storage.isSlow.Store(true)
	f.callee.ReportNetworkChange()
	require.NoError(t, f.callee.Close())
	hasHangup := func() bool { return outgoing.GetEndReason() == client.ReasonPeerHangup }
	require.Eventually(t, hasHangup, 5*time.Second, 10*time.Millisecond, "the peer got no hang-up")
}

// logInCalleeWith restarts the callee on storage, which wraps its directory.
func (f *wakeFixture) logInCalleeWith(t *testing.T, storage client.Storage) {
	t.Helper()
	require.NoError(t, f.callee.Close())
	profile, err := client.OpenProfileWith(client.ProfileOptions{Storage: storage})
	require.NoError(t, err)
	f.callee = localphonetest.Member{Profile: profile, Phone: localphonetest.StartPhone(t, profile, f.options)}
	require.NoError(t, f.callee.Login(localphonetest.NewContext(t)))
}

// blockedStorage completes no write while mutex is held.
type blockedStorage struct {
	client.Storage
	mutex sync.Mutex
}

func (s *blockedStorage) Write(name string, contents []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.Storage.Write(name, contents)
}

func TestWokenPhoneRingsAndAnswersWhileItsStorageIsBlocked(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	storage := &blockedStorage{Storage: client.NewDirectoryStorage(f.callee.GetDirectory())}
	f.logInCalleeWith(t, storage)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	storage.mutex.Lock()
	unblock := sync.OnceFunc(storage.mutex.Unlock)
	defer unblock()
	resumed := runInBackground(ctx, f.callee.Resume)
	completeCall(t, f.caller, f.callee, 10)
	unblock()
	require.NoError(t, localphonetest.Receive(t, resumed))
}
