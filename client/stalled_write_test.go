package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// stallingStorage closes stalled at the first write after isArmed is set, and completes no such write before released is closed.
type stallingStorage struct {
	client.Storage
	isArmed           atomic.Bool
	stallOnce         sync.Once
	stalled, released chan struct{}
}

func (s *stallingStorage) Write(name string, contents []byte) error {
	if s.isArmed.Load() {
		s.stallOnce.Do(func() { close(s.stalled) })
		<-s.released
	}
	return s.Storage.Write(name, contents)
}

func TestSuspendHonorsItsContextWhileAWriteStalls(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	directory := localphonetest.NewProfile(t, f.network, "Carol").GetDirectory()
	storage := &stallingStorage{Storage: client.NewDirectoryStorage(directory), stalled: make(chan struct{}), released: make(chan struct{})}
	defer close(storage.released)
	f.logInCalleeWith(t, storage)
	subscription, _ := f.createSubscription(t)
	ctx, cancel := context.WithCancel(t.Context())
	storage.isArmed.Store(true)
	suspended := runInBackground(ctx, func(ctx context.Context) error { return f.callee.Suspend(ctx, subscription) })
	localphonetest.Receive(t, storage.stalled)
	cancel()
	select {
	case err := <-suspended:
		t.Log("the result of Suspend:", err)
	case <-time.After(2 * time.Second):
		require.Fail(t, "Suspend has not returned 2 s after the end of its context")
	}
}
