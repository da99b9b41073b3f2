package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// An invite is in flight while the clocks of the callee's group stand still, and so looks fresh when it arrives. The group has new
// links to the spines by then. The callee's next registration must not make it deliver the stored attempt on those.
func TestAttemptThatArrivedOnALinkFromBeforeAStopDoesNotRing(t *testing.T) {
	t.Parallel()
	const stopDuration, runDuration = 2 * timing.MaxFrameLifetime, timing.RetainedTimeStep + 800*time.Millisecond
	network, alice, bob := startPair(t)
	senders, group := getLighthouses(network, alice), getLighthouses(network, bob)
	sent := network.Hold(isInvite, simnet.AtHop(simnet.LighthouseToLighthouse)).Limit(1)
	call := alice.Call(bob)
	network.WaitUntil(sent.HasMatched)
	alice.PowerOff()
	network.Degrade(senders, group, simnet.PathConditions{Delay: stopDuration + runDuration})
	sent.Release()
	network.Run(time.Millisecond)
	applyToAll(senders, (*simnet.Router).Pause) // They neither close their links nor reveal the stop.
	applyToAll(group, (*simnet.Router).StopClock)
	network.Run(stopDuration)
	applyToAll(group, (*simnet.Router).Resume)

	network.Run(runDuration + 100*time.Millisecond)
	bob.Roam(bob.Region)
	network.Run(timing.MaxFrameLifetime)
	require.False(t, call.HasRung(), "the stale invite was accepted")
}
