package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// requireEndsBesideAFailedTransitGroup calls endCall on a caller whose transit group has been down for 10 s. The phone draws
// the group of its hang-up at random, so one call is not enough.
func requireEndsBesideAFailedTransitGroup(t *testing.T, endCall func(*simnet.Call)) {
	t.Helper()
	network := startHomes(t, newHomesConfig())
	for range 20 {
		alice, bob := atHome.register(network, "alice"), globalOutside.register(network, "bob")
		network.Run(20 * time.Second)
		call, transit := connectThroughTransit(t, network, alice, bob)
		applyToAll(transit, (*simnet.Router).CutPower)
		network.Run(10 * time.Second)
		endCall(call)
		require.True(t, network.RunUntil(call.HasEnded, 20*time.Second), "the peer stays connected")
		applyToAll(transit, (*simnet.Router).Restart)
		network.WaitUntil(network.IsReady)
	}
}

func TestHangupOfAClosingPhoneAvoidsATransitGroupThatIsDown(t *testing.T) {
	t.Parallel()
	requireEndsBesideAFailedTransitGroup(t, func(call *simnet.Call) { call.Caller.Close() })
}

func TestLaterHangupAvoidsATransitGroupThatIsDown(t *testing.T) {
	t.Parallel()
	requireEndsBesideAFailedTransitGroup(t, func(call *simnet.Call) { require.NoError(t, call.Hangup(phone.SideCaller)) })
}
