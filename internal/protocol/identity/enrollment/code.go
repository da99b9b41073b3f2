package enrollment

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	secretSize, tagSize, checksumSize = 14, 4, 2

	codeLength = (secretSize + tagSize + checksumSize) * 8 / 5
	// offerLength is what the 2 bytes of an offered home add.
	offerLength     = 4
	groupLength     = 4
	redemptionLabel = "mist/2 invitation redemption"
)

// ErrMalformedCode reports a code that was not copied correctly.
var ErrMalformedCode = errors.New("invitation code has a typo")

// Secret redeems an invitation. Only the phone and the issuer see it.
type Secret [secretSize]byte

// GetID returns the name under which the issuer stores the invitation.
func (s *Secret) GetID() [16]byte { return s.deriveKey("invitation id") }

// GetRecordKey returns the key under which it does.
func (s *Secret) GetRecordKey() crypt.LayerKey { return s.deriveKey("invitation record") }

func (s *Secret) deriveKey(label string) crypt.LayerKey {
	var key crypt.LayerKey
	copy(key[:], s[:])
	return key.Derive(label, nil)
}

// SealedSecret is a Secret that only the issuer opens, and only for one identity and the home that it has chosen.
type SealedSecret [len(crypt.Encapsulation{}) + crypt.LayerOverhead + secretSize]byte

func getRedemptionLabel(address identity.Address) string {
	return redemptionLabel + string(binary.BigEndian.AppendUint16(address.ID[:], uint16(address.Home)))
}

// Seal encrypts the secret to the issuer's publicKey.
func (s *Secret) Seal(publicKey [32]byte, address identity.Address, random *crypt.Random) (SealedSecret, error) {
	sealed, err := crypt.SealMessage(publicKey, getRedemptionLabel(address), s[:], random)
	if err != nil {
		return SealedSecret{}, err
	}
	return SealedSecret(sealed), nil
}

// Open is the inverse of [Secret.Seal].
func (s *SealedSecret) Open(privateKey *crypt.PrivateKey, address identity.Address) (secret Secret, isAuthentic bool) {
	plaintext, isAuthentic := privateKey.OpenMessage(getRedemptionLabel(address), s[:])
	copy(secret[:], plaintext)
	return secret, isAuthentic
}

// Ticket shows a lighthouse that the issuer made a code, and cannot redeem it.
type Ticket struct {
	ID  [16]byte
	Tag [tagSize]byte
}

func computeTag(channelKey crypt.LayerKey, id [16]byte) [tagSize]byte {
	tag := channelKey.Derive("invitation tag", id[:])
	return [tagSize]byte(tag[:])
}

// Verify reports whether the ticket is of a code that NewCode made with channelKey.
func (t *Ticket) Verify(channelKey crypt.LayerKey) bool {
	expected := computeTag(channelKey, t.ID)
	return subtle.ConstantTimeCompare(expected[:], t.Tag[:]) == 1
}

// Code is an invitation code.
type Code struct {
	Secret Secret
	Tag    [tagSize]byte
	// OfferedHome tells the phone which regional home it may choose, if any. The issuer trusts only its own record of that.
	OfferedHome topology.Home
}

var codeEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// NewCode returns a random code.
func NewCode(channelKey crypt.LayerKey, random *crypt.Random) (code Code) {
	random.Fill(code.Secret[:])
	code.Tag = computeTag(channelKey, code.Secret.GetID())
	return code
}

// Format returns the code and a checksum in groups of base32.
func (c *Code) Format() string {
	body := slices.Concat(c.Secret[:], c.Tag[:])
	if c.OfferedHome.IsRegional() {
		body = binary.BigEndian.AppendUint16(body, uint16(c.OfferedHome))
	}
	digest := sha256.Sum256(append([]byte("mist/2 invitation code"), body...))
	var groups []string
	for group := range slices.Chunk(codeEncoding.AppendEncode(nil, append(body, digest[:checksumSize]...)), groupLength) {
		groups = append(groups, string(group))
	}
	return strings.Join(groups, "-")
}

// normalizeCode also replaces the digits that base32 lacks with the letters that they resemble.
func normalizeCode(text string) string {
	return strings.NewReplacer("0", "O", "1", "I", "8", "B").Replace(strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.White_Space, unicode.Cf, unicode.Dash) {
			return -1
		}
		return unicode.ToUpper(character)
	}, text))
}

// ParseCode is the inverse of [Code.Format]. It ignores letter case, whitespace, dashes and format characters.
func ParseCode(text string) (Code, error) {
	text = normalizeCode(text)
	if length := len([]rune(text)); length != codeLength && length != codeLength+offerLength {
		return Code{}, fmt.Errorf("%w: it has %d characters, expected %d or %d", ErrMalformedCode, length, codeLength, codeLength+offerLength)
	}
	decoded, err := codeEncoding.DecodeString(text)
	if err != nil {
		return Code{}, fmt.Errorf("%w: only A-Z and 2-7 may occur", ErrMalformedCode)
	}
	code := Code{Secret: Secret(decoded), Tag: [tagSize]byte(decoded[secretSize:])}
	if len(text) > codeLength {
		code.OfferedHome = topology.Home(binary.BigEndian.Uint16(decoded[secretSize+tagSize:]))
	}
	if normalizeCode(code.Format()) != text {
		return Code{}, fmt.Errorf("%w: its checksum does not match", ErrMalformedCode)
	}
	return code, nil
}
