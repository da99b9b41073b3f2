package signaling

import (
	"crypto/ed25519"

	uncached "github.com/cloudflare/circl/sign/ed25519"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/turnrest"
)

// resumePaddingSize makes both kinds of Envelope equally long. After one group's key rotation, only its
// phones cannot resume.
const resumePaddingSize = 1 + len(crypt.Encapsulation{}) + identity.CertificateSize + ed25519.SignatureSize - handle.ResumeSize - len(Salt{})

// Registration is a phone's request to bind its identity to the route by which the request arrives.
type Registration struct {
	// ExpectedVersion is the version that the request replaces; zero if there is none.
	ExpectedVersion uint64
	// HeldVersion is the last version that the device knows it has written, and HeldTenure the tenure that
	// the incarnation holds or wakes in; zero if none. They count if the group has that version, or has lost it.
	HeldVersion, HeldTenure uint64
	// Device, Incarnation and RequestID are random and never zero. RequestID changes whenever the
	// attachments or keys do.
	Device      uint64
	Incarnation uint64
	RequestID   uint64
	Takeover    bool
	Logout      bool
	// RenewsTenure starts a new tenure although the incarnation stays.
	RenewsTenure bool
	// ClaimNonce, if not zero, claims the live pending attempts in the same commit, provided that the device holds the binding
	// and Takeover is not set.
	ClaimNonce ClaimNonce
	// TokenPart is empty, or one part of a new push.SealedToken. A request is sent once with each part.
	TokenPart      []byte
	TokenPartIndex uint8
	// Invite is empty, or an encoded Submission with IsProvisional. The leader forwards it while ExpectedVersion is current, and
	// afterward only its refresh. It replaces the padding of an EnvelopeResume.
	Invite []byte
	// IsUnpadded omits that padding. It is for a wake that the phones of every group could resume.
	IsUnpadded bool
	// IsKeyRequest asks any group of the member's home for the topology.DirectoryKey, and changes no binding.
	IsKeyRequest bool

	// Certificate and Signature are the proof, which only EnvelopeFull has.
	Certificate identity.Certificate
	Signature   [ed25519.SignatureSize]byte
}

func (r *Registration) transcode(c *codec.Codec, kind EnvelopeKind) {
	hasTokenPart, hasInvite := len(r.TokenPart) > 0, len(r.Invite) > 0
	c.Bits(&r.Takeover, &r.Logout, &r.RenewsTenure, &hasTokenPart, &hasInvite, &r.IsUnpadded, &r.IsKeyRequest)
	codec.Uint64(c, &r.ExpectedVersion)
	codec.Uint64(c, &r.HeldVersion)
	codec.Uint64(c, &r.HeldTenure)
	codec.Uint64(c, &r.Device)
	codec.Uint64(c, &r.Incarnation)
	codec.Uint64(c, &r.RequestID)
	codec.Uint64(c, &r.ClaimNonce)
	c.Require(r.HeldTenure <= r.HeldVersion && r.Device != 0 && r.Incarnation != 0 && r.RequestID != 0)
	switch {
	case hasInvite:
		c.Rest(&r.Invite)
		var invite Submission
		c.Require(kind == EnvelopeResume && !hasTokenPart && !r.Takeover && !r.Logout && invite.Parse(r.Invite) && invite.IsProvisional)
	case kind == EnvelopeFull:
		c.Array(r.Certificate[:])
		c.Array(r.Signature[:])
	case !r.IsUnpadded:
		c.Padding(resumePaddingSize)
	}
	if hasTokenPart {
		codec.Uint8(c, &r.TokenPartIndex)
		c.Slice(&r.TokenPart, push.TokenPartSize)
		c.Require(r.TokenPartIndex < push.TokenPartCount && !r.Logout)
	}
}

// Append appends the encoding to destination.
func (r *Registration) Append(destination []byte, kind EnvelopeKind) []byte {
	return codec.Append(destination, func(c *codec.Codec) { r.transcode(c, kind) })
}

// Parse overwrites r and reports whether source is well formed.
func (r *Registration) Parse(source []byte, kind EnvelopeKind) bool {
	*r = Registration{}
	return codec.Parse(codec.SkipOptions(source), func(c *codec.Codec) { r.transcode(c, kind) })
}

// Sign proves that the holder of the phone-lighthouse key also holds the identity key. The layer's
// AEAD authenticates the other fields.
func (r *Registration) Sign(privateKey *identity.PrivateKey, key *crypt.LayerKey) {
	// crypto/ed25519 caches each key under a weak pointer, which takes quadratic time for the keys of
	// many phones in one slice.
	r.Signature = [ed25519.SignatureSize]byte(uncached.Sign(privateKey[:], deriveChallenge(key)))
}

// VerifySignature checks the proof that Sign made, but not the certificate.
func (r *Registration) VerifySignature(key *crypt.LayerKey) bool {
	id := r.Certificate.GetID()
	return ed25519.Verify(id[:], deriveChallenge(key), r.Signature[:])
}

func deriveChallenge(key *crypt.LayerKey) []byte {
	challenge := key.Derive("registration challenge", nil)
	return append([]byte("mist/2 registration"), challenge[:]...)
}

// Status is the state of a Registration.
type Status uint8

const (
	// StatusCommitted means that the binding is durable and its fence is pending. It may be skipped.
	// A phone whose tenure is already acknowledged can use the new handles.
	StatusCommitted Status = iota + 1
	// StatusAcknowledged completes a registration or logout.
	StatusAcknowledged
	// StatusConflict means that ExpectedVersion is not the current version.
	StatusConflict
	// StatusSuperseded means that another device holds the identity and Takeover was not set.
	StatusSuperseded
	// StatusKeyOnly answers Registration.IsKeyRequest. Only RequestID and DirectoryKey are valid.
	StatusKeyOnly
)

// DeviceVersionGap is the number of versions that a change of device skips.
const DeviceVersionGap = 1_000_000

// TakeoverVersionGap is the number of versions that a takeover skips if the device stays, so that no delayed request undoes it.
const TakeoverVersionGap = DeviceVersionGap / 10

// RegistrationReply answers a Registration.
type RegistrationReply struct {
	Status    Status
	RequestID uint64
	// Version, Tenure and Incarnation are those of the current binding. Incarnation is zero after a
	// logout.
	Version     uint64
	Tenure      uint64
	Incarnation uint64
	// Sender is valid for StatusCommitted and StatusAcknowledged, except after a logout.
	Sender handle.Sender
	// Resume is valid for every status but StatusKeyOnly. It holds the secret of DeriveResumeSecret.
	Resume handle.Resume
	// TURN is valid if Sender is, and the network has a TURN server.
	TURN turnrest.Credential
	// Token is valid if Sender is.
	Token push.TokenStatus
	// HasRecords is valid if Sender is. It is set if a fetch would return a record or a Delivery.DroppedCount.
	HasRecords bool
	// DirectoryKey is valid for every status.
	DirectoryKey topology.DirectoryKey
}

func (r *RegistrationReply) transcode(c *codec.Codec) {
	codec.Uint8(c, &r.Status)
	c.Require(r.Status >= StatusCommitted && r.Status <= StatusKeyOnly)
	codec.Uint64(c, &r.RequestID)
	codec.Uint64(c, &r.Version)
	codec.Uint64(c, &r.Tenure)
	codec.Uint64(c, &r.Incarnation)
	c.Array(r.Sender[:])
	c.Array(r.Resume[:])
	r.TURN.Transcode(c)
	r.Token.Transcode(c)
	c.Bool(&r.HasRecords)
	c.Array(r.DirectoryKey[:])
}
