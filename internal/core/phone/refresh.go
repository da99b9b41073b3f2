package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// advanceRefresh counts a keepalive interval that starts now, and sends a signaling.Refresh if one is due.
// Neither its schedule nor its size depends on the lighthouse group, and it is never retransmitted end to end.
// It returns the attachment that carried the refresh.
func (g *registration) advanceRefresh(now clock.Time, interval time.Duration) (used attachmentSet) {
	isDue := time.Duration(g.refreshAgeSeconds)*time.Second >= timing.BindingRefreshInterval
	// A request in progress presents the version itself.
	if r := &g.binding; isDue && g.request == nil && r.attachments != 0 && g.resumption.group != 0 {
		buffers, visit := &g.phone.host.outbound, &g.phone.visit
		refresh := signaling.Refresh{Version: g.heldVersion, Tenure: g.tenure, Device: g.phone.config.Device, Incarnation: g.incarnation, Key: r.lighthouseKey}
		envelope, key := signaling.Envelope{Kind: signaling.EnvelopeRefresh, Resume: g.resumption.handle}, signaling.DeriveRefreshKey(&g.resumption.secret)
		sealed := key.Seal(envelope.Append(buffers[1][:0]), crypt.Uplink, refresh.Append(buffers[0][:0]))
		via := path{attachmentIndex: visit.selectAttachment(g.phone.host.config.Random.IntN(len(visit.attachments)), r.attachments)}
		visit.sendFrame(now, via, r, wire.ClassRegister, g.sealForSpine(r, sealed, true))
		used = 1 << via.attachmentIndex
	}
	if isDue {
		g.refreshAgeSeconds = 0
		g.phone.visit.refreshRedirects(now)
	}
	g.refreshAgeSeconds += uint16(interval / time.Second)
	return used
}
