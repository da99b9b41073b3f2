package phone

import (
	"math"
	"slices"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	frameSlotsPerWindow = 6
	frameSlotDuration   = timing.QuotaWindow / frameSlotsPerWindow
)

// frameCounter counts frames in a sliding window that covers every timing.QuotaWindow that a router may have open.
type frameCounter struct {
	// counts starts with the slot that ends at slotEndTime, followed by the earlier ones.
	counts      [frameSlotsPerWindow + 1]uint16
	slotEndTime clock.Time
}

func (f *frameCounter) advanceSlots(now clock.Time) {
	if now.Sub(f.slotEndTime) >= timing.QuotaWindow {
		*f = frameCounter{slotEndTime: now.Add(frameSlotDuration)}
	}
	for ; now >= f.slotEndTime; f.slotEndTime = f.slotEndTime.Add(frameSlotDuration) {
		copy(f.counts[1:], f.counts[:])
		f.counts[0] = 0
	}
}

func (f *frameCounter) addFrame(now clock.Time) {
	f.advanceSlots(now)
	f.counts[0] = min(f.counts[0], math.MaxUint16-1) + 1
}

func (f *frameCounter) countFrames(now clock.Time) (frameCount int) {
	f.advanceSlots(now)
	for _, count := range f.counts {
		frameCount += int(count)
	}
	return frameCount
}

// responseHistory describes the records that a phone has sent recently. An idle phone has none.
type responseHistory struct {
	// rejectionDrainTime is the state of claimRejection's leaky bucket.
	rejectionDrainTime clock.Time
	// sentRefusals is in order of sendTime, and claimRejection bounds its length. A burst can evict a refusal from callMemory, and a
	// late copy of the invite would then ring under a session that its caller does not accept.
	sentRefusals []sentRefusal
	inCallFrames frameCounter
}

type sentRefusal struct {
	id       CallID
	verdict  recordKind
	sendTime clock.Time
}

func (t *callTable) getResponseHistory() *responseHistory {
	if t.responses == nil {
		t.responses = new(responseHistory)
	}
	return t.responses
}

// noteSentRecord must be called for each record that the phone sends. With Config.MaxCalls 1, mustDelayRing needs no count.
func (t *callTable) noteSentRecord(now clock.Time, id CallID, kind recordKind) {
	if t.phone.config.MaxCalls > 1 {
		t.getResponseHistory().inCallFrames.addFrame(now)
	}
	if kind == recordBusy || kind == recordCrossed || kind == recordRefuse {
		t.expireResponseHistory(now)
		h := t.getResponseHistory()
		h.sentRefusals = append(h.sentRefusals, sentRefusal{id, kind, now})
	}
}

func (t *callTable) expireResponseHistory(now clock.Time) {
	h := t.responses
	if h == nil {
		return
	}
	for len(h.sentRefusals) > 0 && now.Sub(h.sentRefusals[0].sendTime) > timing.SentRefusalRetention {
		h.sentRefusals[0], h.sentRefusals = sentRefusal{}, h.sentRefusals[1:]
	}
	if len(h.sentRefusals) == 0 && now >= h.rejectionDrainTime && h.inCallFrames.countFrames(now) == 0 {
		t.responses = nil
	}
}

// findVerdict is callMemory.findVerdict that also knows the evicted refusals which a caller may have received.
func (t *callTable) findVerdict(id CallID) (verdict recordKind, isKnown bool) {
	if verdict, isKnown = t.memory.findVerdict(id); isKnown || t.responses == nil {
		return verdict, isKnown
	}
	for _, refusal := range t.responses.sentRefusals {
		if refusal.id == id {
			return refusal.verdict, true
		}
	}
	return verdictSilent, false
}

// mustDelayRing reports whether another call rings, and a response by via may exceed the phone's quota or its send queue. A caller
// that misses RINGING in a burst has its retransmission refused, and ends with OutcomeBusy while the call still rings.
func (t *callTable) mustDelayRing(now clock.Time, via path) bool {
	p := t.phone
	v := &p.visit
	sender := &v.attachments[v.selectAttachment(via.attachmentIndex, p.registration.binding.attachments)].sender
	isQuotaExhausted := t.responses != nil && t.responses.inCallFrames.countFrames(now) >= admission.SenderLimits[node.ClassInCall]
	return (isQuotaExhausted || sender.IsFull()) && slices.ContainsFunc(t.entries, func(c *call) bool { return c.state == stateRinging })
}

// retainDelayedInvite keeps an invite for which mustDelayRing holds, so that it is reported as missed unless a later transmission
// gets a verdict. It keeps at most Config.MaxCalls, because any further one would have got recordBusy without the delay.
func (t *callTable) retainDelayedInvite(now clock.Time, partial *partialInvite) {
	delayedCount := 0
	for _, other := range t.partialInvites {
		if other.isRingDelayed {
			delayedCount++
		}
	}
	if delayedCount < int(t.phone.config.MaxCalls) {
		partial.isRingDelayed = true
		t.insertPartialInvite(now, partial)
	}
}
