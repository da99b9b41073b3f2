package link

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// localClock is this router's clock, and what its links have shown about that clock's continuity.
type localClock struct {
	read func() clock.Time
	// now is the latest reading. isTimeCurrent reports that no wait can have followed it.
	now           clock.Time
	isTimeCurrent bool
	// confirmationTime is that of the frame that the core is handling, or clock.Never.
	confirmationTime clock.Time
	// requiredConfirmationTime is the latest start of a link that frames have needed. See confirmRequiredLinks.
	requiredConfirmationTime clock.Time
	// provenStopTime is when two neighbors last showed that this clock had stopped. One alone could be lying. The core then sees
	// every link as new, because a stored attempt outlasts a quarantine.
	provenStopTime clock.Time
}

func newLocalClock(read func() clock.Time) localClock {
	return localClock{read: read, now: read(), confirmationTime: clock.Never}
}

func (c *localClock) readClock() { c.now, c.isTimeCurrent = c.read(), true }

// GetTime returns the latest reading, unless the driver may have waited since. A portal sends between steps, when that may be seconds old.
func (c *localClock) GetTime() clock.Time {
	if !c.isTimeCurrent {
		c.readClock()
	}
	return c.now
}

// startedAfterConfirmation reports whether the link to p started after the deadline of the frame that the core is
// handling was last confirmed. This router's clock may have stood still in between.
func (c *localClock) startedAfterConfirmation(p *peer) bool {
	return p.peerClock.GetStartTime() > c.confirmationTime
}

// GetConfirmationTime implements node.Network.
func (c *localClock) GetConfirmationTime() clock.Time { return min(c.confirmationTime, c.GetTime()) }

// roundUp aligns a timer to period, so that the timers of all links share their wake-ups.
func roundUp(deadline clock.Time, period time.Duration) clock.Time {
	if deadline == clock.Never {
		return deadline
	}
	deadline = deadline.Add(period - 1)
	return deadline - deadline%clock.Time(period)
}

// peerClock relates the clock of a neighbor to the local one.
type peerClock struct {
	clock.Bounds
	// echo is the time in the latest header, which was read at echoArrival.
	echo, echoArrival clock.Time
	// nextClockTime is when a header must next state this router's clock.
	nextClockTime clock.Time
	// requestTime is when requestConfirmation has probed the link, or zero once that probe has been echoed.
	requestTime clock.Time
	clock.Confirmation
}

// getBaseTime returns header.baseTime. Translation and rounding can only make a deadline early.
func (c *peerClock) getBaseTime(now clock.Time) uint32 {
	return uint32(c.GetEarliest(now) / clock.Time(time.Millisecond))
}

// fillHeader adds the clock to h if it is due.
func (c *peerClock) fillHeader(now clock.Time, h *header, isClockRequired bool) {
	if !isClockRequired && !h.flags.has(flagProbe) && now < c.nextClockTime {
		return
	}
	h.flags, h.time, c.nextClockTime = h.flags|flagClock, now, now.Add(timing.LinkClockInterval)
	if c.echo != 0 {
		h.echo, h.echoHold = c.echo, uint32(min(now.Sub(c.echoArrival).Microseconds(), math.MaxUint32))
	}
}

// recordArrival records the sender's time in h, and reports whether it is the latest so far.
func (c *peerClock) recordArrival(now clock.Time, h *header) (isLatest bool) {
	c.ObserveArrival(h.time, now)
	if h.flags.has(flagProbe) {
		c.nextClockTime = 0
	}
	if h.time < c.echo {
		return false
	}
	c.echo, c.echoArrival = h.time, now
	return true
}

// expandBaseTime returns the time that header.baseTime stands for, or an earlier one.
func expandBaseTime(truncated uint32, now, nextRefresh clock.Time) clock.Time {
	// No key opens a packet for longer than a few refreshes, so only a router that has been suspended can
	// read one that is old enough for the field to wrap around.
	if now.Sub(nextRefresh) > time.Hour {
		return 0
	}
	now /= clock.Time(time.Millisecond)
	return (now - clock.Time(max(0, int32(uint32(now)-truncated)))) * clock.Time(time.Millisecond)
}

// observeClock returns false if h shows that the clock of one end has stood still.
func (m *Mesh) observeClock(p *peer, h *header) bool {
	hasEcho, isStarted := h.echo != 0, p.peerClock.GetStartTime() != clock.Never
	switch {
	case hasEcho && p.peerClock.RevealsStop(h.time, h.echo, m.now):
		p.hasRevealedStop = true
		return false
	case hasEcho && m.checkContinuity(p, h) && isStarted:
		return false // The link's queues hold frames that it must not carry.
	case hasEcho:
		m.hasPeerChanged = m.hasPeerChanged || !isStarted
		hold := time.Duration(h.echoHold) * time.Microsecond
		p.peerClock.ObserveRoundTrip(h.time.Add(-hold), h.echo, m.now)
		p.peerClock.AddRoundTrip(&p.peerClock.Bounds, h.time.Add(-hold), h.echo)
		if h.echo >= p.peerClock.requestTime {
			p.peerClock.requestTime = 0
			m.requestConfirmation(p) // A newer link may be required by now, or the round trip may have been too long.
		}
		if !p.roundTrip.hasSample {
			// The listener of an idle link gets no acknowledgments.
			p.roundTrip = newRoundTripEstimator(min(max(0, m.now.Sub(h.echo)-hold), timing.LinkMaxEchoRoundTrip))
		}
	case isStarted:
		return true // A delayed first packet.
	}
	if p.peerClock.recordArrival(m.now, h) {
		p.status.Boot = h.boot
		m.compareKeys(p, h.keys)
		if m.countKeyReport(m.self, m.peers, p, h.isReceiverBehind, m.config.Metrics) {
			m.probeAllLinks()
		}
	}
	return true
}

// isConfirmedBy reports whether other has had a round trip since the link to p started. No stop of this
// router's clock then makes a deadline later on the link to p than on the link to other.
func (p *peer) isConfirmedBy(other *peer) bool {
	return p.peerClock.GetStartTime() <= other.peerClock.GetConfirmationTime()
}
