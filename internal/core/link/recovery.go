package link

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// minDuplicationLossRate is the loss rate from which a repair is sent twice. One loss keeps a lossMeter above it for 36 packets.
const minDuplicationLossRate = 0.01

// maxTimeoutMargin lets the first repair leave before the link is suspected.
const maxTimeoutMargin = timing.LinkSuspectTimeout - timing.LinkAckDelay - timing.LinkTick

// recovery holds the packets in flight on one link, and detects their loss by time, as RACK does (RFC 8985).
//
// A lost packet is sent again under a new number, together with its original number. The receiver takes the
// frames of each original number once. A probe is repeated without that number, so that its acknowledgment
// shows whether the first transmission arrived.
type recovery struct {
	// inFlight holds the unacknowledged buffers, in the order of their packet numbers.
	inFlight     queue
	largestAcked packetNumber
	// delivered holds the frames that retainFrame has kept after their acknowledgment, if retainsFrames is set.
	delivered     queue
	retainsFrames bool
	// timeoutTime is that of the last retransmission timeout.
	timeoutTime clock.Time
	// reorderingWindow is the time beyond the round trip in which overtaken packets have been acknowledged.
	reorderingWindow time.Duration
	// timeoutMargin is the same for all first transmissions. A pause of the path or of the neighbor delays them, but hardly shows in
	// the round trip's samples, which are those of the latest packets and exclude the neighbor's time.
	timeoutMargin time.Duration
	// hasSentFrames reports a frame since the last refresh.
	hasSentFrames bool

	roundTrip  roundTripEstimator
	congestion congestionController
	outageState
	lossMeter
	sizeProber
}

func newRecovery() recovery {
	return recovery{
		roundTrip: newRoundTripEstimator(timing.LinkInitialRoundTrip), congestion: newCongestionController(0, 0),
		sizeProber: sizeProber{isSizeProbeDue: true},
	}
}

// recordPacket puts the contents of packet number in flight.
func (r *recovery) recordPacket(now clock.Time, number packetNumber, contents *queue, isRepeated bool) {
	byteCount := 0
	for b := contents.head; b != nil; b = b.next {
		b.number, b.sendTime = number, now
		if !isRepeated {
			b.original, b.queueTime = number, now
		}
		r.hasSentFrames = r.hasSentFrames || !b.isProbe
		byteCount += b.getWireSize()
	}
	r.congestion.recordSent(now, byteCount, isRepeated, &r.roundTrip)
	r.inFlight.takeAll(contents)
}

// handleAck releases the buffers that ack covers, and reports whether there were any. The packet that carried
// ack reached the socket at arrival. nextNumber is that of the next packet to be sent.
func (r *recovery) handleAck(buffers *pool, ack *acknowledgment, arrival clock.Time, nextNumber packetNumber) (hasProgress bool) {
	largest, sendTime := ack.ranges[0].last, clock.Never
	var previous, next *buffer
	for b := r.inFlight.head; b != nil && !b.original.isAfter(largest); b = next {
		next = b.next
		if !ack.contains(b.number) && !ack.contains(b.original) {
			previous = b
			continue
		}
		switch largest {
		case b.number:
			sendTime = b.sendTime
		case b.original:
			sendTime = b.queueTime
		}
		if next == nil || next.number != b.number {
			r.recordDelivery(b, ack, arrival)
		}
		hasProgress = true
		r.congestion.recordAcked(b.getWireSize())
		r.retainFrame(buffers, r.inFlight.removeAfter(previous), arrival)
	}
	if largest.isAfter(r.largestAcked) {
		r.largestAcked = largest
	}
	// A sample is negative by more than the clocks' drift only if a socket's timestamp was wrong.
	if sample := arrival.Sub(sendTime) - ack.hold; sendTime != clock.Never && ack.hold < maxAckHold && sample > -time.Millisecond {
		r.roundTrip.addSample(max(sample, 0))
		r.congestion.recordRoundTrip(r.roundTrip.latest)
	}
	if r.inFlight.head == nil {
		r.timeoutTime = 0
	}
	if hasProgress {
		r.congestion.advanceRound(arrival, largest, nextNumber, &r.roundTrip)
	}
	return hasProgress
}

// recordDelivery updates the estimates for an acknowledged packet, whose last buffer is b.
func (r *recovery) recordDelivery(b *buffer, ack *acknowledgment, arrival clock.Time) {
	r.recordPathLoss(b.isProbe && !ack.contains(b.original))
	if b.isPadded {
		r.recordSizeProbe(ack.contains(b.original))
	}
	if isFirstTransmission := b.number == b.original || !ack.contains(b.number); !isFirstTransmission {
		return
	}
	margin := (arrival.Sub(b.queueTime) - r.roundTrip.smoothed) * 5 / 4
	r.timeoutMargin = max(r.timeoutMargin, min(margin, maxTimeoutMargin))
	if r.largestAcked.isAfter(b.original) {
		// RFC 8985 limits the window to a round trip. The acknowledgment of a late packet is also delayed.
		r.reorderingWindow = max(r.reorderingWindow, min(margin, r.roundTrip.smoothed+timing.LinkAckDelay+timing.LinkTick))
	}
}

