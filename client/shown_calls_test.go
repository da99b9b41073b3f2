package client_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func (f *wakeFixture) getSuspensionRecordSize(t *testing.T) int {
	t.Helper()
	contents, err := os.ReadFile(filepath.Join(f.callee.GetDirectory(), "state.json"))
	require.NoError(t, err)
	var state struct{ Suspension struct{ Record []byte } }
	require.NoError(t, json.Unmarshal(contents, &state))
	require.NotEmpty(t, state.Suspension.Record)
	return len(state.Suspension.Record)
}

func TestRunningPhoneErasesTheCallsOfItsSuspension(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, messages := f.createSubscription(t)
	completeCall(t, f.caller, f.callee, 10)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	sizeWithCall := f.getSuspensionRecordSize(t)
	f.callee.ExpireShownCallsAfter(-3 * time.Minute)
	require.Less(t, f.getSuspensionRecordSize(t), sizeWithCall, "the record still holds the call")
	require.Equal(t, sizeWithCall, f.callee.GetWakeRecordSize())

	f.restartCallee(t)
	f.dialCallee(t)
	localphonetest.Receive(t, messages)
	require.NoError(t, f.callee.Resume(ctx))
	require.NoError(t, localphonetest.Receive(t, f.callee.Incoming()).Reject())
	require.Empty(t, f.callee.MissedCalls())
}

// The write must not show whether a call has preceded the suspension.
func TestTimerRewritesTheRecordOfASuspensionWithoutCalls(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	originalSize := f.getSuspensionRecordSize(t)
	f.callee.ExpireShownCallsAfter(3 * time.Second) // The last timer of the online phone has fired by then.
	require.Eventually(t, func() bool { return f.getSuspensionRecordSize(t) != originalSize }, 30*time.Second, 100*time.Millisecond)
}

// Without that version, the process after a kill would hide every call that has started before its own login.
func TestTakeoverSavesItsVersionWithItsFirstShownCallsRecord(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	newDevice := addDevice(t, f.callee)
	completeCall(t, f.caller, f.callee, 10) // Its fence delays the acknowledgment of the takeover.
	result := runInBackground(ctx, newDevice.Login)
	var state struct {
		BindingVersion uint64          `json:"binding_version"`
		ShownCalls     json.RawMessage `json:"shown_calls"`
	}
	require.Eventually(t, func() bool {
		contents, err := os.ReadFile(filepath.Join(newDevice.GetDirectory(), "state.json"))
		return err == nil && json.Unmarshal(contents, &state) == nil && state.ShownCalls != nil
	}, 30*time.Second, 10*time.Millisecond)
	require.NotZero(t, state.BindingVersion)
	require.NoError(t, localphonetest.Receive(t, result))
}
