package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestLongInviteRingsAfterAWakeOnSlowLinks(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, roundTrips := range [][2]int{{1200, 1200}, {2000, 3000}} {
		for _, pushMilliseconds := range []int{200, 400, 1500} {
			runCase(fmt.Sprintf("round trips %d ms, push %d ms", roundTrips, pushMilliseconds), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				for index, party := range []*simnet.Phone{alice, bob} {
					party.ExtraDelay = time.Duration(roundTrips[index]) * time.Millisecond / 2
					party.Roam(party.Region)
				}
				network.Run(time.Minute)
				bob.PushDelay = time.Duration(pushMilliseconds) * time.Millisecond
				suspendPhone(t, network, bob)
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute, DescriptionSize: 5000})
				require.True(t, network.RunUntil(call.HasRung, time.Minute), "the attempt has not rung")
			})
		}
	}
}
