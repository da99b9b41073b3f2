package topology

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// cacheFormat is the first byte of an encoded DirectoryCache, and that of no signed directory.
const cacheFormat = 2

// DirectoryCache is a verified directory, and what its holder can decrypt of it. It never changes.
type DirectoryCache struct {
	Directory *Directory
	stored    storedCache
	// signed is nil for a directory that is one cleartext document.
	signed *signedDirectory
	// known holds the cleartext of each record that the holder has, in the listed version or an earlier one.
	known []directoryRecord
}

type storedCache struct {
	Signed []byte       `cbor:"1,keyasint"`
	Key    DirectoryKey `cbor:"2,keyasint"`
	// Retained holds the earlier cleartext of the records that Key does not decrypt.
	Retained []directoryRecord `cbor:"3,keyasint,omitempty"`
	// Provenance is nil except in a phone's profile.
	Provenance *provenance `cbor:"4,keyasint,omitempty"`
}

// VerifyDirectory decodes a directory that one of trusted, or a successor of one, signed. The result lacks the encrypted
// records. The caller refuses an older Version, and then trusts the directory's Authorities instead.
func VerifyDirectory(signed []byte, trusted []ed25519.PublicKey) (*Directory, error) {
	cache, err := openDirectory(&storedCache{Signed: signed}, nil, trusted)
	if err != nil {
		return nil, err
	}
	return cache.Directory, nil
}

// ParseDirectoryCache decodes the result of [DirectoryCache.Encode], or a signed directory, and verifies it like [VerifyDirectory].
// Only the directory is signed, so encoded must not come from the network.
func ParseDirectoryCache(encoded []byte, trusted []ed25519.PublicKey) (*DirectoryCache, error) {
	stored, err := decodeStoredCache(encoded)
	if err != nil {
		return nil, err
	}
	return openDirectory(stored, nil, trusted)
}

func decodeStoredCache(encoded []byte) (*storedCache, error) {
	stored := storedCache{Signed: encoded}
	if len(encoded) > 0 && encoded[0] == cacheFormat {
		stored.Signed = nil
		if err := cbor.Unmarshal(encoded[1:], &stored); err != nil {
			return nil, fmt.Errorf("directory cache is malformed: %w", err)
		}
	}
	return &stored, nil
}

// Encode returns the stored form, which holds the key.
func (c *DirectoryCache) Encode() []byte {
	encoded, _ := cbor.Marshal(&c.stored) // It holds only integers and bytes.
	return append([]byte{cacheFormat}, encoded...)
}

// GetSigned returns the signed directory, as portals serve it.
func (c *DirectoryCache) GetSigned() []byte { return c.stored.Signed }

// HasCleartext reports whether the holder can read any portal or the pass.
func (c *DirectoryCache) HasCleartext() bool { return len(c.known) > 1 }

// Update returns the cache of the directory that a portal has served, which it verifies like [VerifyDirectory]. fetched may be
// a prefix. If c lacks a record that the prefix omits, the error is ErrIncompleteDirectory. c may be nil.
func (c *DirectoryCache) Update(fetched []byte, trusted []ed25519.PublicKey) (*DirectoryCache, error) {
	if c == nil {
		c = new(DirectoryCache)
	}
	return openDirectory(&storedCache{Signed: fetched, Key: c.stored.Key, Retained: c.known}, c.signed, trusted)
}

// WithKey returns the cache with the key that a lighthouse has sent. An older or a wrong key loses no record.
func (c *DirectoryCache) WithKey(key DirectoryKey) (*DirectoryCache, error) {
	if key == c.stored.Key {
		return c, nil
	}
	next := *c
	next.stored.Key, next.stored.Retained = key, c.known
	if c.signed == nil {
		directory := *c.Directory
		next.Directory, directory.Key, next.stored.Retained = &directory, key, nil
		return &next, nil
	}
	return &next, next.decrypt()
}

