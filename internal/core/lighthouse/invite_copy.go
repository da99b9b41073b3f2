package lighthouse

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// inviteCopyMarker is the first byte of an inviteCopy. It differs from every signaling.Kind and referralKind.
const inviteCopyMarker = 0x20

// The optional fields of an inviteCopy besides signaling.OptionStale and signaling.OptionLowPriority. Only optionSuspendedVersion and
// optionStartWallTime have a value.
const (
	optionCancelled = signaling.OptionStale + 1 + iota
	optionReleased
	optionSuspendedVersion
	optionUnconfirmed
	// optionTagAttemptID is in every copy from a member that knows deriveAttemptID.
	optionTagAttemptID
	optionStartWallTime
	optionPushPending
	_ // signaling.OptionLowPriority
	optionFinalPush
	optionFinalPushAfterWake
)

const (
	// unconfirmedAgeOffset is added to the encoded age of an unconfirmed copy, so that no phone accepts it from an older member.
	unconfirmedAgeOffset = time.Hour
	// neverConfirmed is the confirmationTime of such a copy. It precedes every link.
	neverConfirmed = clock.Time(math.MinInt64)
)

// inviteCopy passes a held fragment to the other members, so that whichever leads at the wake has it, or to the
// slot's next group. It travels as an invite, whose deadline the link translates.
type inviteCopy struct {
	// header has no times.
	header     recentDelivery
	body       []byte
	isReleased bool
	// isUnconfirmed is set if the sender's clock may have stopped, so that the age is only a lower bound.
	isUnconfirmed bool
	// isPushPending is set in a stale copy if the sender still requests the first push. Every other copy implies that.
	isPushPending bool
	// needsFinalPush is set in a stale copy if the first push is complete and the invite is undecided. hasWoken is set in
	// addition if the sender's heldInvite has a wakeTime.
	needsFinalPush, hasWoken bool
	// suspendedVersion and startWallTime are those of the sender's heldInvite.
	suspendedVersion uint64
	startWallTime    uint32
}

func (i *inviteCopy) transcode(c *codec.Codec) {
	marker, delivery := uint8(inviteCopyMarker), &i.header.delivery
	codec.Uint8(c, &marker)
	c.Require(marker == inviteCopyMarker)
	c.Array(i.header.recipient[:])
	c.Array(i.header.attempt[:])
	codec.Uint64(c, &i.header.device)
	codec.Uint64(c, &delivery.Version)
	c.Milliseconds(&delivery.Age)
	c.Array(delivery.From[:])
	signaling.TranscodeBody(c, &i.body)
}

func (i *inviteCopy) parse(source []byte) bool {
	delivery := &i.header.delivery
	delivery.Kind, delivery.IsStale, delivery.IsCancelled = signaling.KindInvite, codec.HasOption(source, signaling.OptionStale), codec.HasOption(source, optionCancelled)
	i.isReleased, i.header.isLowPriority = codec.HasOption(source, optionReleased), codec.HasOption(source, signaling.OptionLowPriority)
	i.isUnconfirmed, i.startWallTime = codec.HasOption(source, optionUnconfirmed), codec.GetUint32Option(source, optionStartWallTime)
	i.isPushPending = codec.HasOption(source, optionPushPending)
	i.hasWoken = codec.HasOption(source, optionFinalPushAfterWake)
	i.needsFinalPush = i.hasWoken || codec.HasOption(source, optionFinalPush)
	if value, _ := codec.FindOption(source, optionSuspendedVersion); len(value) == 8 {
		i.suspendedVersion = binary.BigEndian.Uint64(value)
	}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { i.transcode(c) })
}

