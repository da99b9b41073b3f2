package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Neighbors whose clocks stop together keep the links between them, and go on confirming each other's expired leases and
// deadlines. Such a frame can leave them only on a link that started after the stop. A router therefore compares each new
// link with the previous one to the same neighbor. If its own clock may have stopped in between, the link is quarantined: it
// carries no signaling until all those frames have expired. See journal/clocks.md.

// continuity is the result of that comparison.
type continuity uint8

const (
	// continuityUnknown means that no earlier link can show a stop: there was none, it ended more than timing.MaxLinkGap ago,
	// the neighbor has rebooted, or its clock has fallen behind.
	continuityUnknown continuity = iota
	continuityConfirmed
	// continuityBroken means that the neighbor's clock has jumped ahead, so the local one has stopped.
	continuityBroken
)

// clockHistory is what a peer keeps across its links.
type clockHistory struct {
	// previous bounds the neighbor's clock as an earlier link measured it, until previousEndTime. That is zero once the
	// current link has lasted for timing.LinkQuarantineTime, because its first round trips may be too long to reveal a stop.
	previous        clock.Bounds
	previousEndTime clock.Time
	previousBootID  uint32
	// endTime is that of the latest link, and zero once the next one has started. With Mesh.relaysDeliveries, that link must
	// also show whether the local clock had stopped, which one to a rebooted neighbor cannot.
	endTime clock.Time
	// uncomparedEndTime is the latest endTime that a link of continuityUnknown has reset, or zero.
	uncomparedEndTime clock.Time
	// stopTime is when a link last showed continuityBroken, or zero. The neighbor's clock had jumped by stopDuration.
	stopTime          clock.Time
	stopDuration      time.Duration
	quarantineEndTime clock.Time
	// continuityStartTime is the start of the earliest link that the current one continues, or zero. previousStartTime
	// becomes that once the comparison with previous has ended in continuityConfirmed.
	continuityStartTime, previousStartTime clock.Time
	// previousConfirmationTime is the time until which the link of previous has shown no stop.
	previousConfirmationTime clock.Time
	// hasRevealedStop reports that the link of previous has shown a stop itself, which excludes a reboot of the neighbor.
	hasRevealedStop bool
	localStop       node.ClockStop
	// jump is the latest one that a comparison with previous has shown.
	jump clockJump
	// firstPeerTime is the neighbor's lowest time at the start of a link, or zero.
	firstPeerTime clock.Time
	// appliedStopNotice is the neighbor's latest notice, which was applied at stopNoticeTime.
	appliedStopNotice stopNotice
	stopNoticeTime    clock.Time
}

func (h *clockHistory) isQuarantined(now clock.Time) bool { return now < h.quarantineEndTime }

// recordLinkEnd keeps the bounds of a link that ends at now, and has confirmed the local clock until confirmationTime.
func (h *clockHistory) recordLinkEnd(now clock.Time, bounds *clock.Bounds, confirmationTime clock.Time, bootID uint32) {
	if bounds.GetStartTime() == clock.Never {
		return
	}
	h.endTime = now
	if h.previousEndTime == 0 {
		h.previous, h.previousEndTime, h.previousBootID = *bounds, now, bootID
		h.previous.Rebase(now)
		h.previousConfirmationTime = max(bounds.GetStartTime(), confirmationTime)
		h.previousStartTime = cmp.Or(h.continuityStartTime, bounds.GetStartTime())
	}
	h.continuityStartTime = 0
}

// recordLocalStop must be called for a round trip that shows continuityBroken. A jump above timing.MaxAttempt counts
// only with hasRevealedStop, because it usually means that a neighbor without a boot ID has moved to another machine.
func (h *clockHistory) recordLocalStop(now clock.Time) {
	if h.hasRevealedStop || h.jump.maxDuration <= timing.MaxAttempt {
		h.localStop = node.ClockStop{EarliestTime: h.jump.earliestTime, DetectionTime: now, MaxDuration: h.jump.maxDuration}
	}
}

// recordJump sets jump if the round trip in received contradicts previous.
func (h *clockHistory) recordJump(now clock.Time, received *header) {
	if h.previous.RevealsStop(received.time, received.echo, now) {
		h.jump = clockJump{
			minDuration:  received.time.Sub(h.previous.GetLatest(now)),
			maxDuration:  received.time.Sub(h.previous.GetEarliest(now)) + clock.Stretch(now.Sub(received.echo)),
			earliestTime: h.previousConfirmationTime, peerTime: received.time,
		}
	}
}

