package phone

import (
	"cmp"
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

// checksPerProbe relates the probe interval of a call to its checkInterval.
const checksPerProbe = 4

// SetCheckInterval makes a connected call end within interval of its peer's restart, and probe only at every fourth check.
// A check draws no response, so it suits a peer with many calls, whose quota of frames cannot answer frequent probes.
func (p *Phone) SetCheckInterval(now clock.Time, id CallID, interval time.Duration) {
	if c, err := p.calls.findActiveCall(id, stateConnected); err == nil {
		c.checkInterval = interval
		if c.isProbing() && c.transmissionCount == 0 {
			c.scheduleProbe(now)
		}
	}
}

// getTenureCheckTimer returns when the call next calls checkPeerTenure. A callee that rings does so only
// while the caller's own check is overdue.
func (c *call) getTenureCheckTimer() clock.Time {
	switch {
	case c.state == stateRingback:
		return c.tenureCheckTime.Add(timing.RingbackCheckInterval)
	case c.state == stateRinging && !c.isSuppressed:
		return max(c.tenureCheckTime, c.receiveTime).Add(timing.RingbackCheckInterval + timing.MaxRoundTrip)
	case c.checkInterval > 0 && !c.isPeerSilent:
		return c.tenureCheckTime.Add(c.checkInterval)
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

// maxProbeBurst is a fifth of the in-call frames that a phone may send in timing.QuotaWindow.
const maxProbeBurst = 60

// probePacer spreads the probes that one event causes in a phone with very many calls, so that its other messages fit the quota.
type probePacer struct{ count int }

func (p *probePacer) takeDelay(c *call) time.Duration {
	if c.state != stateConnected || !c.isProbing() {
		return 0
	}
	p.count++
	return time.Duration(max(p.count-maxProbeBurst, 0)) * timing.PacedProbeInterval
}

// getProbeInterval is short enough for the peer to hold a handle of the current key epoch, even if
// some probes are lost.
func (c *call) getProbeInterval() time.Duration {
	interval := cmp.Or(checksPerProbe*c.checkInterval, timing.CallProbeInterval)
	if epoch := c.phone.directory.HandleEpoch; epoch > 0 {
		return min(interval, epoch/4)
	}
	return interval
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
