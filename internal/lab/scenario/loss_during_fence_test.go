package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The new history commits the request's retransmission, with another tenure than the phone has adopted. Its random version
// is the higher one for a sixth of the seeds.
func TestLoginIsReachableIfItsGroupLosesAllDisksDuringTheFence(t *testing.T) {
	t.Parallel()
	for seed := range getSeedCount(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSeededPair(t, seed)
			network.Run(time.Minute)
			requireRing(t, network, alice, bob)
			for range 2 {
				bob.Reboot()
				network.Run(time.Second)
			}
			require.False(t, bob.IsRegistered())
			network.WipeGroup(bob.Identity.Group)
			network.WaitUntil(bob.IsRegistered)
			network.Run(20 * time.Second)
			requireRing(t, network, alice, bob)
			requireRing(t, network, bob, alice)
		})
	}
}
