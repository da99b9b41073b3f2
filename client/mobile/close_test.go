package mobile_test

import (
	"path/filepath"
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

func TestWaitEventReportsClosedAfterAWipe(t *testing.T) {
	t.Parallel()
	a := &application{t: t, options: &mobile.ProfileOptions{Directory: filepath.Join(t.TempDir(), "profile")}}
	profile, err := mobile.CreateProfile(a.options)
	require.NoError(t, err)
	installMembership(t, clustertest.Start(t, cluster.Options{}), profile, "Alice")
	a.startPhone(nil)
	require.NoError(t, a.Login(timeoutMillis))
	callee, err := mobile.CreateProfile(newApplication(t).options)
	require.NoError(t, err)
	_, err = a.Dial(callee.GetAddress(), "offer", false, 0)
	require.NoError(t, err)

	requireCode(t, mobile.ErrorProfileInUse, mobile.WipeProfile(a.options))
	errorCode, endedCount := "", 0
	for {
		event, err := a.WaitEvent(timeoutMillis)
		if err != nil {
			requireCode(t, mobile.ErrorClosed, err)
			break
		}
		switch event.Kind {
		case mobile.EventStatus:
			errorCode = event.Status.ErrorCode
		case mobile.EventEnded:
			endedCount++
		}
	}
	require.Equal(t, mobile.ErrorProfileChanged, errorCode)
	require.Equal(t, 1, endedCount)
}
