package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// requireOnePushAfterAMissedVerdict separates the member with memberIndex from its group while the callee shows a missed call and
// suspends, and for outage afterward. With knowsOfWake, the separation starts after the callee's registration.
func requireOnePushAfterAMissedVerdict(t *testing.T, memberIndex int, knowsOfWake bool, outage time.Duration) {
	t.Helper()
	network := simnet.Start(t, simnet.Config{})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	bob.IgnoresPush = true
	call := runShortAttempt(t, network, alice, bob)
	network.Run(time.Second)
	if knowsOfWake {
		rule := dropResponses(network, bob)
		bob.Wake()
		network.Run(500 * time.Millisecond)
		rule.Remove()
	}
	members := getLighthouses(network, bob)
	partition := network.Separate([]simnet.Node{members[memberIndex]}, []simnet.Node{members[(memberIndex+1)%3], members[(memberIndex+2)%3]})
	network.Run(time.Second)
	if !knowsOfWake {
		bob.Wake()
	}
	network.WaitUntil(func() bool { return len(call.Misses) == 1 })
	suspendPhone(t, network, bob)
	network.Run(outage)
	partition.Heal()
	network.Run(timing.InviteHoldTime)
	require.Len(t, call.Misses, 1)
	require.Equal(t, 1, bob.PushCount, "a push followed the verdict")
}

// After the longest outage the member's final push is due before its second push.
func TestMemberThatMissesTheVerdictCausesNoFurtherPush(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, 6 * time.Second, 80 * time.Second} {
		for index := range 2 * topology.LighthouseGroupSize {
			t.Run(fmt.Sprint(outage, " ", index), func(t *testing.T) {
				t.Parallel()
				requireOnePushAfterAMissedVerdict(t, index/2, index%2 == 1, outage)
			})
		}
	}
}

func TestMemberThatIsCutOffUntilItsFinalPushCausesNoFurtherPush(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "a push followed the verdict", func(t *testing.T) {
		requireOnePushAfterAMissedVerdict(t, 0, false, timing.InviteHoldTime)
	})
}
