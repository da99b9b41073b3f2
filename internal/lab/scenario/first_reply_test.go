package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestCallFromSleepRingsInTimeAfterTheLossOfItsReplies(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int{1, 2} {
		network, caller, callee := startSleepingWideAreaPair(t)
		lost := network.Drop(simnet.To(caller), isInCall).Limit(lostCount)
		require.Less(t, measureRingback(network, wakeAndCall(caller, callee), callee), ringTarget, lostCount)
		require.Len(t, lost.Messages, lostCount)
	}
}
