package link

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A link shows only the difference between the stops of its two ends. Stored attempts and the phones' samples of a portal's clock
// outlast a quarantine, so spines report their own stops to lighthouses, and relays to portals. The receiver adds that difference.
// Spines and relays also report to each other, and forward such a stop to their lighthouses or portals.

// stopNoticeMarker starts the control frame that holds a stopNotice. No core's frame starts with it.
const stopNoticeMarker = 0x75

// stopNotice is a stop of the sender's clock, with times of that clock. The zero value is none.
type stopNotice struct {
	node.ClockStop
	minDuration time.Duration
}

func (n *stopNotice) transcode(c *codec.Codec) {
	marker := uint8(stopNoticeMarker)
	codec.Uint8(c, &marker)
	c.Require(marker == stopNoticeMarker)
	codec.Uint64(c, &n.EarliestTime)
	codec.Uint64(c, &n.DetectionTime)
	codec.Uint64(c, &n.minDuration)
	codec.Uint64(c, &n.MaxDuration)
}

// stopNotices holds the latest notice that one link has sent, and a received one until the link has had a round trip.
type stopNotices struct{ sent, pending stopNotice }

// clockJump bounds how far a neighbor's clock has moved against the local one between two links. It is negative if it fell behind.
type clockJump struct {
	minDuration, maxDuration time.Duration
	// earliestTime precedes the jump in the local clock, and peerTime follows it in the neighbor's.
	earliestTime, peerTime clock.Time
}

// reportsStops reports whether sender sends stop notices to receiver.
func reportsStops(sender, receiver *topology.Router) bool {
	return sender.Level == topology.Spine && receiver.Level == topology.Lighthouse ||
		sender.Level == topology.Relay && receiver.Level == topology.Portal
}

// reportsStopsForForwarding reports whether sender sends stop notices to receiver for the level beyond it.
func reportsStopsForForwarding(sender, receiver *topology.Router) bool {
	return sender.Level == topology.Relay && receiver.Level == topology.Spine ||
		sender.Level == topology.Spine && receiver.Level == topology.Relay
}

// forwardStopNotice includes the reportedStop of p in Mesh.stopNotice if that of another neighbor agrees, at most once per
// timing.UnprovenStopInterval. Relays must be of different regions, because one portal can cause a notice at all relays of its own.
func (m *Mesh) forwardStopNotice(p *peer) {
	notice := p.reportedStop
	isKnown := notice.EarliestTime < m.stopNotice.DetectionTime && notice.minDuration <= m.stopNotice.MaxDuration
	if isKnown || m.now < m.nextForwardedStopTime || !slices.ContainsFunc(m.peers, func(other *peer) bool {
		stop := &other.reportedStop
		isIndependent := other != p && (p.router.Level == topology.Spine || other.router.Group != p.router.Group)
		return isIndependent && stop.DetectionTime != 0 && m.now.Sub(stop.DetectionTime) < timing.LinkQuarantineTime &&
			stop.minDuration <= notice.MaxDuration && notice.minDuration <= stop.MaxDuration
	}) {
		return
	}
	if notice.EarliestTime < m.stopNotice.DetectionTime {
		notice.DetectionTime = m.stopNotice.DetectionTime
	}
	m.nextForwardedStopTime, m.isStopNoticeForwarded = m.now.Add(timing.UnprovenStopInterval), true
	m.stopNotice, m.stopNoticeExpiry, m.hasDueStopNotices = notice, m.now.Add(timing.StopNoticeLifetime), true
}

