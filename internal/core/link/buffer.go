package link

import (
	"math"
	"math/bits"
	"slices"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// buffer holds one fragment, and everything that a link knows about it, from Send until its
// acknowledgment or from its arrival until its delivery. Nothing else in a Mesh describes a single frame.
type buffer struct {
	next *buffer
	// payload has the capacity node.MaxSignalingPayload.
	payload []byte
	// index locates the buffer in its pool.
	index int

	fragment
	// Both parts of a signaling frame hold all of it. The first one sends the bytes before splitOffset, and the
	// second one the others.
	splitOffset int
	deadline    clock.Time
	// queueTime is when the buffer was queued. Once it is in flight, it is when it was first sent.
	queueTime clock.Time
	from      topology.RouterID
	// job is nil unless the buffer is in an input queue, and the Worker has accepted its frame.
	job Job

	// isAdmitted is node.Route.IsAdmitted.
	isAdmitted bool
	// isRedirected marks a frame that is not queued for another member: it has been, or it is on a detour.
	isRedirected bool
	// isProbe marks a buffer in flight that holds no fragment, and isPadded one that is a size probe.
	isProbe, isPadded bool
	// repeatCount counts the repairs of the packet that this buffer starts.
	repeatCount uint8
	// A buffer in flight was first sent in packet original, and last in packet number at sendTime.
	original, number packetNumber
	sendTime         clock.Time
}

func (b *buffer) getPayload() []byte { return slices.Clip(b.payload) }

// getWirePayload returns the part of the payload that the buffer sends.
func (b *buffer) getWirePayload() []byte {
	if b.splitOffset > 0 && b.isFirst {
		return b.payload[:b.splitOffset]
	}
	return b.payload[b.splitOffset:]
}

// getWireSize returns the bytes that the buffer takes in a packet and in the congestion window.
func (b *buffer) getWireSize() int { return b.getHeaderSize() + len(b.getWirePayload()) }

// slabSize is the number of bits in slab.used.
const slabSize = 64

// slab keeps the payloads apart, so that a pass over a queue reads adjacent cache lines.
type slab struct {
	buffers  [slabSize]buffer
	used     uint64
	payloads [slabSize][node.MaxSignalingPayload]byte
}

// pool allocates the buffers of all links. It always takes the lowest free one, so that, unlike with a
// free list, its state does not depend on past use.
type pool struct {
	metrics *metrics.Set
	slabs   []*slab
	// No slab before firstFree has a free buffer.
	firstFree int
}

func (p *pool) allocate(payload []byte) *buffer {
	for p.firstFree < len(p.slabs) && p.slabs[p.firstFree].used == math.MaxUint64 {
		p.firstFree++
	}
	if p.firstFree == len(p.slabs) {
		p.slabs = append(p.slabs, new(slab))
	}
	s := p.slabs[p.firstFree]
	bit := bits.TrailingZeros64(^s.used)
	s.used |= 1 << bit
	b := &s.buffers[bit]
	b.index, b.payload = p.firstFree*slabSize+bit, append(s.payloads[bit][:0], payload...)
	return b
}

// release erases b.
func (p *pool) release(b *buffer) {
	p.firstFree = min(p.firstFree, b.index/slabSize)
	p.slabs[b.index/slabSize].used &^= 1 << (b.index % slabSize)
	clear(b.getPayload())
	*b = buffer{}
}

// drop releases b, and counts each frame once, however many fragments it has.
func (p *pool) drop(b *buffer, reason string) {
	p.convertToProbe(b, reason)
	p.release(b)
}

// convertToProbe drops the fragment of b, and leaves a buffer that only awaits an acknowledgment.
func (p *pool) convertToProbe(b *buffer, reason string) {
	if b.isLast {
		p.metrics.CountDrop(reason)
	}
	clear(b.getPayload())
	b.payload, b.splitOffset, b.deadline, b.isProbe = nil, 0, 0, true
}

// split makes b the first offset bytes of its signaling frame, and returns the second part. Only that part may be
// redirected, so that another member gets the frame once.
func (p *pool) split(b *buffer, offset int) *buffer {
	second := p.allocate(b.getPayload())
	second.fragment, second.splitOffset = fragment{class: b.class, isLast: true}, offset
	second.deadline, second.isRedirected, second.isAdmitted = b.deadline, b.isRedirected, b.isAdmitted
	b.isLast, b.splitOffset, b.isRedirected = false, offset, true
	return second
}

func (p *pool) releaseAll(q *queue) {
	for q.head != nil {
		p.release(q.pop())
	}
}

// shrink frees the unused slabs at the end, whose number would record the largest burst.
func (p *pool) shrink() {
	count := len(p.slabs)
	for count > 1 && p.slabs[count-1].used == 0 {
		count--
	}
	if count < len(p.slabs) {
		p.slabs = slices.Clone(slices.Delete(p.slabs, count, len(p.slabs)))
	}
}
