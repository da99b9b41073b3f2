package client_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// The state keeps its earlier binding_version, as after a kill between a login's commit and its acknowledgment.
func TestLoginRingsForAWaitingCallAfterALoginThatSavedNoVersion(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	statePath := filepath.Join(f.callee.GetDirectory(), "state.json")
	readState := func() (state map[string]json.RawMessage) {
		contents, err := os.ReadFile(statePath)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(contents, &state))
		return state
	}
	earlierVersion := readState()["binding_version"]
	f.restartCallee(t)
	require.NoError(t, f.callee.Login(ctx))
	require.NoError(t, f.callee.Close())
	state := readState()
	state["binding_version"] = earlierVersion
	contents, err := json.Marshal(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(statePath, contents, 0o600))

	f.restartCallee(t)
	f.dialCallee(t)
	time.Sleep(time.Second) // The attempt must precede the login.
	require.NoError(t, f.callee.Login(ctx))
	require.Equal(t, f.caller.GetAddress(), localphonetest.Receive(t, f.callee.Incoming()).GetPeer().Address)
}

func TestLoginOfAStaleBackupDoesNotShowACallThatRangAsMissed(t *testing.T) {
	t.Parallel()
	requireNoMissedCallAtABackup(t, false)
}

func TestLoginOfABackupFromDuringARequestDoesNotShowACallThatRangAsMissed(t *testing.T) {
	t.Parallel()
	requireNoMissedCallAtABackup(t, true)
}

func requireNoMissedCallAtABackup(t *testing.T, isCopiedDuringRequest bool) {
	t.Helper()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	f.options.DeferRinging = true
	f.restartCallee(t)
	require.NoError(t, f.callee.Login(ctx))
	statePath := filepath.Join(f.callee.GetDirectory(), "state.json")
	backup, err := os.ReadFile(statePath)
	require.NoError(t, err)

	subscription, _ := f.createSubscription(t)
	if isCopiedDuringRequest {
		dropped := f.link.dropRegistrations()
		ctx = waitedContext{ctx, sync.OnceFunc(func() {
			localphonetest.Receive(t, dropped)
			backup, err = os.ReadFile(statePath)
			require.NoError(t, err)
			f.link.filter.Store(nil)
		})}
	}
	require.NoError(t, f.callee.SetPushSubscription(ctx, subscription)) // This registration makes the backup stale.
	f.dialCallee(t)
	localphonetest.Receive(t, f.callee.Incoming())
	require.NoError(t, f.callee.Close())
	require.NoError(t, os.WriteFile(statePath, backup, 0o600))

	f.restartCallee(t)
	require.NoError(t, f.callee.Login(ctx))
	require.Never(t, func() bool { return len(f.callee.MissedCalls()) > 0 }, time.Second, 10*time.Millisecond, "the call that rang was shown as missed")
	require.NoError(t, f.callee.Close()) // Close completes the fetch of the reports.
	require.Empty(t, f.callee.Incoming(), "the call rang twice")
	require.Empty(t, f.callee.MissedCalls(), "the call that rang was shown as missed")
}
