package signaling

import "github.com/vanterra/mist/internal/protocol/wire"

// Kind is the first byte of a Submission, Forward or Delivery, and of every other message between lighthouse cores.
type Kind uint8

// The kinds between a phone and its group. KindInvite, KindInviteRefresh, KindInCall and KindRefusal are also those of a Forward.
const (
	// KindInvite is a body addressed by identity: a fragment of an INVITE, or a CANCEL before RINGING.
	KindInvite Kind = 0x01
	// KindInCall is a body addressed by handle. A phone never accepts an INVITE in one.
	KindInCall Kind = 0x02
	// KindRefusal reports what became of a Submission, or that the phone is superseded.
	KindRefusal Kind = 0x03
	// KindRegistration answers a Registration.
	KindRegistration Kind = 0x04
	// KindSuspension tells a phone's own group that the phone leaves its route, and confirms that.
	KindSuspension Kind = 0x05
	// KindInviteRefresh replaces a transmission of an invite that the callee's leader already has. As a Delivery, it replaces
	// a copy of an invite that the callee has left unanswered.
	KindInviteRefresh Kind = 0x06
	// KindClaim asks the phone's own leader for the permission to ring.
	KindClaim Kind = 0x07
	// KindGrant answers KindClaim with the committed state of the record.
	KindGrant Kind = 0x08
	// KindInboxRequest acknowledges, releases or fetches the phone's own records.
	KindInboxRequest Kind = 0x09
	// KindInboxResponse answers KindInboxRequest, or reports a record without a request.
	KindInboxResponse Kind = 0x0a
	// KindRejection is a response to an invite that will not ring. The phone's own leader forwards it once the record is decided.
	KindRejection Kind = 0x0b
	// KindInviteRequest asks the phone's own leader for the invite that a KindInviteRefresh has named.
	KindInviteRequest Kind = 0x0c
)

// The kinds of referrals, which carry a message from the lighthouse that has opened it to the one that must handle it.
const (
	// KindReferRegistration holds a full registration, whose proof the owner of the slot verifies.
	KindReferRegistration Kind = 0x10
	// KindReferSubmission holds a Submission and the contents of its sender handle.
	KindReferSubmission Kind = 0x11
	// KindReferDelivery holds a Forward and the contents of its box or reply handle.
	KindReferDelivery Kind = 0x12
	// KindReferPeerHandle holds a Forward and the peer handle that names its recipient.
	KindReferPeerHandle Kind = 0x13
	// KindReferForward holds a Forward from the group that has opened that peer handle, or from a follower to its leader.
	KindReferForward Kind = 0x14
	// KindReferCopy holds a Forward and the contents of its box, for a member that may lead next.
	KindReferCopy Kind = 0x15
	// KindReferRecord holds a record that the previous owner of its slot has accepted, and has not committed.
	KindReferRecord Kind = 0x16
	// KindReferEnvelope holds the locator and the sealed Submission of an EnvelopeAbbreviatedCall, which only the sender's binding opens.
	KindReferEnvelope Kind = 0x17
)

// The kinds between the members of one group. The numbers from 0x70 are reserved for the routers' links.
const (
	// KindStandbyRequest holds a registration that the winner of the next election processes.
	KindStandbyRequest Kind = 0x20
	// KindSuspensionNotice reports that a phone has left the route of a version.
	KindSuspensionNotice Kind = 0x21
	// KindTokenGoneNotice reports that a push service no longer knows a token's subscription.
	KindTokenGoneNotice Kind = 0x22
	// KindDisplacementNotice passes the route of a displaced device to a member that has restarted.
	KindDisplacementNotice Kind = 0x23
	// KindRecordNotice passes the leader a record that another member has accepted, and that is not committed.
	KindRecordNotice Kind = 0x24
	// KindPushNotice reports that a push is pending, or has ended.
	KindPushNotice Kind = 0x25
)

// IsAddressedByIdentity reports whether a Submission or Forward of this kind names its recipient by a Box.
func (k Kind) IsAddressedByIdentity() bool { return k == KindInvite || k == KindInviteRefresh }

// GetClass returns the traffic class that carries a Submission, Forward or Delivery of this kind. Replies and claims are
// served with in-call messages, because they complete work that has been admitted.
func (k Kind) GetClass() wire.Class {
	if k.IsAddressedByIdentity() {
		return wire.ClassInvite
	}
	return wire.ClassInCall
}
