package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestHangupKeepsItsReasonIfItsPhoneSuspendsDuringAnOutage(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the peer's end reason is gone", func(t *testing.T) {
		// The result depends on the order of both phones' retransmissions after the outage.
		for step := range 300 { // About 1 in 20 fails.
			network, alice, bob := startSeededPair(t, uint64(step))
			bob.ExtraDelay = 150 * time.Millisecond
			call := network.Connect(alice, bob)
			require.NoError(t, call.OfferUpdate(phone.SideCaller))
			network.Run(600 * time.Millisecond)
			applyToAll(network.GetLevel(topology.Lighthouse), (*simnet.Router).Crash)
			network.Run(500 * time.Millisecond)
			require.NoError(t, call.Hangup(phone.SideCallee))
			require.NoError(t, bob.StartSuspension())
			network.Run(3 * time.Second)
			require.NoError(t, bob.StopAwaitingReceipts())
			network.Run(8*time.Second + time.Duration(step)*1300*time.Millisecond%(5*time.Second))
			applyToAll(network.GetLevel(topology.Lighthouse), (*simnet.Router).Restart)
			network.WaitUntil(call.HasEnded)
			require.NotEqual(t, phone.ReasonGone, call.EndReasons[phone.SideCaller], "the peer's end reason is gone")
		}
	})
}
