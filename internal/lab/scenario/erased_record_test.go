package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// startCallToErasedRecord returns an attempt whose callee has erased the calls of its suspension, and has then exited.
func startCallToErasedRecord(t *testing.T) (*simnet.Network, *simnet.Phone, *simnet.Call) {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	bob.IgnoresPush = true
	require.NoError(t, bob.StartSuspension())
	network.WaitUntil(bob.IsSuspended)
	network.Run(timing.CallMemoryRetention + time.Second)
	bob.EraseSavedCalls()
	return network, bob, startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
}

func TestCallRingsAfterAWakeFromAnErasedRecord(t *testing.T) {
	network, bob, call := startCallToErasedRecord(t)
	network.Run(time.Second)
	bob.Wake()
	network.WaitUntil(call.HasRung)
	require.Empty(t, call.Misses)
}

func TestErasedRecordShowsAMissedCallAfterReboots(t *testing.T) {
	network, bob, call := startCallToErasedRecord(t)
	network.WaitUntil(call.HasOutcome)
	rebootNeighbors(getLighthouses(network, bob))
	network.Run(3 * timing.LinkQuarantineTime)
	bob.Wake()
	requireMissedOnce(t, network, call)
}

func TestErasedRecordShowsAnInviteThatWrongWallClocksCannotDate(t *testing.T) {
	knownissue.ExpectFailure(t, "should have 1 item", func(t *testing.T) {
		network, bob, call := startCallToErasedRecord(t)
		network.WaitUntil(call.HasOutcome)
		rebootNeighbors(getLighthouses(network, bob))
		applyToAll(network.Routers, func(router *simnet.Router) { router.WallClockOffset = 3 * time.Minute })
		network.Run(3 * timing.LinkQuarantineTime)
		bob.Wake()
		requireMissedOnce(t, network, call)
	})
}
