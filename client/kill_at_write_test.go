package client_test

import (
	"bytes"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// killingStorage models a kill at the first write that changes the shown calls after handleKill is set. It discards later writes.
type killingStorage struct {
	client.Storage
	completesWrite bool
	handleKill     atomic.Pointer[func()]
	isKilled       bool
	shownCalls     json.RawMessage
}

func (s *killingStorage) Write(name string, contents []byte) error {
	if s.isKilled {
		return nil
	}
	var state struct {
		ShownCalls json.RawMessage `json:"shown_calls"`
	}
	if json.Unmarshal(contents, &state) == nil && state.ShownCalls != nil && !bytes.Equal(state.ShownCalls, s.shownCalls) {
		s.shownCalls = state.ShownCalls
		if handleKill := s.handleKill.Load(); handleKill != nil {
			s.isKilled = true
			(*handleKill)()
		}
	}
	if s.isKilled && !s.completesWrite {
		return nil
	}
	return s.Storage.Write(name, contents)
}

// requireCallShownOnceAfterKill kills the callee while it saves a ring, and restarts it while the caller still waits.
func requireCallShownOnceAfterKill(t *testing.T, completesWrite bool) {
	t.Helper()
	f := startWakeFixture(t)
	directory := f.callee.GetDirectory()
	storage := &killingStorage{Storage: client.NewDirectoryStorage(directory), completesWrite: completesWrite}
	f.logInCalleeWith(t, storage)
	incoming, ringCounts := f.callee.Incoming(), make(chan int, 1)
	handleKill := func() {
		f.link.setFilter(dropAll)
		ringCounts <- len(incoming)
	}
	storage.handleKill.Store(&handleKill)
	f.dialCallee(t)
	ringCount := localphonetest.Receive(t, ringCounts)
	require.NoError(t, f.callee.Close())

	profile, err := client.OpenProfile(directory)
	require.NoError(t, err)
	restarted := localphonetest.StartPhone(t, profile, client.Options{})
	require.NoError(t, restarted.Resume(localphonetest.NewContext(t)))
	select {
	case <-restarted.MissedCalls():
		require.Zero(t, ringCount, "the call rang, and was shown as missed")
	case <-time.After(30 * time.Second):
		require.Equal(t, 1, ringCount, "the call neither rang nor was shown as missed")
	}
}

func TestPhoneKilledBeforeItSavesARingShowsTheCallOnce(t *testing.T) {
	t.Parallel()
	requireCallShownOnceAfterKill(t, false)
}

func TestPhoneKilledAfterItSavesARingShowsTheCallOnce(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call neither rang nor was shown as missed", func(t *testing.T) { requireCallShownOnceAfterKill(t, true) })
}