// compareRoundTrip compares the round trip in received, on a link that has started at startTime, with the previous link.
func (h *clockHistory) compareRoundTrip(now, startTime clock.Time, received *header, bootID uint32) continuity {
	hasRebooted := bootID != h.previousBootID && bootID != 0 && h.previousBootID != 0
	switch {
	case !hasRebooted && received.time > h.previous.GetLatest(now).Add(clock.StopTolerance):
		return continuityBroken
	case startTime.Sub(h.previousEndTime) > timing.MaxLinkGap, h.previous.RevealsStop(received.time, received.echo, now):
		return continuityUnknown
	}
	return continuityConfirmed
}

// checkContinuity must be called for each round trip, before the link's bounds observe it. It reports whether that
// round trip has shown a stop of the local clock.
func (m *Mesh) checkContinuity(p *peer, h *header) (hasStopped bool) {
	startTime, previousResult := min(p.peerClock.GetStartTime(), m.now), p.continuity
	isNewLink := p.peerClock.GetStartTime() == clock.Never
	if isNewLink {
		p.firstPeerTime, m.hasDueStopNotices = min(cmp.Or(p.firstPeerTime, h.time), h.time), true
	}
	if p.previousEndTime != 0 {
		p.continuity = p.compareRoundTrip(m.now, startTime, h, p.bootID)
		hasStopped = p.continuity == continuityBroken
		p.recordJump(m.now, h)
		if hasStopped && !m.self.Trusts(p.router) {
			p.stopTime = m.now // It quarantines only this link.
		} else if hasStopped {
			m.recordStop(p, p.jump.minDuration)
			p.recordLocalStop(m.now)
			m.updateStopNotice(p)
		}
		if p.continuity != continuityConfirmed || m.now.Sub(startTime) >= timing.LinkQuarantineTime {
			p.previous, p.previousEndTime, p.hasRevealedStop = clock.Bounds{}, 0, false
			if p.continuity == continuityConfirmed {
				p.continuityStartTime = p.previousStartTime
			}
		}
	}
	if isNewLink || p.continuity != previousResult {
		if p.continuity != continuityUnknown || !m.relaysDeliveries(p) {
			if p.continuity == continuityUnknown {
				p.uncomparedEndTime = max(p.uncomparedEndTime, p.endTime)
			}
			p.endTime = 0
		} else if isNewLink && m.isSpineWithoutRelay() {
			m.closeLinksFromIsolation()
		}
		m.updateQuarantines(p)
	}
	return hasStopped
}

// relaysDeliveries reports whether the link to p carries frames that a lighthouse has sent toward a phone. A lighthouse's
// own links do not count, because a lease is void on a link that started after it.
func (m *Mesh) relaysDeliveries(p *peer) bool {
	level := m.self.Level
	return level != topology.Lighthouse && p.router.Level <= level
}

// getRerouteLimit returns the latest start time of a link that may carry a detour or a redirected frame from the link to source.
// Such a frame bypasses the core's checks of its lease and deadline, which relaysDeliveries relies on. The local clock may
// have stopped before an uncomparedEndTime, and a link that has outlasted that time then leads to a neighbor that stopped too.
func (m *Mesh) getRerouteLimit(source *peer) clock.Time {
	limit := clock.Never
	if m.self.Level != topology.Lighthouse && m.self.Level != topology.Spine {
		return limit
	}
	for _, p := range m.peers {
		if endTime := p.uncomparedEndTime; endTime != 0 && m.self.Trusts(p.router) && m.now.Sub(endTime) < timing.LinkQuarantineTime && source.peerClock.GetStartTime() <= endTime {
			limit = min(limit, endTime)
		}
	}
	return limit
}

// precedesRecentStop reports whether this router is a lighthouse, and the link to source started before another link showed a
// stop in the last timing.LinkQuarantineTime. Its frames may have expired, and a sibling that stopped too may be unable to tell.
func (m *Mesh) precedesRecentStop(source *peer) bool {
	return m.self.Level == topology.Lighthouse && slices.ContainsFunc(m.peers, func(p *peer) bool {
		return m.self.Trusts(p.router) && source.peerClock.GetStartTime() < p.stopTime && m.now.Sub(p.stopTime) < timing.LinkQuarantineTime
	})
}

