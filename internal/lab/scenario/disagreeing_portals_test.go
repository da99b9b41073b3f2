package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// cutOnePortal leaves the first portal of homeRegion only one relay, which reaches neither the core nor the other relays.
func cutOnePortal(network *simnet.Network) {
	relays := network.GetGroup(topology.Relay, homeRegion)
	core := slices.DeleteFunc(slices.Clone(network.GetLevel(topology.Spine)), func(spine *simnet.Router) bool { return spine.Home.IsRegional() })
	network.Separate(simnet.ToNodes(relays[0]), simnet.ToNodes(append(core, relays[1:]...)...))
	network.Separate(simnet.ToNodes(network.GetGroup(topology.Portal, homeRegion)[0]), simnet.ToNodes(relays[1:]...))
}

// requireHangupTimeout applies fault, and then requires that eight visitors stop repeating hang-ups that get no receipt.
func requireHangupTimeout(t *testing.T, fault func(*simnet.Network)) {
	network := startHomes(t, newHomesConfig())
	calls, frameCount := make([]*simnet.Call, 8), 0
	for index := range calls {
		visitor := globalInside.register(network, "visitor")
		calls[index] = network.Connect(visitor, globalOutside.register(network, "peer"))
		network.Drop(simnet.From(visitor), simnet.OfClass(wire.ClassInCall), func(*simnet.Message) bool { frameCount++; return false })
	}
	network.Conditions.AccessDelay = 20 * time.Millisecond
	network.Run(10 * time.Second)
	fault(network)
	network.Run(15 * time.Second)
	for _, lighthouse := range network.GetLevel(topology.Lighthouse) {
		if !lighthouse.Home.IsRegional() {
			lighthouse.Crash()
		}
	}
	frameCount = 0
	for _, call := range calls {
		call.GetPhone(phone.SideCallee).PowerOff()
		require.NoError(t, call.Hangup(phone.SideCaller))
	}
	network.Run(timing.HangupTimeout + 10*time.Second)
	require.Positive(t, frameCount)
	frameCount = 0
	network.Run(30 * time.Second)
	require.Less(t, frameCount, 2*len(calls), "the hang-ups are repeated after their timeout")
}

func TestHangupWithoutAReceiptTimesOut(t *testing.T) {
	t.Parallel()
	requireHangupTimeout(t, func(*simnet.Network) {})
}

func TestHangupWithoutAReceiptTimesOutWhileThePortalsDisagreeAboutACut(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the hang-ups are repeated after their timeout", func(t *testing.T) { requireHangupTimeout(t, cutOnePortal) })
}
