package client_test

import (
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