// openDirectory takes the records that stored.Signed omits from earlier, which may be nil.
func openDirectory(stored *storedCache, earlier *signedDirectory, trusted []ed25519.PublicKey) (_ *DirectoryCache, err error) {
	cache := &DirectoryCache{stored: *stored}
	if !hasRecordFormat(stored.Signed) {
		cache.Directory, err = verifyDocument[Directory](directoryLabel, stored.Signed, trusted)
		if err == nil {
			cache.Directory.Key, cache.stored.Retained = stored.Key, nil
			cache.known, err = cache.Directory.listCleartextRecords()
		}
		return cache, err
	}
	cache.signed, err = parseSignedDirectory(stored.Signed, trusted)
	if err != nil {
		return nil, err
	}
	if err := cache.signed.completeFrom(cmp.Or(earlier, new(signedDirectory)).records); err != nil {
		return nil, err
	}
	cache.stored.Signed = cache.signed.encode()
	return cache, cache.decrypt()
}

// decrypt sets Directory and known, and removes from stored.Retained what the directory has replaced.
func (c *DirectoryCache) decrypt() error {
	known, earlier := c.signed.decryptRecords(c.stored.Key), map[RouterID]directoryRecord{}
	for _, record := range c.stored.Retained {
		earlier[record.ID] = record
	}
	directory := new(Directory)
	if err := cbor.Unmarshal(known[publicRecordID].Contents, directory); err != nil {
		return fmt.Errorf("directory is malformed: %w", err)
	}
	c.Directory, c.stored.Retained, directory.Version, directory.Key = directory, nil, c.signed.index.Version, c.stored.Key
	for _, record := range slices.SortedFunc(slices.Values(c.signed.records), compareIDs) {
		cleartext, isCurrent := known[record.ID]
		if retained, isRetained := earlier[record.ID]; !isCurrent && isRetained && retained.hasSamePortal(&record) {
			cleartext, isCurrent = retained, retained.Version == record.Version
			known[record.ID], c.stored.Retained = retained, append(c.stored.Retained, retained)
		}
		if err := directory.addRecord(&record, cleartext.Contents, isCurrent); err != nil {
			return err
		}
	}
	c.known = slices.SortedFunc(maps.Values(known), compareIDs)
	return directory.validate()
}

func compareIDs(a, b directoryRecord) int { return cmp.Compare(a.ID, b.ID) }

// addRecord adds cleartext, which is nil if the holder has no version of record.
func (d *Directory) addRecord(record *directoryRecord, cleartext []byte, isCurrent bool) error {
	d.NeedsKey = d.NeedsKey || !isCurrent
	switch record.ID {
	case publicRecordID:
		return nil
	case passRecordID:
		copy(d.MemberPass[:], cleartext)
		return nil
	}
	index := slices.IndexFunc(d.Regions, func(region Region) bool { return region.ID == record.Region })
	if index < 0 {
		return errors.New("directory has a portal of an unlisted region")
	}
	region := &d.Regions[index]
	if !isCurrent {
		region.EncryptedCount++
	}
	if cleartext == nil {
		return nil
	}
	portal := PortalEntry{ID: record.ID}
	copy(portal.PublicKey[:], record.PublicKey)
	if err := cbor.Unmarshal(cleartext, &portal); err != nil {
		return fmt.Errorf("directory has a malformed entry for portal %d: %w", record.ID, err)
	}
	region.Portals = append(region.Portals, portal)
	return nil
}

// listChangedPortals returns the portals that were added or changed after the oldest one, the latest first.
func (c *DirectoryCache) listChangedPortals() []directoryRecord {
	if c.signed == nil {
		return nil
	}
	portals := slices.DeleteFunc(slices.Clone(c.signed.records), func(record directoryRecord) bool { return record.Region == 0 })
	if len(portals) == 0 {
		return nil
	}
	oldest := portals[len(portals)-1].Version
	return slices.DeleteFunc(portals, func(record directoryRecord) bool { return record.Version == oldest })
}
