package enrollment

import (
	"crypto/ed25519"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
)

const (
	// requestSize makes a signed Request as long as a signaling.Registration.
	requestSize    = 57 + identity.CertificateSize
	invitationSize = len(identity.ID{}) + homeSize + len(Ticket{}.ID) + tagSize + len(SealedSecret{})
)

// Request asks for a certificate.
type Request struct {
	IsRenewal bool
	// Certificate is the current one of a renewal.
	Certificate identity.Certificate

	// NewMember, Ticket and Secret redeem an invitation. The home of NewMember is the user's choice.
	NewMember identity.Address
	Ticket    Ticket
	Secret    SealedSecret
}

func (r *Request) transcode(c *codec.Codec) {
	c.Bool(&r.IsRenewal)
	if r.IsRenewal {
		c.Array(r.Certificate[:])
		c.Padding(requestSize - 1 - identity.CertificateSize)
		return
	}
	c.Array(r.NewMember.ID[:])
	codec.Uint16(c, &r.NewMember.Home)
	c.Array(r.Ticket.ID[:])
	c.Array(r.Ticket.Tag[:])
	c.Array(r.Secret[:])
	c.Padding(requestSize - 1 - invitationSize)
}

// GetID returns the identity to certify.
func (r *Request) GetID() identity.ID {
	if r.IsRenewal {
		return r.Certificate.GetID()
	}
	return r.NewMember.ID
}

// Append appends the encoding to destination.
func (r *Request) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

// Parse overwrites r and reports whether source is well formed.
func (r *Request) Parse(source []byte) bool {
	*r = Request{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}

// AppendSigned is Append with a proof that the holder of the phone-lighthouse key holds the identity's too.
func (r *Request) AppendSigned(destination []byte, privateKey *identity.PrivateKey, key *crypt.LayerKey) []byte {
	return append(r.Append(destination), ed25519.Sign(privateKey[:], deriveChallenge(key))...)
}

// ParseSigned is Parse for the result of AppendSigned, and also verifies the proof.
func (r *Request) ParseSigned(source []byte, key *crypt.LayerKey) bool {
	source = codec.SkipOptions(source)
	if len(source) != requestSize+ed25519.SignatureSize || !r.Parse(source[:requestSize]) {
		return false
	}
	id := r.GetID()
	return ed25519.Verify(id[:], deriveChallenge(key), source[requestSize:])
}

func deriveChallenge(key *crypt.LayerKey) []byte {
	challenge := key.Derive("enrollment challenge", nil)
	return append([]byte("mist/2 enrollment"), challenge[:]...)
}

// Reply answers a Request.
type Reply struct {
	IsGranted bool
	// Certificate is zero unless IsGranted.
	Certificate identity.Certificate
}

func (r *Reply) transcode(c *codec.Codec) {
	c.Bool(&r.IsGranted)
	c.Array(r.Certificate[:])
	c.Require(r.IsGranted || r.Certificate == identity.Certificate{})
}

// Append appends the encoding to destination.
func (r *Reply) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c) })
}

// Parse overwrites r and reports whether source is well formed.
func (r *Reply) Parse(source []byte) bool {
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c) })
}
