package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestStopOfALighthouseWithAllNeighborsRaisesTheAgeOfAHeldInvite(t *testing.T) {
	knownissue.ExpectFailure(t, "expired-invite: .* longer than its age", func(t *testing.T) {
		network, bob, _ := startCancelledAttempt(t)
		resume := stopClocks(slices.Concat(network.GetLevel(topology.Lighthouse), network.GetLevel(topology.Spine))...)
		network.Run(20 * time.Second)
		resume()
		network.Run(2 * timing.LinkQuarantineTime)
		bob.Wake()
		network.Run(15 * time.Second)
		require.Empty(t, network.GetViolations())
	})
}

func TestStopOfAPortalWithAllRelaysDoesNotExtendACallersDeadline(t *testing.T) {
	knownissue.ExpectFailure(t, "the expired invite rang", func(t *testing.T) {
		network, alice, bob := startSeededPair(t, 0)
		network.Run(4 * timing.FirstKeepaliveDelay)
		resume := stopClocks(slices.Concat(network.GetGroup(topology.Portal, alice.Region), network.GetGroup(topology.Relay, alice.Region))...)
		network.Run(20 * time.Second)
		held := network.Hold(isInvite, simnet.AtHop(simnet.PhoneToPortal))
		call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Second})
		resume()
		network.Run(timing.LinkQuarantineTime + 5*time.Second)
		require.True(t, held.HasMatched())
		held.Release()
		network.Run(time.Second)
		require.False(t, call.HasRung(), "the expired invite rang")
	})
}
