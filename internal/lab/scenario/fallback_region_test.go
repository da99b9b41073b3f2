package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The callee is in its home region, whose portals have ignored its login. A cut then stops its packets to the portals that it has found instead.
func TestHangupReachesAPhoneThatHasFallenBackToAnotherRegionBeforeACut(t *testing.T) {
	t.Parallel()
	config := newHomesConfig()
	config.Shape.Regions = 16
	network := startHomes(t, config)
	alice, bob := atHome.register(network, "alice"), network.AddRegionalPhone("bob", homeRegion)
	bob.Region = homeRegion
	loss := network.Drop(simnet.From(bob), func(message *simnet.Message) bool { return message.To.Group == homeRegion })
	bob.Login()
	network.WaitUntil(bob.IsRegistered)
	loss.Remove()
	require.NotEqual(t, homeRegion, bob.GetPortals()[0].Group)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	network.WaitUntil(call.HasOutcome)
	cut := network.CutRegion(homeRegion)
	defer cut.Repair()
	network.Run(4 * time.Second)
	require.NoError(t, call.Hangup(phone.SideCaller))
	require.True(t, network.RunUntil(call.HasEnded, timing.HangupTimeout), "the hang-up is late")
}
