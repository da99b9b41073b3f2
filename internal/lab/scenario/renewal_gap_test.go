package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// The renewal cannot commit before the gap, which starts too late for the phone to notice it by its keepalives.
func TestAttemptDuringARenewalConnectsAfterAGapOfItsCaller(t *testing.T) {
	t.Parallel()
	for _, gapDelay := range []time.Duration{0, 2 * time.Second, 4 * time.Second} {
		for _, gapDuration := range []time.Duration{9 * time.Second, 13 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprintf("gap of %s after %s", gapDuration, gapDelay), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				carol := network.AddPhone("carol")
				network.Register(carol)
				ended := network.Connect(alice, bob)
				network.Run(10 * time.Second)
				loss := network.Drop(simnet.AtHop(simnet.PortalToRelay), func(message *simnet.Message) bool { return isInCall(message) || isRegistration(message) })
				call := callDuringRenewal(t, network, ended, carol)
				network.Run(gapDelay)
				network.Schedule(gapDuration, network.Isolate(bob).Heal)
				network.Run(time.Second)
				loss.Remove()
				requireConnection(t, network, call)
				requireHangup(t, network, call, phone.SideCaller)
			})
		}
	}
}

// The renewal's request waits for the notice of its group's return, which is lost in the gap.
func TestAttemptDuringAPausedRenewalConnectsAfterAGapOfItsCaller(t *testing.T) {
	t.Parallel()
	runForGaps(t, []time.Duration{13 * time.Second, 18 * time.Second}, func(t *testing.T, gap time.Duration) {
		network, alice, bob := startSubscribedPair(t)
		carol := network.AddPhone("carol")
		network.Register(carol)
		ended := network.Connect(alice, bob)
		network.Run(10 * time.Second)
		applyToAll(getLighthouses(network, bob), (*simnet.Router).Crash)
		call := callDuringRenewal(t, network, ended, carol)
		network.Run(time.Second)
		network.Schedule(gap, network.Isolate(bob).Heal)
		applyToAll(getLighthouses(network, bob), (*simnet.Router).Restart)
		requireConnection(t, network, call)
		requireHangup(t, network, call, phone.SideCaller)
	})
}
