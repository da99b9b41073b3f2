package link

import "github.com/vanterra/mist/internal/protocol/timing"

// A refresh makes the state of a link independent of the frames that it has carried. It runs for all
// links at once, on a schedule that no traffic changes. It advances the keys, which starts the packet
// numbers again, resets the estimators of the idle links, and exchanges one probe, which overwrites every
// time of last activity at both ends.

// maxKeyAge is the number of refreshes after which a link closes if its receive key has not advanced.
const maxKeyAge = 3

func (m *Mesh) refreshLinks() {
	m.nextRefresh = m.now.Add(timing.LinkRefreshInterval)
	m.nextSearch, m.nextCoreSearch = 0, 0
	m.stalls.startPeriod()
	for _, p := range m.peers {
		p.releaseDelivered(&m.pool, m.now)
		p.isSearchSuspended = false
	}
	m.pool.shrink()
	for _, g := range m.groups {
		clear(g.choices[:])
	}
	for _, p := range m.peers {
		if p.open {
			m.refreshLink(p)
		}
	}
}

func (m *Mesh) refreshLink(p *peer) {
	p.keyAge++
	if p.keyAge >= maxKeyAge {
		m.closeSilentLink(p)
		return
	}
	// The dialer starts each epoch, so that one exchange serves both ends.
	if p.isDialer || p.keyAge > 1 {
		p.startEpoch(p.nextNumber.getEpoch() + 1)
		m.sendProbe(p)
	}
	p.peerClock.Rebase(m.now)
	p.peerClock.StartPeriod()
	p.refreshEstimates(p.nextNumber)
	if p.countRefresh() {
		m.markChanged(p)
	}
	p.dropOldParts(&m.pool, m.now)
}

func (s *sender) startEpoch(epoch uint8) {
	s.nextNumber = getFirstNumber(epoch)
	s.sendKey.advanceTo(epoch)
	if floor := getFirstNumber(epoch - 1); floor.isAfter(s.largestAcked) {
		s.largestAcked = floor
	}
}

// followEpoch runs when the receive key has advanced. The numbers of the previous epoch remain, because
// its packets may still be repaired.
func (s *session) followEpoch() {
	epoch := s.receiveKey.epoch
	s.keyAge = 0
	s.received.forgetBefore(getFirstNumber(epoch - 1))
	if getFirstNumber(epoch).isAfter(s.nextNumber) {
		s.startEpoch(epoch)
	}
}
