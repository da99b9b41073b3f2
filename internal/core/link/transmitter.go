package link

import (
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// transmitter builds and writes the packets of all links.
type transmitter struct {
	self          *topology.Router
	transport     Transport
	pool          *pool
	advertiser    *advertiser
	counts        *Counts
	repairCounter *metrics.Counter
	// packet is where a packet is assembled. It is all zeros between packets.
	packet [MaxPacketSize]byte
}

// sendPackets writes the packets that are due on the link to p. It returns when more will be, or clock.Never if
// that takes an acknowledgment or another frame.
func (t *transmitter) sendPackets(now clock.Time, p *peer) clock.Time {
	for now >= p.getRepairTime() {
		t.repairCounter.Inc()
		contents := p.takeLostPacket(t.pool, now)
		t.writePacket(now, p, &contents, packetOptions{isProbe: true, isRepeated: true})
	}
	frameTime := t.sendFrames(now, p)
	if p.isHeaderDue(now) {
		var contents queue
		options := packetOptions{isProbe: p.probePending || p.isSizeProbeDue, isPadded: p.isSizeProbeDue}
		if options.isProbe {
			contents.push(t.pool.allocate(nil))
			contents.head.isProbe, contents.head.isPadded, p.isSizeProbeDue = true, options.isPadded, false
		}
		t.writePacket(now, p, &contents, options)
	}
	return min(frameTime, p.getAckTime(), p.getRepairTime())
}

// sendFrames writes the queued frames that may leave now, and returns when more may.
func (t *transmitter) sendFrames(now clock.Time, p *peer) clock.Time {
	var secondPart *buffer
	maxFrameSize := maxLoneFrameSize
	if !p.confirmed {
		maxFrameSize = maxContentSize // The neighbor accepts no packet before one that states the clock.
	}
	for secondPart != nil || p.findNextFrame(t.pool, now) != nil {
		var contents queue
		sendTime := p.congestion.getSendTime(&p.roundTrip)
		switch {
		case secondPart != nil:
			contents.push(secondPart)
		case p.isCollecting(now) && !p.isHeaderDue(now):
			return p.flushTime
		case now < sendTime:
			p.markBlocked(now)
			return sendTime
		}
		secondPart = p.fillPacket(t.pool, now, &contents, maxFrameSize, now >= sendTime)
		t.countSentFrames(p, &contents)
		t.writePacket(now, p, &contents, packetOptions{
			// On a short link, a delayed acknowledgment would hold a full window for many round trips.
			isProbe: p.congestion.isWindowNearlyFull() && p.roundTrip.smoothed < timing.LinkAckDelay,
			// The kernel handles consecutive packets of one size as a unit.
			isPadded: (p.queuedBytes > 0 || secondPart != nil) && !p.roundTrip.isLongHaul() && !p.isSaturated(now),
		})
	}
	return clock.Never
}

// isHeaderDue reports whether a packet must leave now, even without frames.
func (s *session) isHeaderDue(now clock.Time) bool {
	return s.probePending || s.isSizeProbeDue || now >= s.getAckTime()
}

// packetOptions describes one transmission.
type packetOptions struct {
	// isProbe requests an immediate acknowledgment, and isPadded fills the packet to MaxPacketSize.
	isProbe, isPadded bool
	// isRepeated reports that the contents have been sent before.
	isRepeated bool
}

// buildHeader returns the header of the next packet, and regards what it states as sent.
func (t *transmitter) buildHeader(now clock.Time, p *peer, contents *queue, options packetOptions) header {
	status := t.advertiser.GetStatus()
	h := header{boot: status.Boot, keys: status.Keys, isReceiverBehind: p.isBehind, delays: t.advertiser.getDelays(now, p)}
	h.flags = encodeFlag(status.Ready, flagReady) | encodeFlag(status.Leader, flagLeader) |
		encodeFlag(options.isProbe, flagProbe) | encodeFlag(h.delays != delays{}, flagDelays)
	freeBytes := maxLoneFrameSize
	for b := contents.head; b != nil; b = b.next {
		if !b.isProbe {
			h.flags |= flagFrames
			freeBytes -= b.getWireSize()
		}
	}
	if options.isRepeated && h.flags.has(flagFrames) {
		h.flags, h.original = h.flags|flagRepair, contents.head.original
	}
	p.sentDelays, h.baseTime = h.delays, p.peerClock.getBaseTime(now)
	if freeBytes >= clockSize+maxAckSize {
		h.flags |= encodeFlag(p.probePending, flagProbe)
		p.probePending = false
		p.peerClock.fillHeader(now, &h, !p.confirmed)
	}
	if freeBytes >= maxAckSize || freeBytes >= p.received.getAckSize() {
		p.fillAck(now, &h)
	}
	return h
}

// writePacket sends contents, and puts them in flight.
func (t *transmitter) writePacket(now clock.Time, p *peer, contents *queue, options packetOptions) {
	h := t.buildHeader(now, p, contents, options)
	packet := h.append(t.packet[:prefixSize])
	for b := contents.head; b != nil; b = b.next {
		if !b.isProbe {
			packet = b.append(packet, max(0, clock.Shrink(b.deadline.Sub(now))), b.getWirePayload())
		}
	}
	if options.isPadded {
		packet = packet[:MaxPacketSize-crypt.TagSize]
	}
	packet = p.sendKey.seal(packet, p.remoteIndex, p.nextNumber)
	copyCount := 1
	if h.flags.has(flagRepair) && p.shouldDuplicateRepairs() {
		copyCount = 2
	}
	for range copyCount {
		t.getOutput(p).Packets++
		t.getOutput(p).Bytes += uint64(len(packet))
		t.transport.Write(p.router.ID, packet)
	}
	clear(packet)
	if p.inFlight.head == nil && !options.isRepeated {
		p.awaitingSince = now
	}
	if contents.head != nil {
		p.recordPacket(now, p.nextNumber, contents, options.isRepeated)
	}
	p.nextNumber++
}

func (t *transmitter) getOutput(p *peer) *Output {
	return &t.counts.Output[p.router.Level][t.self.GetLinkKind(p.router)]
}

func (t *transmitter) countSentFrames(p *peer, contents *queue) {
	for b := contents.head; b != nil; b = b.next {
		if b.isLast {
			t.counts.Sent[b.class]++
			t.getOutput(p).Frames++
		}
	}
}
