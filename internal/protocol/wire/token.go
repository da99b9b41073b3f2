package wire

import (
	"encoding/binary"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// TokenSize is the length of a Token.
const TokenSize = 16

// UnknownBoot is the boot ID of a token that a phone has derived before the portal's response. No portal has it.
const UnknownBoot = 0

// Token names one attachment to the relays of its region. A portal gives it to the phone inside the
// Noise handshake. Its delivery ID is unguessable and never appears on the phone's access link. The
// zero Token names no attachment.
type Token [TokenSize]byte

// NewToken returns the token of an attachment.
func NewToken(portal topology.RouterID, boot uint32, delivery uint64) Token {
	var token Token
	binary.BigEndian.PutUint32(token[0:], uint32(portal))
	binary.BigEndian.PutUint32(token[4:], boot)
	binary.BigEndian.PutUint64(token[8:], delivery)
	return token
}

// GetPortal returns the portal that holds the attachment.
func (t *Token) GetPortal() topology.RouterID {
	return topology.RouterID(binary.BigEndian.Uint32(t[0:]))
}

// GetBoot returns the portal's boot ID at the time of the handshake.
func (t *Token) GetBoot() uint32 { return binary.BigEndian.Uint32(t[4:]) }

// MatchesBoot reports whether the token may belong to the portal's process with boot.
func (t *Token) MatchesBoot(boot uint32) bool {
	return t.GetBoot() == boot || t.GetBoot() == UnknownBoot
}

// GetDelivery returns the attachment's delivery ID.
func (t *Token) GetDelivery() uint64 { return binary.BigEndian.Uint64(t[8:]) }
