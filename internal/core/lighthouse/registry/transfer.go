package registry

import (
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// transferWindow bounds the chunks that are sent and have no receipt. No chunk is added once they have
	// transferWindowSize bytes, which leaves most of a link's control queue to other messages.
	transferWindow     = 16
	transferWindowSize = 2 << 20
	// maxBackoffExponent bounds the doubling of a transfer's retransmission timeout.
	maxBackoffExponent = 3
)

// transfer is the sender's side of a sequence of chunks, for a snapshot or a move. It sends one chunk at a
// time, with a timeout that doubles, until a receipt arrives, and returns to that after every timeout.
//
// Heartbeats wait behind the chunks on the same link, so the window grows only while receipts show a queueing
// delay below timing.TransferQueueDelay, and halves otherwise.
type transfer struct {
	id uint64
	// isReceived is indexed by chunk. Every chunk before firstMissing is received.
	isReceived              []bool
	firstMissing, nextChunk int
	// sizes holds the size of each chunk from firstMissing to nextChunk, at its index modulo transferWindow.
	sizes [transferWindow]int
	// sendTimes is indexed like sizes, and holds the first transmission of each chunk before firstUnsent.
	sendTimes   [transferWindow]clock.Time
	firstUnsent int
	// window is the number of chunks that may lack a receipt.
	window int
	// latency is the time from the latest received chunk to its receipt.
	latency, minLatency time.Duration

	retryInterval time.Duration
	retryTime     clock.Time
	// probeCount is the number of single chunks sent since the latest receipt.
	probeCount int
}

func newTransfer(random *crypt.Random, chunkCount int, retryInterval time.Duration) transfer {
	t := transfer{id: drawNonzero(random), isReceived: make([]bool, chunkCount), retryInterval: retryInterval}
	t.resetPath()
	return t
}

// resetPath forgets what the transfer has measured, and makes the first missing chunk due.
func (t *transfer) resetPath() {
	t.window, t.minLatency, t.probeCount, t.retryTime = 1, timing.FrameLifetime, 0, distantPast
}

func (t *transfer) isComplete() bool { return t.firstMissing == len(t.isReceived) }

// sendDueChunks returns when it must run again. sendChunk returns the size of the chunk.
func (t *transfer) sendDueChunks(now clock.Time, sendChunk func(chunkHeader) int) clock.Time {
	if now >= t.retryTime {
		t.nextChunk, t.retryTime = t.firstMissing, now.Add(t.retryInterval<<min(t.probeCount, maxBackoffExponent))
		t.probeCount++
	}
	window := t.window
	if t.probeCount > 0 {
		window = 1
	}
	for index, size := t.firstMissing, 0; index < min(t.firstMissing+window, len(t.isReceived)) && size < transferWindowSize; index++ {
		if t.isReceived[index] {
			continue
		}
		if index >= t.nextChunk {
			t.sizes[index%transferWindow], t.nextChunk = sendChunk(chunkHeader{t.id, uint32(index)}), index+1
		}
		if index >= t.firstUnsent {
			t.sendTimes[index%transferWindow], t.firstUnsent = now, index+1
		}
		size += t.sizes[index%transferWindow]
	}
	return t.retryTime
}

func (t *transfer) handleReceipt(now clock.Time, header chunkHeader) {
	if header.TransferID != t.id || uint64(header.ChunkIndex) >= uint64(t.firstUnsent) || t.isReceived[header.ChunkIndex] {
		return
	}
	t.adjustWindow(now.Sub(t.sendTimes[header.ChunkIndex%transferWindow]))
	t.isReceived[header.ChunkIndex] = true
	for !t.isComplete() && t.isReceived[t.firstMissing] {
		t.firstMissing++
		t.probeCount, t.retryTime = 0, now.Add(t.retryInterval+min(t.latency, timing.TransferRetryInterval))
	}
}

func (t *transfer) adjustWindow(latency time.Duration) {
	t.latency, t.minLatency = latency, min(t.minLatency, latency)
	if latency < t.minLatency+timing.TransferQueueDelay {
		t.window = min(t.window+1, transferWindow)
	} else {
		t.window = max(t.window/2, 1)
	}
}

// inboxRanges divides the inboxes of a transfer into chunks while they are sent, because their sizes may change until then.
type inboxRanges struct {
	// firstChunk is the index of the chunk of ranges[0].
	firstChunk int
	ranges     []inbox.Range
}

// addRange adds a chunk for keys to t.
func (r *inboxRanges) addRange(t *transfer, keys inbox.Range) {
	r.ranges, t.isReceived = append(r.ranges, keys), append(t.isReceived, false)
}

// appendChunk returns the result of appendRange for the chunk at chunkIndex. The keys from that function's end on become a new chunk.
func (r *inboxRanges) appendChunk(t *transfer, chunkIndex int, appendRange func(inbox.Range) (result []byte, end inbox.Key)) []byte {
	keys := &r.ranges[chunkIndex-r.firstChunk]
	result, end := appendRange(*keys)
	if remainder := (inbox.Range{First: end, End: keys.End}); !remainder.IsEmpty() {
		keys.End = end
		r.addRange(t, remainder)
	}
	return result
}
