package phone

import (
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

const (
	// tolerableLoss is the share of frames that one crossing of an access link may lose. A ring takes four,
	// which then use half of the 0.1% of calls that may miss.
	tolerableLoss = 0.001 / 2 / 4
	// tolerableRepairedLoss applies if a ring can afford one timeout. Two losses, which can fall in ten ways,
	// are then as rare.
	tolerableRepairedLoss = 0.007
	// A new link counts as having lost priorLossCount of priorPacketCount packets, so that the estimate
	// falls only on evidence.
	priorLossCount, priorPacketCount = 4, 62
	// keepaliveMemory is the number of keepalives at which both of their counts are halved.
	keepaliveMemory = 512
	// maxPacketSizeRatio exceeds the size of a full packet over that of a keepalive, and so that of their round trips.
	maxPacketSizeRatio = 16
	// burstUnitSize is the unit of pathEstimate.burstSize, in bytes.
	burstUnitSize = 4
	// minFastBurstSize is what a link of 12 kbit/s carries in 400 ms, and may deliver as one batch.
	minFastBurstSize = 600 / burstUnitSize
	// maxFastByteTime is how long a byte occupies a link of 80 kbit/s.
	maxFastByteTime = 100 * time.Microsecond
)

// pathEstimate describes a visit's access link and its path to the lighthouse. It improves with the
// age of the visit, so portals get a policy that depends only on the field recent.
type pathEstimate struct {
	// roundTrip and variation are SRTT and RTTVAR of RFC 6298, for the access link. Until the visit's first
	// sample, roundTrip is that of the previous visit and variation is zero.
	roundTrip, variation time.Duration
	// fullSizeRoundTrip is the latest round trip of a full packet, and registrationTime that of a
	// registration without its wait for a batch, a fence or an election. Both are zero if unknown.
	fullSizeRoundTrip, registrationTime time.Duration
	keepaliveCount, replyCount          uint16
	// minMilliseconds is the shortest round trip.
	minMilliseconds uint16
	// overlapped holds the attachments whose keepalive exchange began before the latest frame or its acknowledgment.
	overlapped attachmentSet
	// followsEarlyRequest is set until the first periodic keepalives of a wake whose request was in an initiation.
	followsEarlyRequest bool
	// hasLateResponse is set once a handshake has been answered after its timeout, until a keepalive shows that the delay has passed.
	hasLateResponse bool
	// burstSize is the total size of consecutive packets that have each followed another sooner than a thin link could have carried them.
	// It stays at minFastBurstSize once it has reached that.
	burstSize uint8
	recent    recentSamples
}

// GetRoundTrip returns the smoothed round trip to the portals, or zero before the first sample.
func (p *Phone) GetRoundTrip() time.Duration { return p.visit.estimate.roundTrip }

func (e *pathEstimate) getMinRoundTrip() time.Duration {
	return time.Duration(e.minMilliseconds) * time.Millisecond
}

// addRoundTrip limits the estimate by the shorter of two consecutive samples, which normally come from
// different portals. Samples are rare, so one stall of a portal would otherwise slow every timer for minutes.
// It reports whether the estimate has followed a sudden rise, which may be a stall of both portals or the phone.
func (e *pathEstimate) addRoundTrip(sample time.Duration) (hasRisen bool) {
	if e.fullSizeRoundTrip > maxPacketSizeRatio*sample {
		e.fullSizeRoundTrip, e.recent.fullSizeMilliseconds = 0, 0
	}
	e.recent.addRoundTrip(sample)
	shorter := e.recent.getRoundTrip()
	threshold, limit := max(2*e.roundTrip, timing.SlowRoundTrip), 2*shorter+timing.RoundTripTolerance
	if e.variation == 0 {
		e.roundTrip, e.minMilliseconds, e.variation = sample, convertToMilliseconds(sample), sample/8+1
		return sample > threshold
	}
	e.minMilliseconds, sample = min(e.minMilliseconds, convertToMilliseconds(sample)), min(sample, limit)
	e.variation = min(e.variation+((e.roundTrip-sample).Abs()-e.variation)/4, limit/2)
	e.roundTrip = min(e.roundTrip+(sample-e.roundTrip)/8, limit)
	return shorter > threshold
}

// measureRoundTrip adds sample to the estimate, and repeats the measurement after a sudden rise.
func (v *portalConnections) measureRoundTrip(now clock.Time, sample time.Duration) {
	if v.estimate.addRoundTrip(sample) {
		v.expediteKeepalives(now.Add(timing.RoundTripRetestDelay))
	}
}

// correctLateSample restarts the estimate from sample if that shows that a late handshake response has measured a passing delay, such as the
// start of a radio. A queue can only lengthen sample. The long timeouts would otherwise delay the replacement of a failed portal by seconds.
func (e *pathEstimate) correctLateSample(sample time.Duration) {
	if e.hasLateResponse && e.fullSizeRoundTrip == 0 && sample <= timing.SlowRoundTrip/5 && 5*sample < e.roundTrip {
		e.hasLateResponse, e.variation = false, 0
		e.addRoundTrip(sample)
	}
}

// addPacketGap takes a packet of size bytes that has arrived gap after an earlier one.
func (e *pathEstimate) addPacketGap(size int, gap time.Duration) {
	if gap < time.Duration(size)*maxFastByteTime {
		e.burstSize = uint8(min(int(e.burstSize)+size/burstUnitSize, minFastBurstSize))
	} else if e.burstSize < minFastBurstSize {
		e.burstSize = 0
	}
}

// addFullSizeRoundTrip takes a sample that mayHaveQueued as an upper bound.
func (e *pathEstimate) addFullSizeRoundTrip(sample time.Duration, mayHaveQueued bool) {
	if !mayHaveQueued || sample-e.getMinRoundTrip() <= timing.ThinPacketTime/2 {
		e.fullSizeRoundTrip = sample
	}
	if milliseconds := convertToMilliseconds(sample); !mayHaveQueued || e.recent.fullSizeMilliseconds == 0 || milliseconds < e.recent.fullSizeMilliseconds {
		e.recent.fullSizeMilliseconds = milliseconds
	}
}

// needsFullSizeSample reports whether the next keepalives should include a full packet. Expedited ones do only
// until portals can be told whether the link is thin.
func (e *pathEstimate) needsFullSizeSample(isExpedited bool) bool {
	isUnmeasured := e.fullSizeRoundTrip == 0 && e.roundTrip > timing.ThinKeepaliveTime
	return e.recent.lacksFullSizeSample() || !isExpedited && (isUnmeasured || e.fullSizeRoundTrip > timing.MaxRoundTrip)
}

// addRegistrationTime follows a shorter sample at once, and a longer one only by a step.
func (e *pathEstimate) addRegistrationTime(sample time.Duration) {
	if e.registrationTime != 0 {
		sample = min(sample, e.registrationTime+timing.MaxProposalDelay)
	}
	e.registrationTime = max(sample, 1)
}

// addExchange counts a reply, and the keepalives that it took.
func (e *pathEstimate) addExchange(keepaliveCount uint8) {
	e.replyCount++
	e.keepaliveCount += uint16(keepaliveCount)
	if e.keepaliveCount >= keepaliveMemory {
		e.keepaliveCount, e.replyCount = e.keepaliveCount/2, e.replyCount/2
	}
}

// getRepairTimeout returns how long a packet's acknowledgment may take.
func (e *pathEstimate) getRepairTimeout() time.Duration {
	return e.roundTrip + max(4*e.variation, e.roundTrip/4) + timing.AccessAckDelay + timing.RepairTick
}

// getRepairPolicy duplicates packets in advance only where a timeout would make the call ring too late.
func (e *pathEstimate) getRepairPolicy() access.RepairPolicy {
	timeout := e.getRepairTimeout()
	policy := access.RepairPolicy{TimeoutTicks: uint8(min(timeout/timing.RepairTick+1, math.MaxUint8)), CopyCount: 1}
	policy.IsThin = e.isThin()
	if timeout > timing.MaxUnduplicatedTimeout && !e.isQueueLimited() {
		loss := float64(e.keepaliveCount-min(e.replyCount, e.keepaliveCount)+priorLossCount) / float64(2*e.keepaliveCount+priorPacketCount)
		tolerance := tolerableLoss
		if timeout <= timing.MaxUsefulTimeout {
			tolerance = tolerableRepairedLoss
		}
		for residual := loss; residual > tolerance && policy.CopyCount < access.MaxCopyCount; residual *= loss {
			policy.CopyCount++
		}
	}
	return policy
}

// getPathTimeout returns the shortest wait for the response of a phone on a path like this one's.
func (e *pathEstimate) getPathTimeout() time.Duration {
	lighthouseRoundTrip := e.roundTrip + timing.MaxUplinkRoundTrip
	if e.registrationTime != 0 {
		lighthouseRoundTrip = min(lighthouseRoundTrip, max(e.roundTrip, e.registrationTime-timing.MaxProposalDelay))
	}
	index, _ := slices.BinarySearch(timing.PathTimeouts[:len(timing.PathTimeouts)-1], 2*lighthouseRoundTrip)
	return timing.PathTimeouts[index]
}

// isLongPath reports whether the path timeout skips transmissions of timing.InviteSchedule.
func (e *pathEstimate) isLongPath() bool { return e.getPathTimeout() > timing.PathTimeouts[0] }

// mayBeThin reports whether the small packets' round trip leaves room for a link on which a full packet,
// which is ten times as long, takes more than timing.SlowRoundTrip.
func (e *pathEstimate) mayBeThin() bool { return e.roundTrip > timing.SlowRoundTrip/5 }

// isThin reports whether a full packet occupies the link for long, or may do so and has not been measured.
func (e *pathEstimate) isThin() bool {
	return e.fullSizeRoundTrip == 0 && e.mayBeThin() || e.isMeasuredThin()
}

// isPresumedThin reports whether a late handshake response is all that the phone knows about a link that may be thin.
func (e *pathEstimate) isPresumedThin() bool {
	return e.hasLateResponse && e.burstSize < minFastBurstSize && e.fullSizeRoundTrip == 0 && e.mayBeThin()
}

func (e *pathEstimate) isMeasuredThin() bool {
	return e.fullSizeRoundTrip-e.getMinRoundTrip() > timing.ThinPacketTime/2
}

// isQueueLimited reports whether a long timeout comes from a queue, which copies would lengthen: the
// link is short, or a full packet's own transmission takes longer than a call can wait.
func (e *pathEstimate) isQueueLimited() bool {
	return e.getMinRoundTrip() < timing.CopyInterval && e.variation != 0 ||
		e.fullSizeRoundTrip-e.getMinRoundTrip() > timing.MaxUnduplicatedTimeout
}

func (e *pathEstimate) isSlowerThan(roundTrip time.Duration) bool {
	return max(e.roundTrip, e.fullSizeRoundTrip) > roundTrip
}

// getFrameLifetime returns the lifetime of a new frame. An invite has a long one only where it must, because that shortens
// the time in which a grant can follow.
func getFrameLifetime(class wire.Class, via path) time.Duration {
	if class == wire.ClassInvite && !via.isLongLived {
		return timing.FrameLifetime
	}
	return timing.MaxFrameLifetime
}

// IsLinkTooSlow reports whether a full packet's round trip to the portals exceeds timing.MaxRoundTrip.
func (p *Phone) IsLinkTooSlow() bool { return p.visit.estimate.isSlowerThan(timing.MaxRoundTrip) }

// recentSamples describes the access link without a history. Zero means unknown.
type recentSamples struct {
	// roundTripMilliseconds holds the latest two round trips, which normally come from different portals.
	roundTripMilliseconds [2]uint16
	fullSizeMilliseconds  uint16
}

func convertToMilliseconds(duration time.Duration) uint16 {
	return uint16(min(max(duration.Milliseconds(), 1), math.MaxUint16))
}

func (s *recentSamples) addRoundTrip(sample time.Duration) {
	latest := convertToMilliseconds(sample)
	if s.roundTripMilliseconds[0] == 0 {
		s.roundTripMilliseconds[0] = latest
	}
	s.roundTripMilliseconds = [2]uint16{latest, s.roundTripMilliseconds[0]}
}

// getRoundTrip returns the shorter sample.
func (s *recentSamples) getRoundTrip() time.Duration {
	return time.Duration(min(s.roundTripMilliseconds[0], s.roundTripMilliseconds[1])) * time.Millisecond
}

// getEstimate returns the estimate of a new visit whose only sample is the class of the round trip.
func (s *recentSamples) getEstimate() pathEstimate {
	classes := timing.RoundTripClasses[:]
	index, _ := slices.BinarySearch(classes[:len(classes)-1], s.getRoundTrip())
	return pathEstimate{
		roundTrip: classes[index], minMilliseconds: convertToMilliseconds(s.getRoundTrip()),
		fullSizeRoundTrip: time.Duration(s.fullSizeMilliseconds) * time.Millisecond,
	}
}

func (s *recentSamples) lacksFullSizeSample() bool {
	estimate := s.getEstimate()
	return estimate.mayBeThin() && estimate.fullSizeRoundTrip == 0
}

func (s *recentSamples) getRepairPolicy() access.RepairPolicy {
	estimate := s.getEstimate()
	return estimate.getRepairPolicy()
}
