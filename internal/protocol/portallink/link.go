// Package portallink defines the signed text that tells a phone one set of unlisted portals.
//
// A link has no byte that depends on its holder: all members who use a set have the same one. It also names its signer, so
// it is the trust anchor of a phone that has no bootstrap file. docs/protocol.md has the format.
package portallink

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// MinPortalCount lets a phone keep two attachments.
	MinPortalCount = 2
	// MaxPortalCount bounds what one link reveals, and its QR code.
	MaxPortalCount = 4
	// maxSignedSize keeps a link, with an invitation code and a web phone's URL, within one QR code.
	maxSignedSize = 1200

	signatureLabel = "mist/1 portal link\x00"
)

// ErrMalformed reports a text that holds no intact link.
var ErrMalformed = errors.New("portal link is not valid")

// ErrForeign reports a link whose signer the reader does not trust.
var ErrForeign = errors.New("portal link is of another network, or of an authority key that is retired or unknown here")

// SetID identifies a set of unlisted portals in all its versions. It is never zero.
type SetID uint32

// DeriveSetID returns the ID of the set with name.
func DeriveSetID(name string) SetID {
	digest := sha256.Sum256([]byte("mist/1 portal set " + name))
	return max(SetID(binary.BigEndian.Uint32(digest[:])), 1)
}

// Contents is the part of a link that describes the network. The cbor tags define a signed format: never renumber them.
type Contents struct {
	Set SetID `cbor:"1,keyasint"`
	// Version is that of the topology in which the contents last changed. A link replaces an older one of its set.
	Version uint64 `cbor:"2,keyasint"`
	// OldestDirectoryVersion is topology.Bootstrap.OldestVersion.
	OldestDirectoryVersion uint64 `cbor:"3,keyasint"`
	// Region is that of the relays behind the portals.
	Region  RegionName `cbor:"4,keyasint"`
	Portals []Portal   `cbor:"5,keyasint"`
	// Homes names the regional homes, which an invitation may offer before the phone has a directory.
	Homes []RegionName `cbor:"6,keyasint,omitempty"`
	// TURNURLs holds at most one unlisted URL of a TURN server for each home.
	TURNURLs []TURNURL `cbor:"9,keyasint,omitempty"`
}

// TURNURL leads to one of the listed TURN servers of Home.
type TURNURL struct {
	_    struct{} `cbor:",toarray"`
	Home topology.Home
	URL  string
}

// RegionName is a region without its portals.
type RegionName struct {
	_    struct{} `cbor:",toarray"`
	ID   topology.GroupID
	Name string
}

// Portal is one unlisted portal.
type Portal struct {
	_  struct{} `cbor:",toarray"`
	ID topology.RouterID
	// Host is the host of its URL, with a port unless that is 443.
	Host string
	// IP, if it is valid, replaces a DNS query for Host.
	IP netip.Addr
	// PublicKey is its static X25519 key, which is also the secret of its URL.
	PublicKey   [32]byte
	KeepsTraces bool
}

// GetEntry returns the portal as a directory would list it.
func (p *Portal) GetEntry() topology.PortalEntry {
	return topology.PortalEntry{
		ID: p.ID, PublicKey: p.PublicKey, WebSocketURL: "wss://" + p.Host + topology.DeriveSecretPath(p.PublicKey),
		WebSocketKeepsTraces: p.KeepsTraces, WebSocketIP: p.IP, IsUnlisted: true,
	}
}

// payload is what the signature covers.
type payload struct {
	Contents
	Authority ed25519.PublicKey `cbor:"7,keyasint"`
	// Endorsement is that of Authority by its predecessor, so that a blocked phone which has missed one rotation accepts the link.
	Endorsement []byte `cbor:"8,keyasint,omitempty"`
	// OtherAuthorities are also trusted. One of them signs again if the authority loses its newest key.
	OtherAuthorities [][ed25519.PublicKeySize]byte `cbor:"11,keyasint,omitempty"`
}

// Link is an intact link. Only [Link.CheckSigner] shows whose it is.
type Link struct {
	payload
	// signed is the encoded payload and its signature.
	signed []byte
}

