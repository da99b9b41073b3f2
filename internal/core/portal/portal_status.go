package portal

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// noticeBatchCount divides the notices of a new status. Sent at once, they would make the portal's phones
// all register again within a second.
const noticeBatchCount = uint64(timing.NoticePeriod / timing.NoticeInterval)

// announcer tells every phone that the portal's status has changed, so that none waits for its next
// keepalive to learn of it.
type announcer struct {
	// portalStatus is the portal's state, without Throttle and Stalling, for which it has no time to send notices.
	portalStatus access.PortalStatus
	// remainingCount batches of attachments, from index on and in cyclic order, have not been told.
	index, remainingCount uint64
	timer                 clock.Time
}

// announcePortalStatus sends the next batch of notices and returns when the one after it is due.
func (p *Portal) announcePortalStatus(now clock.Time, portalStatus access.PortalStatus) clock.Time {
	a := &p.announcer
	// Another region could otherwise make every phone in the world receive packets, by cutting its home off again and again.
	for _, home := range [...]topology.Home{topology.GlobalHome, topology.Home(p.view.Self.Group)} {
		if p.unreachableHomes.Contains(home) {
			portalStatus.UnreachableHomes.Add(home)
		}
	}
	if portalStatus != a.portalStatus {
		a.portalStatus, a.remainingCount = portalStatus, noticeBatchCount
	}
	if a.remainingCount == 0 || p.attachments.getCount() == 0 {
		a.remainingCount = 0
		return clock.Never
	}
	if now >= a.timer {
		a.timer = now.Add(timing.NoticeInterval)
		for entry := range p.attachments.visitBatch(a.index, noticeBatchCount) {
			p.sendReply(now, entry, &access.Reply{Kind: access.MessageEmpty, LostPortals: p.lostPortals, HasBriefOutage: now < p.briefOutageExpiry})
		}
		a.index, a.remainingCount = (a.index+1)%noticeBatchCount, a.remainingCount-1
	}
	return a.timer
}

// encodeReply adds the portal's status to reply, and returns it in p.plaintext.
func (p *Portal) encodeReply(now clock.Time, reply *access.Reply) []byte {
	reply.PortalStatus = p.announcer.portalStatus
	reply.PortalStatus.ClockEpoch, reply.PortalStatus.UnreachableHomes = p.clockEpoch.number, p.unreachableHomes
	reply.PortalStatus.Throttle = p.throttle.GetShare(now)
	reply.PortalStatus.Stalling = p.Network.IsStalling()
	return reply.Append(p.plaintext[:0])
}

// sendReply sends reply once.
func (p *Portal) sendReply(now clock.Time, entry *attachment, reply *access.Reply) {
	p.socket.SendPacket(entry.endpoint, entry.session.Seal(p.output[:0], p.encodeReply(now, reply)))
}
