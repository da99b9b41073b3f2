package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestMissedCallSurvivesAFloodFromAnotherCaller(t *testing.T) {
	for _, crashesLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("leader crashes %t", crashesLeader), func(t *testing.T) {
			network, alice, bob := startSubscribedPair(t)
			flooder := network.AddPhone("flooder")
			network.Register(flooder)
			bob.IgnoresPush = true
			suspendPhone(t, network, bob)
			placeCall := func(caller *simnet.Phone) *simnet.Call {
				call := startCall(t, caller, bob, simnet.CallOptions{Timeout: 200 * time.Millisecond})
				network.WaitUntil(call.HasOutcome)
				return call
			}
			flood := func() {
				for range 2 * inbox.MaxRecordCount {
					placeCall(flooder)
				}
			}
			flood()
			call := placeCall(alice)
			flood()
			if crashesLeader {
				network.GetLeader(bob.Identity.Group).Crash()
			}
			network.Run(10 * time.Second)
			bob.Wake()
			network.Run(20 * time.Second)
			require.Len(t, call.Misses, 1)
		})
	}
}
