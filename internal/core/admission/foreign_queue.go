package admission

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// foreignQueue finds the part of an uplink's queue that the refusal of logins does not drain. Unlike a standing queue, it may have
// pauses, as an intermittent download does. The zero value has found none.
type foreignQueue struct {
	// delay applies until expiry.
	delay  time.Duration
	expiry clock.Time
	// startTime is since when logins have yielded without draining the queue, or zero. It has stayed between minDelay and peakDelay.
	startTime           clock.Time
	minDelay, peakDelay time.Duration
	updateTime          clock.Time
}

// subtract returns the part of queueDelay that the gate's work may have caused. Logins wait while that part exceeds maxDelay.
// A refusal of calls shows that the queue is the gate's own.
func (f *foreignQueue) subtract(now clock.Time, queueDelay, maxDelay time.Duration, areCallsAdmitted bool) time.Duration {
	f.updateTime = now
	if now >= f.expiry || !areCallsAdmitted {
		f.delay, f.expiry = 0, 0
	}
	f.minDelay, f.peakDelay = min(f.minDelay, queueDelay), max(f.peakDelay, queueDelay)
	switch {
	case !areCallsAdmitted || queueDelay-f.delay <= maxDelay:
		f.startTime = 0
	case f.startTime == 0 || queueDelay < f.peakDelay-timing.UplinkAdmissionTarget:
		f.startTime, f.minDelay, f.peakDelay = now, queueDelay, queueDelay
	case now.Sub(f.startTime) >= timing.ForeignQueueTime:
		f.delay, f.expiry, f.startTime = f.minDelay, now.Add(timing.ForeignQueueMemory), 0
	}
	return max(queueDelay-f.delay, 0)
}

// advance erases an idle foreignQueue, and returns when to call it again.
func (f *foreignQueue) advance(now clock.Time) clock.Time {
	return resetIfIdle(now, f.updateTime, f, func() foreignQueue { return foreignQueue{} })
}
