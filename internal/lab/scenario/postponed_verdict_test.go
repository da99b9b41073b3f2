package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const directoryDownloadTime = 8 * time.Second

// startPostponedCall returns once the invite waits for the callee's directory. missedCount counts the callee's missed calls.
func startPostponedCall(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone) (call *simnet.Call, missedCount *int) {
	t.Helper()
	isPostponed, missedCount := false, new(int)
	callee.NeedsDirectory = func(now, firstTime clock.Time) bool {
		isPostponed = true
		return now.Sub(firstTime) < directoryDownloadTime-100*time.Millisecond
	}
	callee.HandleEvent = func(event *simnet.Event) {
		if event.Kind == phone.EventCallReport {
			*missedCount++
		}
	}
	call = caller.Call(callee)
	network.WaitUntil(func() bool { return isPostponed })
	require.False(t, call.HasRung())
	return call, missedCount
}

func TestPostponedInviteRingsSoonAfterTheDirectoryArrives(t *testing.T) {
	t.Parallel()
	for name, isSuspended := range map[string]bool{"awake": false, "suspended": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			if isSuspended {
				suspendPhone(t, network, bob)
			}
			call, missedCount := startPostponedCall(t, network, alice, bob)
			require.ErrorIs(t, bob.StartSuspension(), phone.ErrCallInProgress)
			require.False(t, network.RunUntil(call.HasRung, directoryDownloadTime-100*time.Millisecond-time.Millisecond))
			network.Run(101 * time.Millisecond)
			bob.ResumePostponedInvites()
			require.True(t, network.RunUntil(call.HasRung, time.Second))
			require.NoError(t, call.Answer())
			network.WaitUntil(call.IsConnected)
			require.Zero(t, *missedCount)
		})
	}
}

func TestPostponedInviteIsMissedIfItsCallerCancels(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call, missedCount := startPostponedCall(t, network, alice, bob)
	require.NoError(t, call.Hangup(phone.SideCaller))
	network.Run(time.Second)
	require.Equal(t, 1, *missedCount)
}

func TestPostponedInviteDoesNotRingWithoutALaterFragment(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	call, missedCount := startPostponedCall(t, network, alice, bob)
	network.Isolate(alice)
	network.Run(directoryDownloadTime)
	bob.ResumePostponedInvites()
	require.False(t, network.RunUntil(call.HasRung, timing.BindingRefreshInterval+timing.MaxKeepaliveInterval))
	require.Equal(t, 1, *missedCount)
}

func TestPostponedInviteOfAnIgnoredCallerDrawsNoResponse(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningIgnore }
	bob.NeedsDirectory = func(_, _ clock.Time) bool { return true }
	frames := network.Copy(simnet.IsResponseTo(alice))
	call := alice.Call(bob)
	network.Run(directoryDownloadTime)
	bob.NeedsDirectory = nil
	bob.ResumePostponedInvites()
	network.WaitUntil(call.HasOutcome)
	require.Empty(t, frames.Messages)
	require.Empty(t, call.Reports)
}