// Sign returns the link with contents, or why phones would refuse it. authorities are the network's trusted keys, oldest first.
// The link names as many of the newest ones as fit.
func Sign(signer topology.Signer, contents *Contents, authorities ...ed25519.PublicKey) (*Link, error) {
	unsigned := payload{Contents: *contents, Authority: signer.GetPublicKey(), Endorsement: signer.History[len(signer.History)-1].Endorsement}
	for _, key := range authorities {
		if !key.Equal(unsigned.Authority) {
			unsigned.OtherAuthorities = append(unsigned.OtherAuthorities, [ed25519.PublicKeySize]byte(key))
		}
	}
	encoded, err := cbor.Marshal(unsigned)
	if err != nil {
		return nil, fmt.Errorf("encode portal link: %w", err)
	}
	if len(encoded)+ed25519.SignatureSize > maxSignedSize && len(authorities) > 0 {
		return Sign(signer, contents, authorities[1:]...)
	}
	return decodeLink(slices.Concat(encoded, ed25519.Sign(signer.PrivateKey, append([]byte(signatureLabel), encoded...))))
}

func decodeLink(signed []byte) (*Link, error) {
	if len(signed) < ed25519.SignatureSize || len(signed) > maxSignedSize {
		return nil, fmt.Errorf("%w: it has %d bytes, expected %d to %d", ErrMalformed, len(signed), ed25519.SignatureSize, maxSignedSize)
	}
	link, size := &Link{signed: signed}, len(signed)-ed25519.SignatureSize
	if cbor.Unmarshal(signed[:size], &link.payload) != nil || len(link.Authority) != ed25519.PublicKeySize ||
		!crypt.VerifyAuthoritySignature(link.Authority, append([]byte(signatureLabel), signed[:size]...), signed[size:]) {
		return nil, errDamaged
	}
	if err := link.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return link, nil
}

func (c *Contents) validate() error {
	if c.Set == 0 || len(c.Portals) == 0 || len(c.Portals) > MaxPortalCount {
		return fmt.Errorf("it has set %d and %d portals, expected a set above 0 and 1 to %d portals", c.Set, len(c.Portals), MaxPortalCount)
	}
	for _, region := range append([]RegionName{c.Region}, c.Homes...) {
		if region.ID == 0 || topology.ValidateName(region.Name) != nil {
			return fmt.Errorf("region %d has no valid ID and name", region.ID)
		}
	}
	for index := range c.Portals {
		if portal := &c.Portals[index]; portal.ID == 0 || !getHostPattern().MatchString(portal.Host) {
			return fmt.Errorf("portal %d has no valid ID and host", index+1)
		}
	}
	for index := range c.TURNURLs {
		if _, err := topology.ParseTURNURL(c.TURNURLs[index].URL); err != nil {
			return fmt.Errorf("TURN URL %d is malformed", index+1)
		}
	}
	return nil
}

// FindTURNURL returns the empty string if the link has none for the members of home.
func (c *Contents) FindTURNURL(home topology.Home) string {
	if index := slices.IndexFunc(c.TURNURLs, func(entry TURNURL) bool { return entry.Home == home }); index >= 0 {
		return c.TURNURLs[index].URL
	}
	return ""
}

// CheckSigner returns ErrForeign unless the link's signer is one of trusted, or the successor of one.
func (l *Link) CheckSigner(trusted []ed25519.PublicKey) error {
	record := topology.AuthorityKeyRecord{PublicKey: l.Authority, Endorsement: l.Endorsement}
	if !slices.ContainsFunc(trusted, func(key ed25519.PublicKey) bool { return key.Equal(l.Authority) || record.IsEndorsedBy(key) }) {
		return ErrForeign
	}
	return nil
}

// GetRegion returns the link's region with its unlisted portals.
func (l *Link) GetRegion() topology.Region {
	region := topology.Region{ID: l.Region.ID, Name: l.Region.Name}
	for index := range l.Portals {
		region.Portals = append(region.Portals, l.Portals[index].GetEntry())
	}
	return region
}

// GetTrustAnchor returns what replaces a bootstrap file. It has no portal.
func (l *Link) GetTrustAnchor() *topology.Bootstrap {
	anchor := &topology.Bootstrap{Version: l.OldestDirectoryVersion}
	for index := range l.OtherAuthorities {
		anchor.Authorities = append(anchor.Authorities, l.OtherAuthorities[index][:])
	}
	anchor.Authorities = append(anchor.Authorities, l.Authority)
	for _, region := range append([]RegionName{l.Region}, l.Homes...) {
		if len(anchor.Regions) == 0 || region.ID != l.Region.ID {
			anchor.Regions = append(anchor.Regions, topology.Region{ID: region.ID, Name: region.Name})
		}
	}
	return anchor
}
