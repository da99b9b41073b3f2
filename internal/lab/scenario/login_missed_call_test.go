package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// raiseVersionFloor restarts the lighthouses of p one at a time, so that its next takeover skips versions.
func raiseVersionFloor(network *simnet.Network, p *simnet.Phone) {
	for _, member := range getLighthouses(network, p) {
		network.Run(5 * time.Second)
		member.Crash()
		member.Restart()
		network.WaitUntil(network.IsReady)
	}
}

func TestLoginOfTheOnlyDeviceShowsAMissedCallAfterARollingRestart(t *testing.T) {
	network, alice, bob := startPair(t)
	raiseVersionFloor(network, bob)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.Run(10 * time.Second)
	bob.Reboot()
	bob.Login()
	network.WaitUntil(bob.IsRegistered)
	requireMissedOnce(t, network, call)
}

func TestTakeoverAfterARollingRestartHidesACallThatRangAtTheOtherDevice(t *testing.T) {
	for name, knowsOfDisplacement := range map[string]bool{"superseded": true, "powered off": false} {
		t.Run(name, func(t *testing.T) {
			network, alice, bob := startPair(t)
			if !knowsOfDisplacement {
				bob.PowerOff()
			}
			network.Register(bob.AddDevice())
			raiseVersionFloor(network, bob)
			call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
			dropResponses(network, bob.Identity.Phones[1])
			network.WaitUntil(call.HasRung)
			if !knowsOfDisplacement {
				bob.Reboot()
			}
			bob.Login()
			network.WaitUntil(bob.IsRegistered)
			network.Run(30 * time.Second)
			require.Empty(t, call.Misses)
		})
	}
}
