package link

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Receive queues the frames of a datagram that has spent wait in the socket. It decrypts in place, and
// the caller must erase datagram. It reports whether the datagram is authentic and the newest of its
// link, so that its source is where the neighbor is.
func (m *Mesh) Receive(from topology.RouterID, datagram []byte, wait time.Duration) bool {
	p := m.peersByID[from]
	if p == nil || !p.open {
		return false
	}
	previousEpoch := p.receiveKey.epoch
	number, plaintext, isAuthentic := p.receiveKey.open(datagram)
	if !isAuthentic {
		m.config.Metrics.CountDrop("link_undecryptable")
		return false
	}
	if p.receiveKey.epoch != previousEpoch {
		p.followEpoch()
	}
	if !p.received.add(number) {
		return false
	}
	// The clock is read after the datagram was, so a header's time is a lower bound on the neighbor's
	// clock now, and a frame that waited in the socket through a pause is seen to have expired.
	m.readClock()
	m.stalls.inputWait = max(m.stalls.inputWait, wait)
	isNewest := p.received.isNewest(number)
	if cause := m.handlePacket(p, number, plaintext, m.now.Add(-wait)); cause != "" {
		m.closeLink(p, cause)
		return false
	}
	m.markChanged(p)
	return isNewest
}

// handlePacket returns a cause if the link must close.
func (m *Mesh) handlePacket(p *peer, number packetNumber, plaintext []byte, arrival clock.Time) CloseCause {
	var h header
	frames, isValid := h.parse(plaintext)
	switch {
	case !isValid, !p.connected && !h.flags.has(flagClock), h.flags.has(flagAck) && !p.nextNumber.isAfter(h.ack.ranges[0].last):
		return CauseMalformed
	case h.flags.has(flagClock) && !m.observeClock(p, &h):
		return CauseClockStopped
	}
	if p.received.isNewest(number) {
		p.connected, p.newestArrival = true, arrival
		p.handleAdvertisement(&h)
	}
	if h.flags.has(flagAck) && p.handleAck(&m.pool, &h.ack, arrival, p.nextNumber) {
		p.confirmed, p.health = true, health{awaitingSince: m.now}
	}
	if h.flags.has(flagProbe | flagFrames) {
		p.scheduleAck(number, arrival, len(plaintext), h.flags.has(flagProbe))
	}
	mayBeDuplicate := h.flags.has(flagRepair) && !p.received.add(h.original)
	if !h.flags.has(flagRepair) {
		h.original = number
	}
	if h.flags.has(flagFrames) && !m.queueFrames(p, &h, frames, mayBeDuplicate) {
		return CauseMalformed
	}
	return ""
}

// queueFrames returns false if data is malformed. It takes only the control fragments if mayBeDuplicate is set: the
// original's number may merely be forgotten, and a missing fragment would block all later ones.
func (m *Mesh) queueFrames(p *peer, h *header, data []byte, mayBeDuplicate bool) bool {
	baseTime := expandBaseTime(h.baseTime, m.now, m.nextRefresh)
	for len(data) > 0 && data[0] != 0 {
		var f fragment
		lifetime, payload, rest, isValid := f.parse(data)
		if !isValid {
			return false
		}
		data = rest
		if mayBeDuplicate && (f.class != wire.ClassControl || p.hasControlFragment(f.sequence)) {
			continue
		}
		b := m.pool.allocate(payload)
		b.fragment, b.deadline, b.queueTime, b.from = f, baseTime.Add(min(lifetime, timing.MaxFrameLifetime)), m.now, p.router.ID
		input := &m.inbound.classQueues[f.class]
		previousLength := input.length
		if !p.addFragment(&m.pool, &m.inbound, b, h.original) {
			return false
		}
		if input.length > previousLength {
			m.startJob(p, input.tail)
		}
	}
	return true
}

// deliverFrames serves rounds of the input queues for up to timing.DeliverySlice. It returns when
// the next frame is due.
func (m *Mesh) deliverFrames(core node.Core) clock.Time {
	sliceEnd := m.now.Add(timing.DeliverySlice)
	m.delay.addStep(m.now, m.inbound.getOldestWait(m.now))
	for {
		if next := m.inbound.getDeliveryTime(); next > m.now || m.now >= sliceEnd {
			return next
		}
		for class := range wire.ClassCount {
			for range classLimits[class].quota {
				if m.inbound.classQueues[class].getDeliveryTime() > m.now {
					break
				}
				b, payload := m.inbound.popFrame(&m.pool, class)
				m.deliverFrame(core, b, payload)
			}
		}
		m.readClock()
	}
}

// deliverFrame hands a frame to core, and erases its first buffer b, its payload and its task.
func (m *Mesh) deliverFrame(core node.Core, b *buffer, payload []byte) {
	var task node.Task
	if b.job != nil {
		task = b.job.TakeTask()
	}
	switch p := m.peersByID[b.from]; {
	case hasExpired(b.deadline, m.now):
		m.config.Metrics.CountDrop("link_expired")
	case p == nil:
		m.config.Metrics.CountDrop("link_neighbor_removed")
	default:
		m.counts.Received[b.class]++
		m.confirmationTime = min(b.queueTime, m.getLinkConfirmationTime(p))
		frame := node.Frame{From: p.router, Class: b.class, Deadline: b.deadline, Payload: payload, Task: task}
		if !m.handleSiblingFrame(p, &frame) && !m.handleQuarantineNotice(p, &frame) && !m.handleStopNotice(p, &frame) {
			core.HandleFrame(m.now, frame)
		}
		m.confirmationTime = clock.Never
	}
	if task != nil {
		task.Erase()
	}
	if !b.isLast {
		clear(payload)
	}
	m.pool.release(b)
}
