package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestReplyToAPacketWithoutALeaseConfirmsNoProof(t *testing.T) {
	for name, test := range map[string]struct {
		sendPacket     func(*fixture)
		outageDuration time.Duration
	}{
		"frame": {sendPacket: func(f *fixture) {
			f.phone.visit.sendFrame(f.now, path{}, &f.phone.registration.binding, wire.ClassInCall, make([]byte, 256))
		}},
		"keepalive": {sendPacket: func(f *fixture) { f.phone.visit.probeAttachment(f.now, 0) }},
		"periodic keepalive that is answered after the proof is due": {
			sendPacket: func(f *fixture) {
				f.phone.visit.attachments[0].isRefreshDue = true
				f.phone.visit.startExchange(f.now, 0)
			},
			outageDuration: timing.ProofDelay - timing.NeighborRequestDelay,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.NoError(t, f.phone.Login(f.now, 1, false))
			f.phone.registration.pushState = &pushState{predecessors: &predecessors{secrets: []access.DeliverySecret{{1}}, startTime: f.now}}
			leaseExpiry := f.now.Add(timing.InitialLeaseDuration)
			f.acknowledge(f.takeRequest(), 1)
			f.run(timing.NeighborRequestDelay)
			a, portal := &f.phone.visit.attachments[0], f.phone.GetPortals()[0]
			test.sendPacket(f)
			delayed := f.outbox
			f.outbox = nil

			// The neighbor exchange ends, and the first lease is lost.
			f.sendReply(f.sessions[a.session.ID], access.Reply{Kind: access.MessageNeighbors})
			f.phone.visit.sendEmpty(f.now, 0, access.RepairPolicy{})
			require.Equal(t, proofSent, a.proofState)
			f.silentPortal = portal
			f.run(test.outageDuration)
			f.silentPortal = 0
			for _, sent := range delayed {
				f.servePacket(sent)
			}
			require.Zero(t, f.leaseCounts[portal])

			f.run(leaseExpiry.Sub(f.now) - time.Second)
			require.Equal(t, portal, f.phone.GetPortals()[0])
			require.Positive(t, f.leaseCounts[portal], "the attachment expires without a lease")
			require.Equal(t, proofConfirmed, a.proofState)
		})
	}
}
