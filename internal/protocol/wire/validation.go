package wire

import (
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
)

// A validation proves that the current binding of a member names the delivery ID of an attachment. Portals and relays require it when their
// tables are half full, because a member can obtain any number of other grants. See journal/validation.md.

const validationPlaintextSize = 4 + 1

// SealedValidation holds the tag and the serial number of a request for a redirect. It passes from a phone through its lighthouse, which
// must not read the tag, to its spine. Its zero value is no request.
type SealedValidation [validationPlaintextSize + crypt.LayerOverhead]byte

func transcodeValidation(c *codec.Codec, tag *uint32, serial *uint8) {
	codec.Uint32(c, tag)
	codec.Uint8(c, serial)
}

func deriveValidationKey(spineKey *crypt.LayerKey) *crypt.LayerKey {
	return new(spineKey.Derive("validation key", nil))
}

// SealValidation returns the request for NewRedirectGrant(tag, serial), under the phone-spine key of a binding.
func SealValidation(spineKey *crypt.LayerKey, tag uint32, serial uint8) SealedValidation {
	plaintext := codec.Append(nil, func(c *codec.Codec) { transcodeValidation(c, &tag, &serial) })
	return SealedValidation(deriveValidationKey(spineKey).Seal(nil, crypt.Uplink, plaintext))
}

// Open returns the arguments of SealValidation.
func (v *SealedValidation) Open(spineKey *crypt.LayerKey) (tag uint32, serial uint8, isAuthentic bool) {
	var buffer [validationPlaintextSize]byte
	plaintext, isAuthentic := deriveValidationKey(spineKey).Open(buffer[:0], crypt.Uplink, v[:])
	isAuthentic = isAuthentic && codec.Parse(plaintext, func(c *codec.Codec) { transcodeValidation(c, &tag, &serial) })
	return tag, serial, isAuthentic
}
