package push

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/timer"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// negligibleQueueDelay covers the jitter of a path and the scheduling of a host.
	negligibleQueueDelay = 50 * time.Millisecond
	// slownessExponent makes twice the tolerated delay cost as much as a queue of 256 windows.
	slownessExponent = 8
	// maxQueueDelay bounds the estimate, and so the timeout of a request.
	maxQueueDelay = timing.PushServiceTimeout
	// roundTripDrift is how much the estimate of a round trip may rise in each timing.RetainedTimeStep, after a change of the route.
	roundTripDrift = 5 * time.Millisecond
)

// gatewayState is what a leader has measured of one gateway. It holds nothing of a request that has ended.
type gatewayState struct {
	index uint8
	// silenceStart is the first request since the gateway's latest reply, or zero.
	silenceStart clock.Time
	probeTime    clock.Time
	// unreadCount is the number of its assignments in stateUnread.
	unreadCount int
	// roundTrip is the shortest recent delay of a reply. queueDelay is the peak of the excess over it, and halves in each
	// timing.RetainedTimeStep. A mean would hide a host that stalls.
	roundTrip, queueDelay time.Duration
	// sampleTime is that of the latest recordDelay, rounded up to timing.RetainedTimeStep, or zero.
	sampleTime clock.Time
}

func (s *gatewayState) isUp(now clock.Time) bool {
	return s.silenceStart == 0 || now.Sub(s.silenceStart) < timing.PushFailoverTimeout
}

// recordDelay takes the time from one datagram to its reply.
func (s *gatewayState) recordDelay(now clock.Time, delay time.Duration) {
	switch sampleTime := timer.RoundUp(now); {
	case s.sampleTime == 0:
		s.sampleTime, s.roundTrip = sampleTime, delay
	case sampleTime > s.sampleTime:
		s.queueDelay >>= sampleTime.Sub(s.sampleTime) / timing.RetainedTimeStep
		s.sampleTime, s.roundTrip = sampleTime, s.roundTrip+roundTripDrift
	}
	s.roundTrip = min(s.roundTrip, delay, timing.PushFailoverTimeout)
	s.raiseQueueDelay(delay)
}

func (s *gatewayState) raiseQueueDelay(delay time.Duration) {
	s.queueDelay = min(max(s.queueDelay, delay-s.roundTrip), maxQueueDelay)
}

// getTimeout returns how long the gateway has to read a new request. It grows with the queue, so a slow gateway still serves
// if no other is faster.
func (s *gatewayState) getTimeout() time.Duration {
	return max(timing.PushFailoverTimeout, s.roundTrip+2*max(timing.PushPollInterval, s.queueDelay+negligibleQueueDelay))
}

// getCurrentDelay includes a silence, which shows a stall before any reply does.
func (s *gatewayState) getCurrentDelay(now clock.Time) time.Duration {
	if s.silenceStart == 0 {
		return s.queueDelay
	}
	return max(s.queueDelay, now.Sub(s.silenceStart)-s.roundTrip)
}

// getCost ranks the gateway for a new request. bestDelay is the least getCurrentDelay of all gateways, fairRate the requests a second
// that each would read in equal shares, and jitter is random in [0, 1).
//
// The cost is how full the gateway's window is, which holds one round trip of fairRate. Near and far gateways so get equal shares, and a
// queue reduces the share at once. The delay counts only where it is far above bestDelay: all groups measure it late and alike, so
// they would otherwise move from one gateway to the next together.
func (s *gatewayState) getCost(now clock.Time, bestDelay time.Duration, fairRate, jitter float64) float64 {
	cost := (1 + jitter + float64(s.unreadCount)) / (1 + fairRate*s.roundTrip.Seconds())
	if ratio := float64(s.getCurrentDelay(now)) / float64(2*bestDelay+negligibleQueueDelay); ratio > 1 {
		cost *= math.Pow(ratio, slownessExponent)
	}
	return cost
}
