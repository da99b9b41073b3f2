package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// isPending reports whether the invite with id may still ring or be reported as missed. A stale one that is not in the table
// has been shown before, or never will be.
func (t *callTable) isPending(id CallID) bool {
	if t.findMissedCall(id) != nil && t.memory.isUnreported(id) {
		return true
	}
	if verdict, isKnown := t.memory.findVerdict(id); isKnown && verdict == verdictSilent {
		return false // The fragments of an ignored invite stay in the table.
	}
	return slices.ContainsFunc(t.partialInvites, func(partial *partialInvite) bool { return partial.id == id })
}

// dismissInvite lets the lighthouses erase the invite with id, if they hold it. Its caller learns nothing. If the message is
// lost, the next release causes another.
func (t *callTable) dismissInvite(now clock.Time, id CallID) {
	if g := &t.phone.registration; g.pushState != nil && g.binding.attachments != 0 && t.claimRejection(now) {
		via := path{attachmentIndex: t.phone.visit.selectAttachment(int(t.phone.visit.preferredIndex), g.binding.attachments)}
		g.sendSubmission(now, via, &signaling.Submission{Kind: signaling.KindDismissal, Call: signaling.CallPrefix(id[:])})
	}
}

// dismissIgnoredInvite dismisses an invite that the latest commit may have released with its own deadline. The stale
// repetition would come too late for a phone that closes, and a second push would follow.
func (t *callTable) dismissIgnoredInvite(now clock.Time, delivery *signaling.Delivery, id CallID) {
	if h := t.phone.registration.pushState; h != nil && !delivery.IsStale && now.Sub(h.commitTime) <= min(delivery.Age, timing.ReleaseRepeatDelay) {
		t.dismissInvite(now, id)
	}
}

// dismissRepeatedInvite dismisses a decided invite whose repetition gets no response. A suspension within
// timing.RedeliveryWindow of its delivery has made the lighthouses hold it again.
func (t *callTable) dismissRepeatedInvite(now clock.Time, delivery *signaling.Delivery, b *body) {
	verdict, isKnown := t.memory.findVerdict(b.id)
	isDecided := isKnown && (verdict == recordRinging || verdict == verdictSilent || verdict == verdictMissed)
	if !isDecided || b.fragment.index != 0 || !t.mayBeMissed(now, delivery) {
		return
	}
	if c := t.findCall(b.id); c == nil || c.isSuppressed || c.state > stateClosing {
		t.dismissIgnoredInvite(now, delivery, b.id)
	}
}
