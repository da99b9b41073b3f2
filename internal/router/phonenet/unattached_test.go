package phonenet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// connectSilentPhone returns once the phone has answered the key update that follows the echo of packet.
func (p *testPortal) connectSilentPhone(packet string) {
	p.connectPhone(packet).CloseRead(p.t.Context())
	require.Eventually(p.t, func() (isErased bool) {
		p.Call(p.t.Context(), func() {
			for c := range p.visitConnections {
				isErased = c.session.EraseHistory()
			}
		})
		return isErased
	}, time.Minute, time.Millisecond)
}

// The attachment has moved to UDP, or the phone has detached and its FIN is lost.
func TestWebSocketOfABriefAttachmentEndsLikeAnUnprovenOne(t *testing.T) {
	p := startPortal(t, 8)
	p.connectSilentPhone("attach")
	p.Call(t.Context(), func() { clear(p.attachments) })
	require.Zero(t, p.sweepFor(timing.InitialLeaseDuration+timing.AttachmentSweepInterval))
}

func TestWebSocketEndsInTheSweepAfterItsAttachment(t *testing.T) {
	p := startPortal(t, 8)
	p.connectSilentPhone("attach")
	p.runSweep(t.Context())
	p.Call(t.Context(), func() { clear(p.attachments) })
	p.runSweep(t.Context())
	p.Call(t.Context(), func() { require.Zero(t, p.connectionCount) })
}

func TestWebSocketOutlastsTheDelayOfADeferredHandshake(t *testing.T) {
	for retryAfter, expectedTimeout := range map[time.Duration]time.Duration{
		0: 8 * time.Second, 10 * time.Second: 23 * time.Second, timing.ClosedRetryAfter: 30 * time.Second,
	} {
		p := startPortal(t, 8)
		p.connectSilentPhone(string((&access.Packet{Kind: access.PacketCookie, RetryAfter: retryAfter}).Append(nil)))
		require.Equal(t, 1, p.sweepFor(expectedTimeout), "retry_after %v", retryAfter)
		require.Zero(t, p.sweepFor(timing.ErasureInterval), "retry_after %v", retryAfter)
	}
}
