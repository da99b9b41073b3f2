package client_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// fillableStorage fails each write while isFull is set, and counts the others.
type fillableStorage struct {
	client.Storage
	isFull     atomic.Bool
	writeCount atomic.Int64
}

func (s *fillableStorage) Write(name string, contents []byte) error {
	if s.isFull.Load() {
		return syscall.ENOSPC
	}
	defer s.writeCount.Add(1)
	return s.Storage.Write(name, contents)
}

func roamOnFullStorage(t *testing.T) (*wakeFixture, *fillableStorage) {
	t.Helper()
	f := startWakeFixture(t)
	storage := &fillableStorage{Storage: client.NewDirectoryStorage(f.callee.GetDirectory())}
	f.logInCalleeWith(t, storage)
	storage.isFull.Store(true)
	f.callee.ReportNetworkChange()
	require.NoError(t, f.callee.WaitOnline(localphonetest.NewContext(t)))
	storage.writeCount.Store(0)
	return f, storage
}

func (f *wakeFixture) requireRingAfterRestart(t *testing.T) {
	t.Helper()
	f.restartCallee(t)
	f.dialCallee(t)
	time.Sleep(time.Second) // The attempt must precede the login.
	require.NoError(t, f.callee.Login(localphonetest.NewContext(t)))
	require.Eventually(t, func() bool { return len(f.callee.Incoming()) > 0 }, 15*time.Second, 10*time.Millisecond, "the call did not ring")
}

func TestLoginRingsForAWaitingCallAfterARoamOnADiskThatWasFull(t *testing.T) {
	t.Parallel()
	f, storage := roamOnFullStorage(t)
	storage.isFull.Store(false)
	hasWritten := func() bool { return storage.writeCount.Load() > 0 }
	require.Eventually(t, hasWritten, 15*time.Second, 10*time.Millisecond, "the failed write was not repeated")
	storage.isFull.Store(true) // Close then saves nothing, like a kill.
	f.requireRingAfterRestart(t)
}

func TestCloseRepeatsAFailedWrite(t *testing.T) {
	t.Parallel()
	f, storage := roamOnFullStorage(t)
	storage.isFull.Store(false)
	require.NoError(t, f.callee.Close())
	require.Positive(t, storage.writeCount.Load())
}

func TestLoginRingsForAWaitingCallAfterARoamOnADiskThatStaysFull(t *testing.T) {
	t.Parallel()
	f, _ := roamOnFullStorage(t)
	f.requireRingAfterRestart(t)
}