func (i *inviteCopy) append(destination []byte) []byte {
	destination = append(destination, optionTagAttemptID, 0)
	if i.header.delivery.IsStale {
		destination = append(destination, signaling.OptionStale, 0)
	}
	if i.header.delivery.IsCancelled {
		destination = append(destination, optionCancelled, 0)
	}
	if i.isReleased {
		destination = append(destination, optionReleased, 0)
	}
	if i.suspendedVersion != 0 {
		destination = binary.BigEndian.AppendUint64(append(destination, optionSuspendedVersion, 8), i.suspendedVersion)
	}
	destination = codec.AppendUint32Option(destination, optionStartWallTime, i.startWallTime)
	switch {
	case i.isPushPending:
		destination = append(destination, optionPushPending, 0)
	case i.hasWoken:
		destination = append(destination, optionFinalPushAfterWake, 0)
	case i.needsFinalPush:
		destination = append(destination, optionFinalPush, 0)
	}
	if i.isUnconfirmed {
		destination = append(destination, optionUnconfirmed, 0)
	}
	if i.header.isLowPriority {
		destination = append(destination, signaling.OptionLowPriority, 0)
	}
	return codec.Append(destination, func(c *codec.Codec) { i.transcode(c) })
}

func (l *Lighthouse) sendInviteCopies(message *inviteCopy) {
	encoded := message.append(l.buffers.output[:0])
	for _, member := range l.otherMembers {
		// A newer link would not show that the clock has stood still since the deadline was set.
		if peer := l.Network.GetPeer(member); peer.Connected && peer.StartTime <= message.header.confirmationTime {
			l.Network.Send(member, node.ClassInvite, message.header.deadline, encoded)
		}
	}
}

// handleInviteCopy reports whether frame is a well-formed inviteCopy. One that the wake has overtaken is due at once.
func (l *Lighthouse) handleInviteCopy(now clock.Time, frame *node.Frame) bool {
	var message inviteCopy
	if frame.Class != node.ClassInvite || !message.parse(frame.Payload) {
		return false
	}
	l.detectLegacyMember(frame)
	header := &message.header
	if frame.From.Group != l.view.Self.Group && !l.slotHistory.HasOwner(header.recipient.GetSlot(), frame.From.Group) {
		l.Metrics.CountDrop("foreign_referral")
		return true
	}
	header.sendTime, header.deadline, header.confirmationTime = now, frame.Deadline, l.Network.GetConfirmationTime()
	if message.isUnconfirmed {
		header.delivery.Age, header.confirmationTime = max(header.delivery.Age-unconfirmedAgeOffset, 0), neverConfirmed
	}
	header.linkStartTime = l.getInputLinkStartTime()
	l.addRecentStopToAge(now, header)
	h, received := l.heldInvites, *header
	switch own := h.byAttempt.Get(header.attempt); {
	case own == nil || !header.delivery.IsStale:
	case own.header.delivery.IsStale && !l.isAgeConfirmable(now, own) && header.confirmationTime > own.header.confirmationTime:
		own.header = *header
	case message.isUnconfirmed || l.confirmAge(now, own) >= l.Network.GetPeer(frame.From.ID).StartTime:
		*header = own.header
	}
	isNew := h.addFragment(now, header, message.body)
	if received.delivery.IsCancelled {
		h.cancel(header.attempt)
	}
	invite := h.byAttempt.Get(header.attempt)
	if invite != nil && message.isReleased {
		h.markReleased(invite)
	}
	binding, _ := l.replica.Lookup(&header.recipient)
	if !message.isUnconfirmed {
		h.recordSuspension(&received, &binding)
	}
	if invite != nil {
		invite.hasRemotePush = invite.hasRemotePush || message.isPushPending || !received.delivery.IsStale
		invite.suspendedVersion = max(invite.suspendedVersion, message.suspendedVersion)
		invite.startWallTime = cmp.Or(invite.startWallTime, message.startWallTime)
		if message.needsFinalPush && invite.pushedVersion == 0 {
			l.scheduleFinalPush(now, header.attempt, message.hasWoken, 0)
		}
	}
	if isNew && frame.From.Group != l.view.Self.Group {
		// The members of the slot's previous group may all have selected this one.
		handedOver := message
		handedOver.header = received
		l.sendInviteCopies(&handedOver)
	}
	if (isNew || header.delivery.IsStale) && binding.Version > header.delivery.Version {
		h.markDue(invite)
	}
	return true
}
