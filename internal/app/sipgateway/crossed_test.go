package sipgateway_test

import (
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// The peer never acknowledges the CANCEL, so a gateway that waits for that delays every ring by a timeout. One
// earlier ring therefore shows that it does not wait, even if the machine's load delays the others.
func TestCrossedCallRingsBeforeTheCancellationIsAcknowledged(t *testing.T) {
	t.Parallel()
	const maxCrossingCount = 8
	network := clustertest.Start(t, cluster.Options{})
	s := startUDPSoftphone(t, network)
	peer := localphonetest.LogIn(t, network, "Peer", client.Options{ScreenCall: func(client.Peer) client.Verdict { return client.VerdictIgnore }})
	s.register()
	for range maxCrossingCount {
		s.log.clearText()
		s.invite(peer.GetAddress().String(), "offer")
		s.log.waitForText(t, "outgoing call")
		call := dial(t, peer, s, client.DialOptions{})
		s.expectResponse(486)
		yieldTime := time.Now()
		invite := s.expectInvite()
		if time.Since(yieldTime) < timing.SIPResponseTimeout/2 {
			return
		}
		s.respond(invite, 603, "")
		s.expectRequest(sip.ACK)
		require.Equal(t, client.ReasonDeclined, waitForResult(t, call).Reason)
	}
	require.Fail(t, "every ring waited for the cancellation of the crossed attempt")
}

func (b *logBuffer) clearText() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.text = nil
}