// updateStopNotice includes the stop that p has just shown in Mesh.stopNotice. One neighbor alone may be lying, so it causes
// at most one notice per timing.UnprovenStopInterval.
func (m *Mesh) updateStopNotice(p *peer) {
	latest := m.stopNotice
	notice := stopNotice{node.ClockStop{EarliestTime: p.jump.earliestTime, DetectionTime: m.now, MaxDuration: p.jump.maxDuration}, p.jump.minDuration}
	if notice.EarliestTime < latest.DetectionTime {
		if notice.minDuration <= latest.MaxDuration {
			return // Another neighbor has shown the same stop.
		}
		notice.DetectionTime = latest.DetectionTime
	}
	if p.localStop.DetectionTime != m.now && (p.bootID == 0 || p.previousBootID == 0) {
		return // recordLocalStop has taken the jump for a move. Neighbors that move together jump equally far.
	}
	if m.provenStopTime != m.now {
		if p.localStop.DetectionTime != m.now || m.now < m.nextUnprovenStopTime {
			return
		}
		m.nextUnprovenStopTime = m.now.Add(timing.UnprovenStopInterval)
	}
	m.isStopNoticeForwarded = false
	m.stopNotice, m.stopNoticeExpiry, m.hasDueStopNotices = notice, m.now.Add(timing.StopNoticeLifetime), true
}

// advanceStopNotices sends Mesh.stopNotice on the links that lack it, and applies the received notices.
func (m *Mesh) advanceStopNotices() {
	if !m.hasDueStopNotices {
		return
	}
	m.hasDueStopNotices = false
	for _, p := range m.peers {
		if p.peerClock.GetStartTime() == clock.Never {
			continue
		}
		if p.stopNotices.pending != (stopNotice{}) {
			if p.applyStopNotice(m.now, p.stopNotices.pending) && reportsStopsForForwarding(p.router, m.self) {
				m.forwardStopNotice(p)
			}
			p.stopNotices.pending = stopNotice{}
		}
		isReceiver := reportsStops(m.self, p.router) || !m.isStopNoticeForwarded && reportsStopsForForwarding(m.self, p.router)
		if m.now >= m.stopNoticeExpiry || p.stopNotices.sent == m.stopNotice || !isReceiver {
			continue
		}
		if m.Send(p.router.ID, wire.ClassControl, clock.Never, codec.Append(nil, m.stopNotice.transcode)) {
			p.stopNotices.sent = m.stopNotice
		} else {
			m.hasDueStopNotices = true
		}
	}
}

// handleStopNotice returns false unless frame, which p has sent, is a stopNotice.
func (m *Mesh) handleStopNotice(p *peer, frame *node.Frame) bool {
	var notice stopNotice
	if frame.Class != wire.ClassControl || !reportsStops(p.router, m.self) && !reportsStopsForForwarding(p.router, m.self) ||
		!codec.Parse(codec.SkipOptions(frame.Payload), func(c *codec.Codec) { notice.transcode(c) }) {
		return false
	}
	p.stopNotices.pending, m.hasDueStopNotices = notice, true
	return true
}

// applyStopNotice sets localStop and reportedStop unless the neighbor's clock has fallen behind the local one by the whole stop in notice.
func (p *peer) applyStopNotice(now clock.Time, notice stopNotice) (hasStopped bool) {
	previous, previousTime := p.appliedStopNotice, p.stopNoticeTime
	if notice == previous {
		return false // Each new link repeats the notice.
	}
	p.appliedStopNotice, p.stopNoticeTime = notice, now
	if p.firstPeerTime >= notice.DetectionTime {
		return false // No earlier link relates the two clocks, as after a restart of this router.
	}
	jump := p.jump
	if jump.peerTime <= notice.EarliestTime {
		jump = clockJump{earliestTime: now.Add(-clock.Stretch(p.peerClock.GetLatest(now).Sub(notice.EarliestTime)))}
	}
	if notice.DetectionTime != previous.DetectionTime {
		jump.earliestTime = max(jump.earliestTime, previousTime) // The core must not merge two stops of one neighbor.
	}
	if notice.minDuration+jump.minDuration > clock.StopTolerance && notice.MaxDuration+jump.maxDuration > 0 {
		p.localStop = node.ClockStop{EarliestTime: jump.earliestTime, DetectionTime: now, MaxDuration: notice.MaxDuration + jump.maxDuration}
		p.reportedStop = stopNotice{p.localStop, notice.minDuration + jump.minDuration}
		return true
	}
	return false
}
