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
	// minGatewayWindowSize lets a gateway that has read nothing lately show its rate.
	minGatewayWindowSize = 2
	// slownessExponent makes twice the tolerated delay or queue cost 256 times as much.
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
	// window counts its assignments in stateUnread, and those that it has read.
	window window
	// roundTrip is the shortest recent delay of a reply. queueDelay is the peak of the excess over it, and halves in each
	// timing.RetainedTimeStep. A mean would hide a host that stalls.
	roundTrip, queueDelay time.Duration
	// sampleTime and decayTime are those of the latest recordDelay and decayQueueDelay, rounded up to timing.RetainedTimeStep, or zero.
	sampleTime, decayTime clock.Time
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
		s.sampleTime, s.roundTrip = sampleTime, s.roundTrip+roundTripDrift
	}
	s.roundTrip = min(s.roundTrip, delay, timing.PushFailoverTimeout)
	s.raiseQueueDelay(now, delay)
}

// decayQueueDelay does not wait for a reply, because an old peak would lengthen the timeout of a gateway that has since crashed.
func (s *gatewayState) decayQueueDelay(now clock.Time) {
	if decayTime := timer.RoundUp(now); decayTime > s.decayTime {
		s.queueDelay >>= decayTime.Sub(s.decayTime) / timing.RetainedTimeStep
		s.decayTime = decayTime
	}
}

func (s *gatewayState) raiseQueueDelay(now clock.Time, delay time.Duration) {
	s.decayQueueDelay(now)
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
// The cost is the number of unread requests, relative to one round trip of fairRate. Near and far gateways so get equal shares, and a
// queue reduces the share at once. Two outliers cost more. One is a delay far above bestDelay: a smaller difference must not count, because
// all groups measure it late and alike, and would move from one gateway to the next together. The other is a full window: an idle
// gateway with little CPU time answers probes sooner than the others in an overload, and must not get as long a queue.
func (s *gatewayState) getCost(now clock.Time, bestDelay time.Duration, fairRate, jitter float64) float64 {
	unreadCount, inFlightCount := float64(s.window.unreadCount), fairRate*s.roundTrip.Seconds()
	cost := (1 + jitter + unreadCount) / (1 + inFlightCount)
	delayRatio := float64(s.getCurrentDelay(now)) / float64(2*bestDelay+negligibleQueueDelay)
	windowRatio := unreadCount / (minGatewayWindowSize + inFlightCount + float64(s.window.getSize(now)))
	if ratio := max(delayRatio, windowRatio); ratio > 1 {
		cost *= math.Pow(ratio, slownessExponent)
	}
	return cost
}
