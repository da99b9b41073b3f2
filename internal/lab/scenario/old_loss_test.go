package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestWaitingCallRingsAfterRoutineOperationsLongAfterALossOfData(t *testing.T) {
	t.Parallel()
	for name, operate := range map[string]func(*simnet.Network, *simnet.Phone){
		"move":            moveToOtherGroup,
		"rolling restart": func(network *simnet.Network, p *simnet.Phone) { restartOneAtATime(network, getLighthouses(network, p)) },
		"new disks": func(network *simnet.Network, p *simnet.Phone) {
			for _, member := range getLighthouses(network, p) {
				member.WipeDisk()
				restartOneAtATime(network, []*simnet.Router{member})
			}
		},
	} {
		for _, isRestoredEarly := range []bool{false, true} {
			t.Run(name+map[bool]string{false: ", late restoration", true: ", early restoration"}[isRestoredEarly], func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startUncheckedPair(t)
				bob.IgnoresPush = true
				suspendPhone(t, network, bob)
				wipeGroupOf(network, bob)
				if isRestoredEarly {
					bob.Wake()
					network.WaitUntil(bob.IsRegistered)
					suspendPhone(t, network, bob)
				}
				network.Run(timing.InboxIDRetention + 10*time.Second)
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
				network.Run(5 * time.Second)
				operate(network, bob)
				bob.Wake()
				require.True(t, network.RunUntil(call.HasRung, 20*time.Second), "the waiting call has not rung")
			})
		}
	}
}
