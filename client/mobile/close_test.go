package mobile_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client/mobile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/clustertest"
)

func TestCloseKeepsEveryUnreadEvent(t *testing.T) {
	t.Parallel()
	const callCount = 24
	alice := enrollApplication(t, clustertest.Start(t, cluster.Options{}), "Alice", &mobile.PhoneOptions{MaxCalls: callCount})
	for range callCount {
		callee := newApplication(t)
		profile, err := mobile.CreateProfile(callee.options)
		require.NoError(t, err)
		_, err = alice.Dial(profile.GetAddress(), "offer", false, 0)
		require.NoError(t, err)
	}
	require.NoError(t, alice.Close())
	endedCount := 0
	for {
		event, err := alice.WaitEvent(timeoutMillis)
		if err != nil {
			requireCode(t, mobile.ErrorClosed, err)
			break
		}
		if event.Kind == mobile.EventEnded {
			endedCount++
		}
	}
	require.Equal(t, callCount, endedCount)
}
