package topology

import (
	"crypto/ed25519"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// provenance is what a phone stores about its acceptance of a directory, if the directory alone does not show that.
type provenance struct {
	// Anchor holds the Authorities of the phone's bootstrap file, and Authorities those of the directory. No chain of endorsements
	// connects them after an authority has lost its newest key, and signs with an earlier one.
	Anchor      []ed25519.PublicKey `cbor:"1,keyasint"`
	Authorities []ed25519.PublicKey `cbor:"2,keyasint"`
}

func (p *provenance) hasAnchor(bootstrap *Bootstrap) bool {
	return p != nil && slices.EqualFunc(p.Anchor, bootstrap.Authorities, func(a, b ed25519.PublicKey) bool { return a.Equal(b) })
}

// EncodeForProfile is [DirectoryCache.Encode] for a phone that has accepted the directory under bootstrap.
func (c *DirectoryCache) EncodeForProfile(bootstrap *Bootstrap) []byte {
	cache := *c
	if !HasCommonKey(c.ListSigners(), bootstrap.Authorities) {
		cache.stored.Provenance = &provenance{bootstrap.Authorities, c.Directory.Authorities}
	}
	return cache.Encode()
}

// ParseProfileCache is [ParseDirectoryCache] for the phone with bootstrap. It also trusts a directory that the phone has accepted
// under the same authorities.
func ParseProfileCache(encoded []byte, bootstrap *Bootstrap) (*DirectoryCache, error) {
	stored, err := decodeStoredCache(encoded)
	if err != nil {
		return nil, err
	}
	trusted, accepted := bootstrap.Authorities, stored.Provenance
	if accepted.hasAnchor(bootstrap) {
		trusted = slices.Concat(trusted, accepted.Authorities)
	}
	stored.Provenance = nil
	return openDirectory(stored, nil, trusted)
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
