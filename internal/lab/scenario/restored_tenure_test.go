package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A new tenure adds a random offset to the version. The second process's lost version can therefore exceed those of a later tenure of the first.
func TestRestoredBindingDoesNotReturnToAnEarlierTenure(t *testing.T) {
	t.Parallel()
	restorationCount := 0
	for seed := range uint64(8) {
		network, _, first := startSeededPair(t, seed)
		getTenure := func() uint64 {
			binding, _ := network.GetLeader(first.Identity.Group).GetReplica().Lookup(&first.Identity.ID)
			return binding.Tenure
		}
		first.Pause()
		second := first.AddProcess()
		second.LoginWithoutTakeover()
		network.WaitUntil(second.IsRegistered)
		second.Pause()
		wipeGroupOf(network, first)
		notices := network.Drop(simnet.To(first))
		first.Resume()
		network.Run(time.Second)
		notices.Remove()
		first.Roam(first.Region)
		network.Run(timing.MaxFrameLifetime)
		first.Reboot()
		network.WaitUntil(first.IsRegistered)
		if first.Version >= second.Version {
			continue
		}
		restorationCount++
		previousTenure := getTenure()
		second.Resume()
		second.Roam(second.Region)
		network.Run(2 * timing.MaxFrameLifetime)
		require.Greater(t, getTenure(), previousTenure)
		require.True(t, first.IsOffline(), "the first process ignored the notice of its displacement")
	}
	require.Positive(t, restorationCount)
}
