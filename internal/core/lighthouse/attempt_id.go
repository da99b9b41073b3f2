package lighthouse

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
)

// deriveAttemptID hashes the caller's random tag, which all messages of an attempt share, with the callee's device ID, which
// neither the caller nor a gateway knows. The box would not do: it changes with the callee's group and that group's key.
func deriveAttemptID(tag uint32, device uint64) push.AttemptID {
	var key [4]byte
	binary.BigEndian.PutUint32(key[:], tag)
	return hashAttemptKey(key[:], device)
}

// hashAttemptKey takes a key that is no longer than a signaling.Box.
func hashAttemptKey(key []byte, device uint64) push.AttemptID {
	var input [8 + len(signaling.Box{})]byte
	binary.BigEndian.PutUint64(input[:], device)
	digest := sha256.Sum256(input[:8+copy(input[8:], key)])
	return push.AttemptID(digest[:])
}

// selectAttemptID hashes the box while the group may have a member of release 569f4cb, as that member does. An invite that is
// held under two IDs causes two pushes, and a CANCEL marks only one of them.
// An attempt keeps the ID under which it is held when that condition changes.
func (l *Lighthouse) selectAttemptID(forward *signaling.Forward, device uint64) push.AttemptID {
	legacyID, tagID := hashAttemptKey(forward.Callee[:], device), deriveAttemptID(forward.Tag, device)
	if l.isAttemptKnown(legacyID) || l.hasLegacyMember() && !l.isAttemptKnown(tagID) {
		return legacyID
	}
	return tagID
}

func (l *Lighthouse) isAttemptKnown(attempt push.AttemptID) bool {
	return l.heldInvites.byAttempt.Get(attempt) != nil || l.pushes.isKnown(attempt)
}

func (l *Lighthouse) hasLegacyMember() bool {
	for member, startTime := range l.legacyLinks {
		if peer := l.Network.GetPeer(member); peer.Connected && peer.StartTime == startTime {
			return true
		}
	}
	return l.replica.MayHaveLegacyMember()
}

// detectLegacyMember takes the frame of an inviteCopy. The member's upgrade replaces its link, and so ends the effect.
func (l *Lighthouse) detectLegacyMember(frame *node.Frame) {
	if frame.From.Group == l.view.Self.Group && !codec.HasOption(frame.Payload, optionTagAttemptID) {
		l.legacyLinks[frame.From.ID] = l.Network.GetPeer(frame.From.ID).StartTime
	}
}