// isSpineWithoutRelay reports whether this router is a spine, and none of its links to relays has started.
func (m *Mesh) isSpineWithoutRelay() bool {
	return m.self.Level == topology.Spine && !slices.ContainsFunc(m.peers, func(p *peer) bool {
		return p.router.Level == topology.Relay && p.peerClock.GetStartTime() != clock.Never
	})
}

// closeLinksFromIsolation runs when a link ends a spine's isolation, also the one at its start. A stop may have ended no link
// meanwhile, but a lease is void on a link that started after it.
func (m *Mesh) closeLinksFromIsolation() {
	for _, p := range m.peers {
		if p.peerClock.GetStartTime() != clock.Never && p.router.Level == topology.Lighthouse {
			m.closeLink(p, CauseIsolationEnded)
		}
	}
}

// recordStop notes that the clock of p has jumped ahead by duration. That proves a stop only if another neighbor's has jumped about
// as far: one neighbor may be lying, and those that have moved to other machines jump by unrelated amounts.
func (m *Mesh) recordStop(p *peer, duration time.Duration) {
	m.config.Metrics.GetEventCounter("link_quarantined").Inc()
	p.stopTime, p.stopDuration = m.now, duration
	if slices.ContainsFunc(m.peers, func(other *peer) bool {
		return other != p && m.self.Trusts(other.router) && other.stopTime != 0 && m.now.Sub(other.stopTime) < timing.LinkQuarantineTime &&
			(other.stopDuration-duration).Abs() < timing.MaxLinkGap
	}) {
		m.provenStopTime = m.now
	}
}

// updateQuarantines runs when a link starts or changes its continuity. A link of continuityUnknown depends on the others: a
// stop ends every link to a running neighbor, and the next link to that neighbor shows it.
func (m *Mesh) updateQuarantines(changed *peer) {
	var suspects []*peer
	for _, p := range m.peers {
		if latest := max(p.stopTime, p.endTime); latest != 0 && m.self.Trusts(p.router) && m.now.Sub(latest) < timing.LinkQuarantineTime {
			suspects = append(suspects, p)
		}
	}
	for _, p := range m.peers {
		startTime, causeTime := p.peerClock.GetStartTime(), p.stopTime
		if p == changed {
			startTime = min(startTime, m.now)
		}
		if startTime == clock.Never {
			continue
		}
		switch p.continuity {
		case continuityUnknown:
			causeTime = max(causeTime, findLatestSuspicion(suspects, startTime))
		case continuityConfirmed:
			// The comparison shows nothing about the time before the earliest link that this one continues.
			causeTime = max(causeTime, findLatestSuspicion(suspects, p.previousStartTime))
		case continuityBroken:
		}
		wasQuarantined := p.isQuarantined(m.now)
		p.quarantineEndTime = 0
		if causeTime != 0 {
			p.quarantineEndTime = causeTime.Add(timing.LinkQuarantineTime)
		}
		if wasQuarantined || p.isQuarantined(m.now) {
			m.quarantineTimer = m.now
		}
	}
}

// findLatestSuspicion returns the latest time until startTime before which, by suspects, the local clock may have stopped, or zero.
func findLatestSuspicion(suspects []*peer, startTime clock.Time) (latest clock.Time) {
	for _, suspect := range suspects {
		latest = max(latest, min(suspect.stopTime, startTime))
		if suspect.endTime <= startTime {
			latest = max(latest, suspect.endTime)
		}
	}
	return latest
}

// advanceQuarantines reports the start and end of each quarantine to the core and the neighbor, and returns when it must run again.
func (m *Mesh) advanceQuarantines() clock.Time {
	if m.now >= m.quarantineTimer {
		m.hasPeerChanged, m.quarantineTimer = true, clock.Never
		for _, p := range m.peers {
			m.sendQuarantineNotice(p)
			for _, endTime := range [...]clock.Time{p.quarantineEndTime, p.notices.receivedEndTime} {
				if endTime > m.now {
					m.quarantineTimer = min(m.quarantineTimer, endTime)
				}
			}
		}
	}
	return m.quarantineTimer
}

// getLinkConfirmationTime returns until when the link to p confirms the deadlines of its frames. A link that has outlasted a
// stop leads to a neighbor that stopped too, and may still deliver frames from before it.
func (m *Mesh) getLinkConfirmationTime(p *peer) clock.Time {
	if p.peerClock.GetStartTime() < m.provenStopTime && m.now.Sub(m.provenStopTime) < timing.LinkQuarantineTime {
		return min(m.provenStopTime-1, p.peerClock.GetConfirmationTime())
	}
	return p.peerClock.GetConfirmationTime()
}
