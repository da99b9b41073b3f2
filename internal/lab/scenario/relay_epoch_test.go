package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestPhoneReplacesARelayHandleOfAWrongEpoch(t *testing.T) {
	network, alice, bob := startPair(t)
	restartRelays := func(clockOffset time.Duration) {
		for _, relay := range network.GetGroup(topology.Relay, bob.Region) {
			relay.WallClockOffset = clockOffset
			relay.Restart()
		}
		network.Run(15 * time.Second)
	}
	restartRelays(72 * time.Hour)
	version := bob.Version
	bob.Roam(bob.Region)
	network.Run(15 * time.Second)
	require.Greater(t, bob.Version, version)
	restartRelays(0)
	network.Run(2 * timing.BindingRefreshInterval)
	requireRing(t, network, alice, bob)
}
