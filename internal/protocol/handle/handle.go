// Package handle seals routes and credentials under a group's key, so that routers need no
// per-phone table. The level that seals a kind of handle defines its contents.
package handle

import "github.com/vanterra/mist/internal/protocol/crypt"

// Kind is the purpose of a handle. A handle opens only as the kind that it was sealed as.
type Kind uint8

// The kinds of handle.
const (
	KindRelay Kind = iota + 1
	KindSpine
	KindUplink
	KindSender
	KindResume
	KindReply
	KindPeer
)

const (
	headerSize = 2 // Key generation and the low byte of the epoch.
	// Overhead is the number of bytes that sealing adds to the contents.
	Overhead = headerSize + crypt.SIVOverhead
	// SaltSize is the length of the random part of a Reply. Sealing is deterministic, and the contents of
	// every other kind already differ wherever two handles must be unlinkable.
	SaltSize = 4
	// replySpareSize random bytes follow a sealed Reply. WrapReply needs them for a group and a second header.
	replySpareSize = 2 + headerSize
	// SealedReplySize is the length of the part of a Reply that Seal writes and Open reads.
	SealedReplySize = Overhead + LocatorSize + 8 + 2 + SaltSize
	// PrefixSize is the length of the prefix by which a handle names an identity that has a binding.
	PrefixSize = 16
	// LocatorSize is the length of that prefix and the identity's slot.
	LocatorSize = PrefixSize + 2
)

// The length of each kind of handle.
const (
	RelaySize  = Overhead + 2*16
	SpineSize  = Overhead + 2 + RelaySize + crypt.LayerKeySize
	UplinkSize = Overhead + 2 + crypt.LayerKeySize
	SenderSize = Overhead + LocatorSize + 8 + crypt.LayerKeySize
	// AbbreviatedSenderSize is the length of the start of a Sender, up to its locator. The binding has the rest.
	AbbreviatedSenderSize = Overhead + LocatorSize
	ResumeSize            = Overhead + 32 + 8 + crypt.LayerKeySize
	ReplySize             = SealedReplySize + replySpareSize
	PeerSize              = Overhead + 2 + ReplySize
)

type (
	// Relay holds a phone's two portal tokens. A relay group seals it.
	Relay [RelaySize]byte
	// Spine holds a region, a Relay handle and the phone-spine key. A spine group seals it.
	Spine [SpineSize]byte
	// Uplink holds a lighthouse group and the phone-spine key. A spine group seals it for the phone.
	Uplink [UplinkSize]byte
	// Sender holds an identity, a tenure and the phone-lighthouse key. A lighthouse group seals it
	// for the phone.
	Sender [SenderSize]byte
	// Resume holds an identity, its certificate's expiry and a secret. A lighthouse group seals it,
	// so that the phone's next registration needs no public-key operation there.
	Resume [ResumeSize]byte
	// Reply holds an identity, a tenure, the minute of its issue and a salt. The sender's lighthouse group seals
	// it for the recipient's group. A transit group wraps it.
	Reply [ReplySize]byte
	// Peer holds a lighthouse group and a Reply handle. The recipient's lighthouse group seals it, so
	// that the recipient does not learn the sender's group.
	Peer [PeerSize]byte
)
