package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestLongInviteThatCrossesASuspensionRings(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for leadTime := time.Duration(0); leadTime <= 30*time.Millisecond; leadTime += 5 * time.Millisecond {
		runCase(leadTime.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			network.Run(10 * time.Second)
			bob.PushDelay = 500 * time.Millisecond
			call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 9000})
			network.Run(leadTime)
			_ = bob.StartSuspension() // It fails once the phone has acknowledged a fragment.
			require.True(t, network.RunUntil(call.HasRingback, 10*time.Second))
			require.Empty(t, call.Misses)
		})
	}
}

func TestShortAttemptDuringAFirstSuspensionThatRenewsTheTenureIsShown(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for callDelay := time.Duration(0); callDelay < 100*time.Millisecond; callDelay += 25 * time.Millisecond {
		runCase(fmt.Sprint(callDelay), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			leaveUnstoredEnd(t, network, bob)
			network.Run(10 * time.Second)
			bob.ExtraDelay = 150 * time.Millisecond
			require.NoError(t, bob.StartSuspension())
			network.Run(callDelay)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 250 * time.Millisecond})
			network.Run(15 * time.Second)
			require.Equal(t, 1, len(call.Rings)+len(call.Misses))
		})
	}
}

func TestInviteThatRingsAfterARenewalOfTheTenureGetsARingback(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, descriptionSize := range []int{64, 16000} {
		for leadTime := 300 * time.Millisecond; leadTime <= 420*time.Millisecond; leadTime += 20 * time.Millisecond {
			runCase(fmt.Sprint(descriptionSize, " bytes, ", leadTime), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				leaveUnstoredEnd(t, network, bob)
				alice.ExtraDelay = 300 * time.Millisecond
				call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: descriptionSize})
				network.Run(leadTime)
				_ = bob.StartSuspension() // It fails once the phone has claimed the attempt.
				require.True(t, network.RunUntil(isRinging(call), 5*time.Second))
				require.NoError(t, call.Answer())
				network.WaitUntil(call.IsConnected)
			})
		}
	}
}
