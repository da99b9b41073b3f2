package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// callDuringDownlinkOutage returns the attempt of a sleeping caller that receives nothing for outage after the tap.
func callDuringDownlinkOutage(t *testing.T, outage time.Duration) (*simnet.Network, *simnet.Call) {
	t.Helper()
	network, caller, callee := startSleepingWideAreaPair(t)
	downlink := network.Drop(simnet.To(caller))
	call := wakeAndCall(caller, callee)
	network.Run(outage)
	downlink.Remove()
	network.WaitUntil(func() bool { return call.HasRingback() || call.HasOutcome() })
	return network, call
}

func TestCallFromSleepRingsAfterALongOutageOfItsDownlink(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second, 20 * time.Second} {
		network, call := callDuringDownlinkOutage(t, outage)
		require.True(t, call.HasRingback(), outage)
		network.Run(10 * time.Second)
		require.True(t, call.HasRung() && !call.IsReported(), outage)
	}
}

func TestCallFromSleepRingsIfTheRepliesToItsWakeAreLostForLong(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	replies := network.Drop(simnet.To(caller), simnet.OfClass(wire.ClassInCall))
	call := wakeAndCall(caller, callee)
	network.Run(8 * time.Second)
	replies.Remove()
	network.WaitUntil(func() bool { return call.HasRingback() || call.HasOutcome() })
	require.True(t, call.HasRingback(), call.Reason)
}

func TestCallFromSleepRingsIfItsConfirmationsAreLostForSeconds(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	confirmations := network.Drop(simnet.SentBy(caller), simnet.AtHop(simnet.RelayToSpine), simnet.OfClass(wire.ClassInvite))
	call := wakeAndCall(caller, callee)
	network.Run(timing.ProvisionalRetention - 2*timing.RetainedTimeStep + 400*time.Millisecond)
	confirmations.Remove()
	network.WaitUntil(func() bool { return call.HasRingback() || call.HasOutcome() })
	require.True(t, call.HasRingback(), call.Reason)
}

func TestCallerThatFallsSilentDuringAnOutageOfItsDownlinkIsReportedSoon(t *testing.T) {
	t.Parallel()
	network, caller, callee := startSleepingWideAreaPair(t)
	network.Drop(simnet.To(caller))
	call := wakeAndCall(caller, callee)
	network.Run(8 * time.Second)
	require.False(t, call.IsReported())
	caller.PowerOff()
	network.Run(10 * time.Second)
	require.Equal(t, []string{"missed"}, getReportStates(call))
}
