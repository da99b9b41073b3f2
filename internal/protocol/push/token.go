package push

import (
	"encoding/binary"
	"io"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	tokenLabel = "mist/2 push token" //nolint:gosec // This is an HPKE info string.

	// MaxEndpointSize bounds Subscription.Endpoint. It is the limit of UnifiedPush.
	MaxEndpointSize = 1000
	// SealedTokenSize is the same for every subscription, because its length would name the push service.
	SealedTokenSize = TokenPartCount * TokenPartSize
	// TokenPartCount is the number of registrations that a token fills.
	TokenPartCount = 2
	// TokenPartSize is the share of each.
	TokenPartSize = (tokenOverhead + MaxEndpointSize + TokenPartCount - 1) / TokenPartCount
	// ShortTokenSize is the size of the tokens that storage format 2 holds. In a SealedToken, zeros follow them.
	ShortTokenSize = 512

	tokenOverhead = sealedOffset + crypt.LayerOverhead + len(Subscription{}.PublicKey) + len(Subscription{}.AuthSecret) + 2
	sealedOffset  = len(crypt.Encapsulation{})
)

// SealedToken is a Subscription that only a push gateway can read. No two seals of one can be linked.
type SealedToken [SealedTokenSize]byte

// TokenID is the start of a SealedToken, by which a phone recognizes its own. It is zero only without a token.
type TokenID uint32

// TokenStatus tells a phone which token its lighthouses hold.
type TokenStatus struct {
	ID TokenID
	// IsGone is set once the push service has reported that the subscription no longer exists.
	IsGone bool
}

// Transcode encodes or parses the status.
func (s *TokenStatus) Transcode(c *codec.Codec) {
	codec.Uint32(c, &s.ID)
	c.Bool(&s.IsGone)
}

// GetStatus returns the status of t, which may be nil.
func (t *SealedToken) GetStatus() TokenStatus {
	if t == nil {
		return TokenStatus{}
	}
	return TokenStatus{ID: TokenID(binary.BigEndian.Uint32(t[:]) | 1), IsGone: [sealedOffset]byte(t[sealedOffset:]) == [sealedOffset]byte{}}
}

// Erase removes the subscription from t, and keeps its TokenID.
func (t *SealedToken) Erase() { clear(t[4:]) }

// GetPart returns the bytes of the part at index, which is below TokenPartCount.
func (t *SealedToken) GetPart(index uint8) []byte {
	return t[int(index)*TokenPartSize:][:TokenPartSize]
}

// transcode pads the subscription for a token of tokenSize bytes.
func (s *Subscription) transcode(c *codec.Codec, tokenSize int) {
	endpoint, size := []byte(s.Endpoint), uint16(len(s.Endpoint))
	c.Array(s.PublicKey[:])
	c.Array(s.AuthSecret[:])
	codec.Uint16(c, &size)
	c.Slice(&endpoint, int(size))
	c.Padding(max(tokenSize-tokenOverhead-int(size), 0))
	s.Endpoint = string(endpoint)
}

// SealToken validates subscription, and seals it for the gateways of directory.
func SealToken(directory *topology.PushDirectory, subscription Subscription, random io.Reader) (*SealedToken, error) {
	if _, err := subscription.FindService(directory.Services); err != nil {
		return nil, err
	}
	encapsulation, key, err := crypt.Encapsulate(directory.PublicKey, tokenLabel, random)
	if err != nil {
		return nil, err
	}
	encoded := codec.Append(nil, func(c *codec.Codec) { subscription.transcode(c, SealedTokenSize) })
	return (*SealedToken)(key.SealStored(encapsulation[:], crypt.Uplink, encoded)), nil
}

// Open returns the subscription, which the caller must validate.
func (t *SealedToken) Open(privateKey *crypt.PrivateKey) (subscription Subscription, ok bool) {
	key, ok := t.DeriveKey(privateKey)
	if !ok {
		return subscription, false
	}
	return t.OpenWithKey(key)
}

// DeriveKey is the public-key operation of Open. Its result opens only t.
func (t *SealedToken) DeriveKey(privateKey *crypt.PrivateKey) (crypt.LayerKey, bool) {
	return privateKey.Decapsulate(crypt.Encapsulation(t[:]), tokenLabel)
}

// OpenWithKey is Open with the result of DeriveKey.
func (t *SealedToken) OpenWithKey(key crypt.LayerKey) (subscription Subscription, ok bool) {
	tokenSize := SealedTokenSize
	if [SealedTokenSize - ShortTokenSize]byte(t[ShortTokenSize:]) == [SealedTokenSize - ShortTokenSize]byte{} {
		tokenSize = ShortTokenSize
	}
	plaintext, ok := key.OpenStored(nil, crypt.Uplink, t[sealedOffset:tokenSize])
	isValid := codec.Parse(plaintext, func(c *codec.Codec) { subscription.transcode(c, tokenSize) })
	return subscription, ok && isValid
}
