package link

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// scheduler holds the frames that wait for one link, and decides which of them share the next packet.
type scheduler struct {
	outbound classQueues
	// queuedBytes is the sum of the wire sizes in outbound.
	queuedBytes int
	// credits holds the bytes that each class may still send in this round.
	credits      [wire.ClassCount]int
	nextSequence uint32
	// flushTime is when the queued frames stop waiting for others to fill their packet.
	flushTime clock.Time
	// blockedSince, unless zero, is since when the congestion controller has left frames in the queues.
	blockedSince clock.Time
}

// pushBuffer queues b. If flushTime is after b.queueTime, b waits until then for more frames, or leaves with an earlier one.
func (s *scheduler) pushBuffer(b *buffer, flushTime clock.Time) {
	if s.queuedBytes == 0 || flushTime < s.flushTime {
		s.flushTime = flushTime
	}
	s.outbound[selectQueue(b.class, b.isAdmitted)].push(b)
	s.queuedBytes += b.getWireSize()
}

func (s *scheduler) popBuffer(class wire.Class) *buffer {
	b := s.outbound[class].pop()
	s.queuedBytes -= b.getWireSize()
	return b
}

// isCollecting reports whether the queued frames still wait for others. At most two packets do, so that the
// links of a router do not release all their output in the same instant, which a policer would drop.
func (s *scheduler) isCollecting(now clock.Time) bool {
	return now < s.flushTime && s.queuedBytes < 2*maxContentSize
}

// findNextFrame schedules the classes by deficit round robin, and drops the frames that have waited too long.
func (s *scheduler) findNextFrame(buffers *pool, now clock.Time) *buffer {
	for s.queuedBytes > 0 {
		for class := range wire.ClassCount {
			s.dropStaleFrames(buffers, now, class)
			if b := s.outbound[class].head; b != nil && s.credits[class] > 0 {
				return b
			}
		}
		for class := range s.credits {
			s.credits[class] = min(s.credits[class], 0) + classLimits[class].quota*quotaBytes
		}
	}
	s.flushTime, s.blockedSince, s.credits = 0, 0, [wire.ClassCount]int{}
	return nil
}

func (s *scheduler) dropStaleFrames(buffers *pool, now clock.Time, class wire.Class) {
	for b := s.outbound[class].head; b != nil; b = s.outbound[class].head {
		switch {
		case hasExpired(b.deadline, now):
			buffers.drop(s.popBuffer(class), "link_expired")
		case s.isSaturated(now) && now.Sub(b.queueTime) > classLimits[class].maxWait:
			buffers.drop(s.popBuffer(class), "link_saturated")
		default:
			return
		}
	}
}

// fillPacket moves frames to contents, which is empty or holds the second part of a frame. If maySplit is set,
// it may end with the first part of a frame that is longer than maxFrameSize. It then returns the second
// part, which must start the next packet.
func (s *scheduler) fillPacket(buffers *pool, now clock.Time, contents *queue, maxFrameSize int, maySplit bool) (secondPart *buffer) {
	freeBytes := maxContentSize
	if contents.head != nil {
		freeBytes -= contents.head.getWireSize()
	}
	for b := s.findNextFrame(buffers, now); b != nil; b = s.findNextFrame(buffers, now) {
		size := b.getWireSize()
		isSplit := maySplit && size > maxFrameSize && freeBytes > frameHeaderSize && size+frameHeaderSize <= freeBytes+maxContentSize
		isLone := contents.head == nil && size <= maxFrameSize
		if size > freeBytes && !isSplit && !isLone {
			break
		}
		queueClass := selectQueue(b.class, b.isAdmitted)
		contents.push(s.popBuffer(queueClass))
		s.credits[queueClass] -= size
		if isSplit {
			return buffers.split(b, freeBytes-frameHeaderSize)
		}
		freeBytes -= size
		if b.class == wire.ClassControl {
			b.sequence = s.nextSequence
			s.nextSequence++
		}
	}
	return nil
}

func (s *scheduler) markBlocked(now clock.Time) {
	if s.blockedSince == 0 {
		s.blockedSince = now
	}
}

func (s *scheduler) dropQueuedFrames(buffers *pool, reason string) {
	for class := range wire.ClassCount {
		for s.outbound[class].head != nil {
			buffers.drop(s.popBuffer(class), reason)
		}
	}
}

// getSendDelay returns how long the congestion controller has held back the oldest queued frame.
func (s *scheduler) getSendDelay(now clock.Time) time.Duration {
	if s.blockedSince == 0 {
		return 0
	}
	return min(now.Sub(s.blockedSince), s.outbound.getOldestWait(now))
}

// isSaturated reports whether the backlog has lasted too long to be a burst.
func (s *scheduler) isSaturated(now clock.Time) bool {
	return s.blockedSince != 0 && now.Sub(s.blockedSince) >= timing.LinkSaturationTime
}
