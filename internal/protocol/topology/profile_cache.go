package topology

import (
	"crypto/ed25519"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Fallback is what a phone stores to return to an older directory. The two sides of a cut activate an update separately, so a directory
// from one side may have keys that the other does not know. See journal/older-directories.md.
type Fallback struct {
	// Version is that of the last directory whose keys the phone has used, or zero if it has registered with those of the stored one.
	Version uint64 `cbor:"1,keyasint,omitempty"`
	// NewestVersion is zero unless the phone has returned from that version to the stored one. Revocations then holds those of NewestVersion.
	NewestVersion uint64      `cbor:"2,keyasint,omitempty"`
	Revocations   Revocations `cbor:"3,keyasint,omitzero"`
	// RegisteredVersion is zero unless the phone has fetched only directories with the same keys since it registered with that version.
	// It becomes Version if a later one replaces them.
	RegisteredVersion uint64 `cbor:"4,keyasint,omitempty"`
}

// provenance is what a phone stores about its acceptance of a directory, if the directory alone does not show that.
type provenance struct {
	// Anchor holds the Authorities of the phone's bootstrap file, and Authorities those of the directory. No chain of endorsements
	// connects them after an authority has lost its newest key, and signs with an earlier one.
	Anchor      []ed25519.PublicKey `cbor:"1,keyasint"`
	Authorities []ed25519.PublicKey `cbor:"2,keyasint"`
	Fallback    Fallback            `cbor:"4,keyasint,omitzero"`
}

func (p *provenance) hasAnchor(bootstrap *Bootstrap) bool {
	return p != nil && slices.EqualFunc(p.Anchor, bootstrap.Authorities, func(a, b ed25519.PublicKey) bool { return a.Equal(b) })
}

// EncodeForProfile is [DirectoryCache.Encode] for a phone that has accepted the directory under bootstrap.
func (c *DirectoryCache) EncodeForProfile(bootstrap *Bootstrap, fallback Fallback) []byte {
	cache := *c
	if fallback.Version != 0 || fallback.RegisteredVersion != 0 || fallback.NewestVersion != 0 || !HasCommonKey(c.ListSigners(), bootstrap.Authorities) {
		cache.stored.Provenance = &provenance{bootstrap.Authorities, c.Directory.Authorities, fallback}
	}
	return cache.Encode()
}

// ParseProfileCache is [ParseDirectoryCache] for the phone with bootstrap. It also trusts a directory that the phone has accepted
// under the same authorities.
func ParseProfileCache(encoded []byte, bootstrap *Bootstrap) (*DirectoryCache, Fallback, error) {
	stored, err := decodeStoredCache(encoded)
	if err != nil {
		return nil, Fallback{}, err
	}
	trusted, accepted := bootstrap.Authorities, stored.Provenance
	if accepted.hasAnchor(bootstrap) {
		trusted = slices.Concat(trusted, accepted.Authorities)
	}
	stored.Provenance = nil
	cache, err := openDirectory(stored, nil, trusted)
	if err != nil || accepted == nil {
		return cache, Fallback{}, err
	}
	return cache, accepted.Fallback, nil
}

// IsForeignCache reports whether encoded is an intact directory of another network than that of bootstrap. networkKeys holds all known
// keys of that network, retired ones included.
func IsForeignCache(encoded []byte, bootstrap *Bootstrap, networkKeys []ed25519.PublicKey) bool {
	stored, err := decodeStoredCache(encoded)
	if err != nil || stored.Provenance.hasAnchor(bootstrap) {
		return false
	}
	signers := listDirectorySigners(stored.Signed)
	return len(signers) > 0 && !HasCommonKey(signers, networkKeys)
}

// HasStoredCleartext is [DirectoryCache.HasCleartext] for encoded, whoever has signed it. It is false for a corrupt cache.
func HasStoredCleartext(encoded []byte) bool {
	stored, err := decodeStoredCache(encoded)
	if err != nil {
		return false
	}
	cache, err := openDirectory(stored, nil, listDirectorySigners(stored.Signed))
	return err == nil && cache.HasCleartext()
}

// HasCommonKey reports whether any key is in both keys and others.
func HasCommonKey(keys, others []ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool {
		return slices.ContainsFunc(others, func(other ed25519.PublicKey) bool { return key.Equal(other) })
	})
}

// ListSigners is [ListSigners] for the directory.
func (c *DirectoryCache) ListSigners() []ed25519.PublicKey {
	return listDirectorySigners(c.stored.Signed)
}

func listDirectorySigners(signed []byte) []ed25519.PublicKey {
	if !hasRecordFormat(signed) {
		return ListSigners(signed)
	}
	var signedIndex cbor.RawMessage
	if _, err := cbor.UnmarshalFirst(signed[directoryHeaderSize:], &signedIndex); err != nil {
		return nil
	}
	return ListSigners(signedIndex)
}

// ListSigners returns the key that a document names as its signer, and the chain of keys that have endorsed it, newest first.
// It does not verify the document's own signature, and returns nil for a malformed one.
func ListSigners(signed []byte) (keys []ed25519.PublicKey) {
	decoded, err := decodeEnvelope(signed)
	if err != nil {
		return nil
	}
	for index, record := range slices.Backward(decoded.History) {
		keys = append(keys, record.PublicKey)
		if index > 0 && !record.IsEndorsedBy(decoded.History[index-1].PublicKey) {
			break
		}
	}
	return keys
}
