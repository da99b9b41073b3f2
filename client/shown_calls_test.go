package client_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestStoppedPhoneKeepsNoRecordThatWasSavedAtARing(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	for _, stopPhone := range []func() error{func() error { return f.callee.Suspend(ctx, subscription) }, f.callee.Close} {
		require.NoError(t, f.callee.Resume(ctx))
		completeCall(t, f.caller, f.callee, 10)
		stopTime := time.Now()
		require.NoError(t, stopPhone())

		contents, err := os.ReadFile(filepath.Join(f.callee.GetDirectory(), "state.json"))
		require.NoError(t, err)
		var state struct {
			ShownCalls struct {
				UnixNano int64 `json:"unix_nano,string"`
			} `json:"shown_calls"`
		}
		require.NoError(t, json.Unmarshal(contents, &state))
		require.GreaterOrEqual(t, state.ShownCalls.UnixNano, stopTime.UnixNano())
	}
}

func TestOfflinePhoneErasesItsShownCalls(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	require.NoError(t, f.callee.Resume(ctx))
	completeCall(t, f.caller, f.callee, 10)
	require.NoError(t, f.callee.Logout(ctx))
	isErased := func() bool {
		contents, err := os.ReadFile(filepath.Join(f.callee.GetDirectory(), "state.json"))
		return err == nil && !bytes.Contains(contents, []byte("shown_calls"))
	}
	require.False(t, isErased())
	f.callee.ExpireShownCallsAfter(3 * time.Second) // The last timer of the online phone has fired by then.
	require.Eventually(t, isErased, 30*time.Second, 100*time.Millisecond)
}

func TestRunningPhoneErasesTheCallsOfItsSuspension(t *testing.T) {
	knownissue.ExpectFailure(t, "the record still holds the call", func(t *testing.T) {
		f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
		subscription, _ := f.createSubscription(t)
		completeCall(t, f.caller, f.callee, 10)
		require.NoError(t, f.callee.Suspend(ctx, subscription))
		getRecordSize := func() int {
			contents, err := os.ReadFile(filepath.Join(f.callee.GetDirectory(), "state.json"))
			require.NoError(t, err)
			var state struct{ Suspension struct{ Record []byte } }
			require.NoError(t, json.Unmarshal(contents, &state))
			require.NotEmpty(t, state.Suspension.Record)
			return len(state.Suspension.Record)
		}
		sizeWithCall := getRecordSize()
		f.callee.ExpireShownCallsAfter(-3 * time.Minute)
		require.Less(t, getRecordSize(), sizeWithCall, "the record still holds the call")
	})
}
