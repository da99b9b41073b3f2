package bundle

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const parcelLabel = "mist/1 parcel"

// directoryAudience is every region. Each other part of a topology update lists the parcels of one group.
var directoryAudience = topology.Audience{Level: topology.Relay}

func getAudience(router *topology.Router) topology.Audience {
	return topology.Audience{Level: max(router.Level, topology.Relay), Group: router.Group}
}

// DeliveryKey is one link of a hash chain that a router shares with the authority. It opens the group secrets
// in the update of Version, and derives the keys of all later versions. A bundle holds the key of the version
// after its own, so nothing on a router opens a stored copy of an update that it has installed.
type DeliveryKey struct {
	Version uint64
	Key     crypt.Key
}

// Ratchet advances the key to version, if that is later.
func (k *DeliveryKey) Ratchet(version uint64) {
	for ; k.Version < version; k.Version++ {
		k.Key = k.Key.Derive("delivery chain", nil)
	}
}

// takeCipher returns the cipher of version, and advances the key past it. The cipher needs no nonce, which an
// authority that was restored from a backup would repeat.
func (k *DeliveryKey) takeCipher(version uint64) crypt.SIVKey {
	k.Ratchet(version)
	key := k.Key.Derive("delivery cipher", nil)
	k.Ratchet(version + 1)
	return crypt.NewSIVKey(&key)
}

// sealedBundle is one router's bundle in an update. It is sealed to the router's key, and does not name its router.
type sealedBundle struct {
	Certificate   []byte `cbor:"1,keyasint"`
	View          []byte `cbor:"2,keyasint"`
	DirectoryKey  []byte `cbor:"3,keyasint,omitempty"`
	SealedSecrets []byte `cbor:"4,keyasint,omitempty"`
}

// UpdateBuilder assembles the update of one topology version.
type UpdateBuilder struct {
	version      uint64
	directoryKey crypt.Key
	audiences    []topology.Audience
	parcels      map[topology.Audience][][]byte
}

// NewUpdateBuilder returns a builder that has no router yet.
func NewUpdateBuilder(version uint64) *UpdateBuilder {
	builder := &UpdateBuilder{version: version, parcels: map[topology.Audience][][]byte{}}
	crypt.NewRandom().Fill(builder.directoryKey[:])
	return builder
}

// AddRouter adds a router's bundle, and advances contents.DeliveryKey past the version.
func (u *UpdateBuilder) AddRouter(router *topology.Router, contents *Contents) error {
	p := sealedBundle{Certificate: contents.Certificate, View: contents.View}
	if len(contents.Directory) > 0 {
		p.DirectoryKey = u.directoryKey[:]
	}
	if len(contents.Secrets) > 0 {
		var plaintext []byte
		for index := range contents.Secrets {
			plaintext = append(plaintext, encodeSecret(&contents.Secrets[index])...)
		}
		cipher := contents.DeliveryKey.takeCipher(u.version)
		p.SealedSecrets = cipher.Seal(nil, 0, plaintext)
	}
	encoded, err := cbor.Marshal(&p)
	if err != nil {
		return fmt.Errorf("encode parcel: %w", err)
	}
	sealed, err := pki.SealToRouter(router, parcelLabel, encoded)
	if err != nil {
		return err
	}
	audience := getAudience(router)
	if u.parcels[audience] == nil {
		u.audiences = append(u.audiences, audience)
	}
	u.parcels[audience] = append(u.parcels[audience], sealed)
	return nil
}

// Sign returns the update. directory is the signed directory that the bundles share.
func (u *UpdateBuilder) Sign(signer topology.Signer, directory []byte) (*document.Document, error) {
	parts := []document.Part{{Audience: directoryAudience, Contents: u.directoryKey.Encrypt(nil, 0, directory, nil)}}
	for _, audience := range u.audiences {
		encoded, err := cbor.Marshal(u.parcels[audience])
		if err != nil {
			return nil, fmt.Errorf("encode parcels: %w", err)
		}
		parts = append(parts, document.Part{Audience: audience, Contents: encoded})
	}
	return document.Sign(signer, topology.KindTopology, u.version, parts)
}

// openParcel returns the router's bundle in update, with its secrets still sealed.
func (b *Bundle) openParcel(update *document.Document) (contents *Contents, sealedSecrets []byte, err error) {
	var parcels [][]byte
	_ = cbor.Unmarshal(update.GetPart(getAudience(&b.View.Self)), &parcels) // A removed group has no part.
	for _, sealed := range parcels {
		encoded, isOwn := b.Credentials.OpenSealed(parcelLabel, sealed)
		if !isOwn {
			continue
		}
		var p sealedBundle
		if err := cbor.Unmarshal(encoded, &p); err != nil {
			return nil, nil, fmt.Errorf("this router's bundle is malformed: %w", err)
		}
		contents = &Contents{Certificate: p.Certificate, View: p.View}
		if len(p.DirectoryKey) == crypt.KeySize {
			var isAuthentic bool
			contents.Directory, isAuthentic = (*crypt.Key)(p.DirectoryKey).Decrypt(nil, 0, update.GetPart(directoryAudience), nil)
			if !isAuthentic {
				return nil, nil, errors.New("the directory does not decrypt")
			}
		}
		return contents, p.SealedSecrets, nil
	}
	return nil, nil, errors.New("it has no bundle for this router's key, which is revoked, replaced or removed")
}

// openSecrets fills in c.Secrets, and advances c.DeliveryKey past version.
func (c *Contents) openSecrets(sealed []byte, version uint64) error {
	cipher := c.DeliveryKey.takeCipher(version)
	plaintext, isAuthentic := cipher.Open(nil, 0, sealed)
	if !isAuthentic {
		return errors.New("the installed bundle has no key for its group secrets; install one bundle of `mist authority sign` by hand")
	}
	defer clear(plaintext)
	c.Secrets = make([]handle.Secret, 0, len(plaintext)/encodedSecretSize)
	for encoded := range slices.Chunk(plaintext, encodedSecretSize) {
		if err := appendSecret(&c.Secrets, encoded); err != nil {
			return err
		}
	}
	return nil
}
