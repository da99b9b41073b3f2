package phone

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// liveness tracks whether the peer of a call responds. Silence is reported, and never ends the call:
// its media does not pass through the routers, and may still flow.
type liveness struct {
	// receiveTime is when the newest record of the peer arrived.
	receiveTime clock.Time
	// silenceTimer runs from the first request since then.
	silenceTimer clock.Time
	isPeerSilent bool
	// query is nil until the first one.
	query *callQuery
}

// getTenureCheckTimer returns when a call that rings next calls checkPeerTenure. The callee does so only
// while the caller's own check is overdue.
func (c *call) getTenureCheckTimer() clock.Time {
	switch {
	case c.state == stateRingback:
		return c.tenureCheckTime.Add(timing.RingbackCheckInterval)
	case c.state == stateRinging && !c.isSuppressed:
		return max(c.tenureCheckTime, c.receiveTime).Add(timing.RingbackCheckInterval + timing.MaxRoundTrip)
	default:
		return clock.Never
	}
}

// checkPeerTenure sends a record that draws no response from the peer, and wire.ReasonGone from the
// lighthouse of one that has restarted or was displaced. A PROBE would cost twice as many frames.
func (c *call) checkPeerTenure(now clock.Time) {
	c.tenureCheckTime = now
	c.sendMessage(now, c.getPreferredPath(), record{kind: recordProbeAck})
}

// isProbing reports whether the call has no request to repeat, so that its timer sends PROBE.
func (c *call) isProbing() bool {
	return c.state == stateRingback || c.state == stateRinging || c.state == stateConnected && !c.update.isUnconfirmed()
}

// getProbeInterval is short enough for the peer to hold a handle of the current key epoch, even if
// some probes are lost.
func (c *call) getProbeInterval() time.Duration {
	if epoch := c.phone.directory.HandleEpoch; epoch > 0 {
		return min(timing.CallProbeInterval, epoch/4)
	}
	return timing.CallProbeInterval
}

// scheduleProbe makes the callee wait longer, so that the caller's probe normally serves both.
func (c *call) scheduleProbe(now clock.Time) {
	interval := c.getProbeInterval()
	if c.side == SideCaller {
		interval -= interval / 16
	}
	c.retransmitter = retransmitter{timer: now.Add(interval)}
}

// expectResponse starts the silence timer, unless it runs or has expired.
func (c *call) expectResponse(now clock.Time) {
	if !c.isPeerSilent {
		c.silenceTimer = min(c.silenceTimer, now.Add(timing.SilenceTimeout))
	}
}

func (c *call) checkSilence(now clock.Time) {
	if now >= c.silenceTimer {
		c.isPeerSilent, c.silenceTimer = true, clock.Never
		c.emitEvent(Event{Kind: EventPeerSilent})
		if c.state == stateConnected && c.phone.mayChangeRoute(&c.peer) {
			c.timer = min(c.timer, now)
		}
	}
}

func (c *call) recordPeerAlive(now clock.Time) {
	if c.isPeerSilent && c.isActive() {
		c.emitEvent(Event{Kind: EventPeerResponsive})
	}
	c.liveness = liveness{receiveTime: now, silenceTimer: clock.Never}
	if c.isProbing() {
		c.scheduleProbe(now)
	}
}
