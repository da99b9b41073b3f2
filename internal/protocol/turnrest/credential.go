// Package turnrest implements the time-limited TURN credentials of draft-uberti-behave-turn-rest, which
// coturn accepts with use-auth-secret.
//
// The user name is only the expiry, rounded so that all members hold one of a few credentials. A
// lighthouse, which knows the identity, and a TURN server, which knows the address, therefore share no
// value that is specific to a phone.
package turnrest

import (
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // The scheme prescribes HMAC-SHA1.
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"time"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// CredentialSize is the length of an encoded Credential.
const CredentialSize = 1 + 4 + sha1.Size

// Credential authorizes allocations on every TURN server of a network. One whose Expiry is zero is no credential, and
// its MAC starts with the issuer's time, so that every phone learns that time from a reply of one size.
type Credential struct {
	// Generation is that of the secret.
	Generation uint8
	// Expiry is in seconds since the Unix epoch.
	Expiry uint32
	MAC    [sha1.Size]byte
}

// Transcode encodes or parses the credential.
func (c *Credential) Transcode(coder *codec.Codec) {
	codec.Uint8(coder, &c.Generation)
	codec.Uint32(coder, &c.Expiry)
	coder.Array(c.MAC[:])
}

// GetUsername returns the TURN user name.
func (c *Credential) GetUsername() string { return strconv.FormatUint(uint64(c.Expiry), 10) }

// GetPassword returns the TURN password.
func (c *Credential) GetPassword() string { return base64.StdEncoding.EncodeToString(c.MAC[:]) }

// GetIssueTime returns the start of the period in which the credential was issued, by the issuer's clock. It is the
// Unix epoch for the zero value.
func (c *Credential) GetIssueTime(handleEpoch time.Duration) time.Time {
	if c.Expiry == 0 {
		return time.Unix(int64(binary.BigEndian.Uint32(c.MAC[:])), 0)
	}
	return time.Unix(int64(c.Expiry), 0).Add(-timing.TURNCredentialPeriod - getLifetime(handleEpoch))
}

func getLifetime(handleEpoch time.Duration) time.Duration {
	return timing.GetMaxRegistrationInterval(handleEpoch) + timing.TURNCredentialMargin
}

// Issuer computes the credential of each period once.
type Issuer struct {
	secret   topology.TURNSecret
	lifetime time.Duration
	current  Credential
}

// NewIssuer returns the issuer of a lighthouse.
func NewIssuer(view *topology.View) Issuer {
	return Issuer{secret: view.TURNSecret, lifetime: getLifetime(view.HandleEpoch)}
}

// IssueCredential returns only the time if the network has no TURN server.
func (i *Issuer) IssueCredential(now time.Time) (credential Credential) {
	if i.secret.Text == "" {
		binary.BigEndian.PutUint32(credential.MAC[:], uint32(now.Truncate(timing.TURNCredentialPeriod).Unix()))
		return credential
	}
	expiry := uint32(now.Truncate(timing.TURNCredentialPeriod).Add(timing.TURNCredentialPeriod + i.lifetime).Unix())
	if i.current.Expiry != expiry {
		i.current = Credential{Generation: i.secret.Generation, Expiry: expiry}
		mac := hmac.New(sha1.New, []byte(i.secret.Text))
		mac.Write([]byte(i.current.GetUsername()))
		i.current.MAC = [sha1.Size]byte(mac.Sum(nil))
	}
	return i.current
}