// recordPathLoss excludes the losses of an overflow from the loss rate. All links of an uplink have them, so a frame
// gains nothing by avoiding this one.
func (r *recovery) recordPathLoss(isLost bool) {
	r.addLossSample(isLost && !r.mayOverflow())
}

// mayOverflow reports whether a full queue could explain a loss. A steep overload raises the round trip as suddenly as a longer route.
func (r *recovery) mayOverflow() bool {
	return r.congestion.isCongested() || r.roundTrip.hasQueue() || r.congestion.isOverloaded() && r.roundTrip.mayHaveQueue()
}

// isOldestSkipped reports whether a packet after the oldest one in flight has arrived.
func (r *recovery) isOldestSkipped() bool { return r.largestAcked.isAfter(r.inFlight.head.number) }

// getRepairTime returns when the oldest packet in flight must be sent again.
func (r *recovery) getRepairTime() clock.Time {
	switch oldest := r.inFlight.head; {
	case oldest == nil:
		return clock.Never
	case r.isOldestSkipped():
		roundTrip := max(r.roundTrip.latest, r.roundTrip.smoothed)
		lossTime := oldest.sendTime.Add(roundTrip + max(roundTrip/8, r.reorderingWindow) + time.Millisecond)
		return max(lossTime, r.congestion.getRepairTime(&r.roundTrip))
	default:
		// Silence repeats one packet per timeout. Its acknowledgment then shows which others are missing.
		timeout := max(r.roundTrip.getTimeout(), r.roundTrip.smoothed+r.timeoutMargin)
		return roundUp(max(oldest.sendTime, r.timeoutTime).Add(timeout), timing.LinkTick)
	}
}

// takeLostPacket returns the contents of the oldest packet in flight, for its repair.
func (r *recovery) takeLostPacket(buffers *pool, now clock.Time) (contents queue) {
	oldest, isSkipped, byteCount := r.inFlight.head, r.isOldestSkipped(), 0
	for r.inFlight.head != nil && r.inFlight.head.number == oldest.number {
		b := r.inFlight.pop()
		size := b.getWireSize()
		byteCount += size
		switch {
		case b.isProbe, b.class == wire.ClassControl:
			// The receiver needs even an expired control fragment, to continue with the next.
		case hasExpired(b.deadline, now):
			buffers.convertToProbe(b, "link_expired")
		case r.congestion.isCongested() && now.Sub(b.queueTime) > timing.LinkMaxWait:
			// The start of an overload leaves seconds of repairs, which would block all new frames.
			buffers.convertToProbe(b, "link_saturated")
		}
		r.congestion.recordDiscarded(size - b.getWireSize())
		contents.push(b)
	}
	if !isSkipped {
		r.timeoutTime = now
	} else if !contents.tail.isProbe {
		r.recordPathLoss(true)
		r.congestion.recordLost(byteCount, oldest.sendTime)
	}
	oldest.repeatCount++
	if oldest.repeatCount == suspiciousRepeatCount && byteCount > maxContentSize/2 {
		r.isSizeProbeDue = true
	}
	return contents
}

// shouldDuplicateRepairs reports whether a repair is sent twice. A second loss would cost another round trip,
// and random loss is no reason to save the bytes. On a path without recent loss, the likelier cause of a timeout is a pause.
func (r *recovery) shouldDuplicateRepairs() bool {
	return !r.mayOverflow() && r.getLossRate() >= minDuplicationLossRate && r.getLossRate() < maxRandomLossRate
}

// refreshEstimates ages the estimates. Those of a link without frames since the last call start again.
func (r *recovery) refreshEstimates(nextNumber packetNumber) {
	if r.hasSentFrames {
		if r.overflowsAfterOutage() {
			// The queue is that of the waiting messages. Taken for a longer route, it would be hidden from everything that drains it.
			r.roundTrip.unsettledCount = 0
		}
		r.roundTrip.raiseBase(r.congestion.isCongested(), r.congestion.isOverloaded())
		r.reorderingWindow -= r.reorderingWindow / 4
		r.timeoutMargin -= r.timeoutMargin / 4
	} else {
		r.roundTrip, r.reorderingWindow, r.timeoutMargin = newRoundTripEstimator(r.roundTrip.latest), 0, 0
		r.congestion = newCongestionController(nextNumber, r.congestion.inFlightBytes)
	}
	r.hasSentFrames = false
	r.refreshOutage()
	r.startLossPeriod()
	r.isSizeProbeDue = r.isSizeProbeDue || r.isTooNarrow()
}
