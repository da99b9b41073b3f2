// Package signaling defines the phone-lighthouse layer and the frames between lighthouses. It names
// identities, so portals, relays and spines must not import it.
package signaling

import (
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
)

// KeyLabel is the HPKE info of the phone-lighthouse key.
const KeyLabel = "mist/2 phone-lighthouse"

// EnrollmentKeyLabel replaces KeyLabel in EnvelopeEnrollment, so that a spine cannot change the kind.
const EnrollmentKeyLabel = "mist/2 phone-lighthouse enrollment"

// EnvelopeKind says how a lighthouse finds the key of an Envelope.
type EnvelopeKind uint8

const (
	// EnvelopeFull carries a Registration with its proof, under a key set up by HPKE.
	EnvelopeFull EnvelopeKind = iota + 1
	// EnvelopeResume carries a Registration without proof, under the key of DeriveResumedKey.
	EnvelopeResume
	// EnvelopeCall carries a Submission, under the key in the sender handle.
	EnvelopeCall
	// EnvelopeRefresh carries a Refresh, under the key of DeriveRefreshKey.
	EnvelopeRefresh
	// EnvelopeEnrollment carries a signed enrollment.Request. It has the fields of EnvelopeFull.
	EnvelopeEnrollment
	// EnvelopeAbbreviatedCall is EnvelopeCall with only the first handle.AbbreviatedSenderSize bytes of the sender handle. A lighthouse
	// drops it unless it is sealed under the key of the current binding.
	EnvelopeAbbreviatedCall
)

// HasSubmission reports whether an Envelope of this kind carries a Submission.
func (k EnvelopeKind) HasSubmission() bool { return k == EnvelopeCall || k == EnvelopeAbbreviatedCall }

// Salt makes each resumed key fresh.
type Salt [16]byte

// Envelope is the upward message from a phone to its lighthouse group.
type Envelope struct {
	Kind EnvelopeKind

	Generation    uint8               // EnvelopeFull
	Encapsulation crypt.Encapsulation // EnvelopeFull
	Resume        handle.Resume       // EnvelopeResume, EnvelopeRefresh
	Salt          Salt                // EnvelopeResume
	Sender        handle.Sender       // EnvelopeCall, EnvelopeAbbreviatedCall

	Sealed []byte
}

func (e *Envelope) transcode(c *codec.Codec) {
	codec.Uint8(c, &e.Kind)
	switch e.Kind {
	case EnvelopeFull, EnvelopeEnrollment:
		codec.Uint8(c, &e.Generation)
		c.Array(e.Encapsulation[:])
	case EnvelopeResume:
		c.Array(e.Resume[:])
		c.Array(e.Salt[:])
	case EnvelopeRefresh:
		c.Array(e.Resume[:])
	case EnvelopeCall:
		c.Array(e.Sender[:])
	case EnvelopeAbbreviatedCall:
		c.Array(e.Sender[:handle.AbbreviatedSenderSize])
	default:
		c.Require(false)
	}
	c.Rest(&e.Sealed)
}

// Append appends the encoding to destination.
func (e *Envelope) Append(destination []byte) []byte {
	return codec.Append(destination, func(c *codec.Codec) { e.transcode(c) })
}

// Parse overwrites e and reports whether source is well formed.
func (e *Envelope) Parse(source []byte) bool {
	*e = Envelope{}
	return codec.Parse(source, func(c *codec.Codec) { e.transcode(c) })
}

// GetKeyRequest returns the request for which a group's keyring returns the key of an EnvelopeFull.
func (e *Envelope) GetKeyRequest() handle.KeyRequest {
	return handle.KeyRequest{Generation: e.Generation, Encapsulation: e.Encapsulation, Label: KeyLabel}
}

// DeriveResumeSecret returns the secret in the resume handle of a reply that was sealed under key.
func DeriveResumeSecret(key *crypt.LayerKey) crypt.LayerKey { return key.Derive("resume secret", nil) }

// DeriveResumedKey returns the phone-lighthouse key of a resumed registration.
func DeriveResumedKey(secret *crypt.LayerKey, salt *Salt) crypt.LayerKey {
	return secret.Derive("resumed key", salt[:])
}
