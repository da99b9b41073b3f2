package lighthouse

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

type noticeKind uint8

const (
	// noticeSuspended reports that a phone has left the route of a version.
	noticeSuspended noticeKind = iota + 1
	// noticePushed reports that an attempt needs no further push.
	noticePushed
	// noticeCancelled reports that the caller has abandoned an attempt.
	noticeCancelled
	// noticeTokenGone reports that a push service no longer knows a token's subscription.
	noticeTokenGone
)

// notice is a hint about a sleeping phone that one member passes to its whole group. No promise depends on it.
type notice struct {
	kind    noticeKind
	phone   identity.ID    // noticeSuspended, noticeTokenGone
	version uint64         // noticeSuspended
	tokenID push.TokenID   // noticeTokenGone
	attempt push.AttemptID // noticePushed, noticeCancelled
	// hasVerdict is set if the callee has ended the wait, and not the caller, or if the suspended or waking phone sends verdicts.
	// An older member ignores it.
	hasVerdict bool // noticeCancelled, noticeSuspended, noticePushed
	// defersVerdict is set if the callee has woken, and waits for the caller. An older member ignores it.
	defersVerdict bool // noticePushed
	// decidedCalls is signaling.Submission.DecidedCalls. An older member ignores it.
	decidedCalls [signaling.DecidedCallsSize]byte // noticeSuspended
	// query comes with a zero attempt, so the notice has no effect at an older member.
	query pushQuery // noticeCancelled
	// displacement comes with a zero attempt too.
	displacement displacementCopy // noticeCancelled
}

// The optional fields, without a value, that encode notice.hasVerdict and notice.defersVerdict.
const (
	optionVerdict         = codec.OptionBit | 0x20
	optionDeferredVerdict = codec.OptionBit | 0x28
)

// optionDecidedCalls is the optional field that holds notice.decidedCalls.
const optionDecidedCalls = codec.OptionBit | 0x29

// optionPushQuery is the optional field that holds notice.query.
const optionPushQuery = codec.OptionBit | 0x2F

// optionDisplacement is the optional field that holds notice.displacement.
const optionDisplacement = codec.OptionBit | 0x3D

func (n *notice) isDecided(prefix signaling.CallPrefix) bool {
	for decided := range slices.Chunk(n.decidedCalls[:], signaling.CallPrefixSize) {
		if slices.Equal(decided, prefix[:]) {
			return true
		}
	}
	return false
}

func (n *notice) transcode(c *codec.Codec) {
	codec.Uint8(c, &n.kind)
	switch n.kind {
	case noticeSuspended:
		c.Array(n.phone[:])
		codec.Uint64(c, &n.version)
	case noticeTokenGone:
		c.Array(n.phone[:])
		codec.Uint32(c, &n.tokenID)
	case noticePushed, noticeCancelled:
		c.Array(n.attempt[:])
	default:
		c.Require(false)
	}
}

func (n *notice) parse(source []byte) bool {
	n.hasVerdict, n.defersVerdict = codec.HasOption(source, optionVerdict), codec.HasOption(source, optionDeferredVerdict)
	value, _ := codec.FindOption(source, optionDecidedCalls)
	n.decidedCalls = [signaling.DecidedCallsSize]byte{}
	copy(n.decidedCalls[:], value)
	n.query = pushQuery{}
	if query, _ := codec.FindOption(source, optionPushQuery); len(query) > 0 && !codec.Parse(query, func(c *codec.Codec) { n.query.transcode(c) }) {
		return false
	}
	n.displacement = displacementCopy{}
	if value, _ = codec.FindOption(source, optionDisplacement); len(value) > 0 && !codec.Parse(value, func(c *codec.Codec) { n.displacement.transcode(c) }) {
		return false
	}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { n.transcode(c) })
}

// broadcastNotice applies message at every member, this one included.
func (l *Lighthouse) broadcastNotice(now clock.Time, message *notice) {
	encoded := l.buffers.output[:0]
	if message.hasVerdict {
		encoded = append(encoded, optionVerdict, 0)
	}
	if message.defersVerdict {
		encoded = append(encoded, optionDeferredVerdict, 0)
	}
	if message.decidedCalls != [signaling.DecidedCallsSize]byte{} {
		encoded = codec.AppendOption(encoded, optionDecidedCalls, message.decidedCalls[:])
	}
	if message.query != (pushQuery{}) {
		encoded = codec.Append(append(encoded, optionPushQuery, byte(2*len(push.AttemptID{}))), func(c *codec.Codec) { message.query.transcode(c) })
	}
	if message.displacement.lifetime != 0 {
		value := codec.Append(l.buffers.plaintext[:0], func(c *codec.Codec) { message.displacement.transcode(c) })
		encoded = codec.AppendOption(encoded, optionDisplacement, value)
	}
	encoded = codec.Append(encoded, func(c *codec.Codec) { message.transcode(c) })
	l.replica.Broadcast(now, encoded)
	l.applyNotice(now, message)
}

func (l *Lighthouse) handleNotice(now clock.Time, source []byte) bool {
	var message notice
	if !message.parse(source) {
		return false
	}
	if message.query != (pushQuery{}) {
		l.handlePushQuery(now, &message.query)
	}
	if message.displacement.lifetime != 0 {
		l.addDisplacement(now, message.displacement.Displacement, message.displacement.lifetime)
	}
	l.applyNotice(now, &message)
	return true
}

func (l *Lighthouse) applyNotice(now clock.Time, message *notice) {
	switch message.kind {
	case noticeSuspended:
		l.applySuspension(now, message)
	case noticePushed:
		if !message.hasVerdict || l.pushes.findPending(message.attempt) < 0 { // A phone that registers may still need the push.
			l.pushes.complete(now, message.attempt)
		}
		l.scheduleFinalPush(now, message.attempt, message.hasVerdict, timing.FinalPushLeadTime)
		if message.defersVerdict {
			l.setVerdictDeadline(now, message.attempt)
		}
	case noticeCancelled:
		if invite := l.heldInvites.byAttempt.Get(message.attempt); invite != nil && message.hasVerdict {
			l.pushes.markDecided(now, message.attempt)
			l.heldInvites.remove(invite)
		}
		l.heldInvites.cancel(message.attempt)
	case noticeTokenGone:
		l.replica.MarkTokenGone(&message.phone, message.tokenID)
	}
}
