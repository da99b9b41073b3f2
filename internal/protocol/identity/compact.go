package identity

import (
	"slices"

	"filippo.io/edwards25519/field"

	"github.com/vanterra/mist/internal/protocol/codec"
)

// An Ed25519 key is its X25519 form and one bit, the sign of x, which is the top bit of its last byte.
const (
	signOffset = homeOffset - 1
	signMask   = 0x80
	// optionalFieldsMarker replaces the name's length if the whole name field follows, with its optional fields.
	optionalFieldsMarker = 0x7f
)

// TranscodeCompact transcodes the certificate for a peer that has the member's X25519 key: the name's
// length with the key's sign bit, the home, the expiry, the unpadded name and the signature. A parser must start
// from the zero value, and call RestoreID afterward.
func (c *Certificate) TranscodeCompact(encoding *codec.Codec) {
	nameSize := c[nameOffset]
	if c.hasOptionalFields() {
		nameSize = optionalFieldsMarker
	}
	header := c[signOffset]&signMask | nameSize
	codec.Uint8(encoding, &header)
	c[signOffset], nameSize = c[signOffset]|header&signMask, header&^signMask
	encoding.Array(c[homeOffset:nameOffset])
	if nameSize == optionalFieldsMarker {
		encoding.Array(c[nameOffset:signatureOffset])
		encoding.Require(c.hasOptionalFields())
	} else {
		c[nameOffset] = nameSize
		encoding.Require(nameSize <= MaxDisplayNameSize)
		encoding.Array(c[nameOffset+1:][:min(nameSize, MaxDisplayNameSize)])
	}
	encoding.Array(c[signatureOffset:])
}

func (c *Certificate) hasOptionalFields() bool {
	afterName := c[nameOffset+1 : signatureOffset][min(c[nameOffset], MaxDisplayNameSize):]
	return slices.ContainsFunc(afterName, func(value byte) bool { return value != 0 })
}

// RestoreID completes a certificate that TranscodeCompact has parsed, with y = (u-1)/(u+1) (RFC 7748, 4.1).
// The certificate then verifies only if noiseKey is the member's.
func (c *Certificate) RestoreID(noiseKey [32]byte) {
	u, _ := new(field.Element).SetBytes(noiseKey[:]) // It fails only for another length.
	one, y, divisor := new(field.Element).One(), new(field.Element), new(field.Element)
	y.Multiply(y.Subtract(u, one), divisor.Invert(divisor.Add(u, one)))
	sign := c[signOffset] & signMask
	copy(c[idOffset:], y.Bytes())
	c[0], c[signOffset] = getCertificateVersion(c.GetHome()), c[signOffset]|sign
}
