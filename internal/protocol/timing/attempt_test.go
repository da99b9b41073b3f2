package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttemptOrderingConstraints(t *testing.T) {
	const maxRefreshInterval = 3 * time.Second
	for _, constraint := range []struct {
		reason          string
		shorter, longer time.Duration
	}{
		{"a CANCEL is kept until every earlier transmission has expired", MaxFrameLifetime, AttemptRetention - RetainedTimeStep},
		{"an attempt stays live between two refreshes", maxRefreshInterval, CoreLifetime + MaxFrameLifetime - FrameLifetime - RetainedTimeStep - MinGrantLifetime},
		{"a new leader waits for two refreshes and a whole invite", 2*maxRefreshInterval + time.Second, AttemptRecoveryTime},
		{"a repeated push is not merged with the one before", PushMergeTime + RetainedTimeStep, PushSchedule[0] + 1},
		{"a first packet is stale before a portal must have forgotten its attachment", 2 * InitiationWindow, 10 * time.Second},
		{"a provisional invite outlasts the slowest round trip of its caller", MaxRoundTrip + MaxUplinkRoundTrip, ProvisionalRetention - RetainedTimeStep},
		{"three pushes leave in the first 13 s", AwakePushDelay + sumIntervals(PushSchedule[:2]), 13 * time.Second},
		{"every push leaves while the caller may wait", AwakePushDelay + sumIntervals(PushSchedule), MaxAttempt},
		{"a referred record arrives before its call ID can have been erased", UncommittedReferralAge + 2*MaxFrameLifetime, InboxIDRetention},
		{"an attempt lies in at most two windows of its caller", MaxAttempt, CallerWindow},
	} {
		require.Less(t, constraint.shorter, constraint.longer, constraint.reason)
	}
}
