package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The caller gets no confirmation, and so has an end record stored that the callee does not need.
func TestPeerCannotCauseRepetitionsOfAnEndToAReachablePhone(t *testing.T) {
	t.Parallel()
	for name, screening := range map[string]phone.Screening{"admitted": phone.ScreeningRing, "ignored": phone.ScreeningIgnore} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startUndisturbedPair(t)
			call := network.Connect(alice, bob)
			setScreening(bob, screening)
			network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.LighthouseToLighthouse), func(message *simnet.Message) bool {
				return message.To.Group == alice.Identity.Group
			})
			require.NoError(t, call.Hangup(phone.SideCaller))
			network.WaitUntil(func() bool { return network.CountRecords(bob.Identity) > 0 })
			network.Run(timing.ClosingPeriod + time.Second)
			frames := network.Copy(simnet.AtHop(simnet.RelayToPortal), isInCall)
			network.Run(time.Minute)
			require.False(t, frames.HasMatched())
		})
	}
}

// The emptied group confirms the TIMEOUT as it does one for an unknown identity. The callee of an anonymous call cannot send a query.
func TestTimeoutThatMeetsALostBindingArrivesAfterItsRestoration(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	responses := network.Drop(simnet.IsResponseTo(alice))
	call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true, Timeout: 10 * time.Second})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	wipeGroupOf(network, bob)
	network.WaitUntil(call.HasOutcome)
	network.Run(2 * timing.CallLinger)
	responses.Remove()
	bob.Roam(bob.Region)
	require.True(t, network.RunUntil(call.HasEnded, 2*time.Minute), "the callee stays in the call")
}
