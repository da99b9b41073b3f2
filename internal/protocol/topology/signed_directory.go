package topology

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

// A signed directory is a header, a signed directoryIndex, and the records, with those that changed last in front. Its *difference*
// is a prefix, which brings any recent version up to date. All phones fetch the same prefix, so none states its own version.
// See journal/directory-for-members.md.

const (
	directoryIndexLabel = "mist/1 directory index"

	// recordFormat is the first byte of a signed directory. A stored one that starts with a CBOR map is one cleartext document.
	recordFormat = 1
	// directoryHeaderSize covers recordFormat and the size of the difference.
	directoryHeaderSize = 1 + 4

	// The difference holds the records of the latest maxDifferenceVersions versions that changed any. It omits earlier versions
	// than the latest to stay within maxRecentSize, which a phone fetches in two round trips.
	maxDifferenceVersions = 32
	maxRecentSize         = 7 << 10

	// publicRecordID is that of the only cleartext record, a Directory without a version and portals. passRecordID is that of
	// the MemberPass. Any other record is the PortalEntry with its ID.
	publicRecordID RouterID = 0
	passRecordID   RouterID = math.MaxUint32
)

// ErrIncompleteDirectory reports a prefix of a directory that lacks records which the reader lacks too.
var ErrIncompleteDirectory = errors.New("directory lacks records that its index lists")

// directoryIndex authenticates the records of one version.
type directoryIndex struct {
	Version uint64 `cbor:"1,keyasint"`
	// IDRanges holds the first and the last ID of each run of records.
	IDRanges [][2]RouterID `cbor:"2,keyasint"`
	// Digest is the SHA-256 hash of the records' encodings, in the order of compareRecords.
	Digest [sha256.Size]byte `cbor:"3,keyasint"`
	// RecentSize is the length of the records in the difference.
	RecentSize uint32 `cbor:"4,keyasint"`
}

func (*directoryIndex) validate() error { return nil }

// directoryRecord is one part of a directory. Its encoding stays the same for as long as its contents do.
type directoryRecord struct {
	_  struct{} `cbor:",toarray"`
	ID RouterID
	// Version is that of the directory in which the record last changed, whose key encrypts Contents.
	Version uint64
	// Region and PublicKey are those of a portal. They are in cleartext, so that a phone leaves a portal with a revoked key at once.
	Region    GroupID
	PublicKey []byte
	Contents  []byte
}

func (r *directoryRecord) hasSamePortal(other *directoryRecord) bool {
	return r.Region == other.Region && bytes.Equal(r.PublicKey, other.PublicKey)
}

func compareRecords(a, b directoryRecord) int {
	return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.ID, b.ID))
}

// appendEncoding cannot fail, because a record holds only integers and bytes.
func (r *directoryRecord) appendEncoding(destination []byte) []byte {
	encoded, _ := cbor.Marshal(r)
	return append(destination, encoded...)
}

// signedDirectory is the parsed form of a signed directory, or of a prefix of one.
type signedDirectory struct {
	// head is the header and the signed index.
	head    []byte
	index   *directoryIndex
	records []directoryRecord
}

// GetDifferenceSize returns the length of the difference of the signed directory that starts with prefix and has size bytes.
func GetDifferenceSize(prefix []byte, size int) int {
	if !hasRecordFormat(prefix) {
		return size
	}
	return int(min(max(uint64(binary.BigEndian.Uint32(prefix[1:])), directoryHeaderSize), uint64(size)))
}

func hasRecordFormat(signed []byte) bool {
	return len(signed) >= directoryHeaderSize && signed[0] == recordFormat
}

// parseSignedDirectory verifies the index, and decodes the records that prefix holds completely.
func parseSignedDirectory(prefix []byte, trusted []ed25519.PublicKey) (*signedDirectory, error) {
	if len(prefix) > MaxDocumentSize {
		return nil, fmt.Errorf("directory has %d bytes, the limit is %d", len(prefix), MaxDocumentSize)
	}
	var signedIndex cbor.RawMessage
	rest, err := cbor.UnmarshalFirst(prefix[directoryHeaderSize:], &signedIndex)
	if err != nil {
		return nil, fmt.Errorf("directory is malformed: %w", err)
	}
	parsed := &signedDirectory{head: bytes.Clone(prefix[:len(prefix)-len(rest)])}
	parsed.index, err = verifyDocument[directoryIndex](directoryIndexLabel, signedIndex, trusted)
	if err != nil {
		return nil, err
	}
	if size := binary.BigEndian.Uint32(prefix[1:]); size != uint32(len(parsed.head))+parsed.index.RecentSize {
		return nil, fmt.Errorf("directory's header states a difference of %d bytes, which contradicts its index", size)
	}
	for {
		var record directoryRecord
		rest, err = cbor.UnmarshalFirst(rest, &record)
		if err != nil {
			return parsed, nil //nolint:nilerr // A prefix may end anywhere. completeFrom detects every record that is missing.
		}
		parsed.records = append(parsed.records, record)
	}
}

// completeFrom adds the listed records that s lacks from earlier, and verifies the result.
func (s *signedDirectory) completeFrom(earlier []directoryRecord) error {
	byID := map[RouterID]directoryRecord{}
	for _, record := range slices.Concat(earlier, s.records) {
		byID[record.ID] = record
	}
	s.records = slices.DeleteFunc(slices.SortedFunc(maps.Values(byID), compareRecords), func(record directoryRecord) bool {
		return !slices.ContainsFunc(s.index.IDRanges, func(run [2]RouterID) bool { return run[0] <= record.ID && record.ID <= run[1] })
	})
	if sha256.Sum256(encodeRecords(s.records)) != s.index.Digest {
		return ErrIncompleteDirectory
	}
	return nil
}

func encodeRecords(records []directoryRecord) (encoded []byte) {
	for index := range records {
		encoded = records[index].appendEncoding(encoded)
	}
	return encoded
}

func (s *signedDirectory) encode() []byte { return slices.Concat(s.head, encodeRecords(s.records)) }

// decryptRecords returns the cleartext of the records that key decrypts, and of the public one.
func (s *signedDirectory) decryptRecords(key DirectoryKey) map[RouterID]directoryRecord {
	decrypted := map[RouterID]directoryRecord{}
	for _, record := range s.records {
		isDecrypted := record.ID == publicRecordID
		if !isDecrypted {
			key.rewindTo(record.Version)
			record.Contents, isDecrypted = (*crypt.LayerKey)(&key).OpenStored(nil, crypt.Downlink, record.Contents)
		}
		if isDecrypted {
			decrypted[record.ID] = record
		}
	}
	return decrypted
}

// listCleartextRecords returns the records of the directory, without their versions.
func (d *Directory) listCleartextRecords() ([]directoryRecord, error) {
	public, records := *d, []directoryRecord(nil)
	public.Version, public.Regions = 0, slices.Clone(d.Regions)
	for index, region := range d.Regions {
		public.Regions[index].Portals = nil
		for _, portal := range region.Portals {
			record := directoryRecord{ID: portal.ID, Region: region.ID, PublicKey: bytes.Clone(portal.PublicKey[:])}
			portal.ID, portal.PublicKey = 0, [32]byte{}
			var err error
			record.Contents, err = cbor.Marshal(&portal)
			if err != nil {
				return nil, fmt.Errorf("encode portal %d: %w", record.ID, err)
			}
			records = append(records, record)
		}
	}
	contents, err := cbor.Marshal(&public)
	if err != nil {
		return nil, fmt.Errorf("encode directory: %w", err)
	}
	return append(records, directoryRecord{ID: publicRecordID, PublicKey: []byte{}, Contents: contents}), nil
}

// SignDirectory encrypts and signs directory, which follows the signed directory previous, unless that is nil. The result has the
// version of previous if nothing has changed, because every phone fetches each new version.
func (s Signer) SignDirectory(directory *Directory, previous []byte) (*DirectoryCache, error) {
	records, err := directory.listCleartextRecords()
	if err != nil {
		return nil, err
	}
	pass := DeriveMemberPass(s.PrivateKey)
	records = append(records, directoryRecord{ID: passRecordID, PublicKey: []byte{}, Contents: pass[:]})
	old := &signedDirectory{index: new(directoryIndex)}
	if hasRecordFormat(previous) {
		old, err = parseSignedDirectory(previous, s.listHistoryKeys())
		if err != nil {
			return nil, fmt.Errorf("previous directory: %w", err)
		}
	}
	key := s.DeriveDirectoryKey(directory.Version)
	decrypted, encrypted := old.decryptRecords(key), map[RouterID]directoryRecord{}
	for _, record := range old.records {
		encrypted[record.ID] = record
	}
	for index := range records {
		record := &records[index]
		if earlier, isListed := decrypted[record.ID]; isListed && earlier.hasSamePortal(record) && bytes.Equal(earlier.Contents, record.Contents) {
			*record = encrypted[record.ID]
			continue
		}
		record.Version = directory.Version
		if record.ID != publicRecordID {
			record.Contents = (*crypt.LayerKey)(&key).SealStored(nil, crypt.Downlink, record.Contents)
		}
	}
	slices.SortFunc(records, compareRecords)
	index := &directoryIndex{directory.Version, listIDRanges(records), sha256.Sum256(encodeRecords(records)), uint32(measureRecentRecords(records))}
	if index.Digest == old.index.Digest {
		index.Version = old.index.Version
		key.rewindTo(index.Version)
	}
	signedIndex, err := s.signDocument(directoryIndexLabel, index)
	if err != nil {
		return nil, err
	}
	header := binary.BigEndian.AppendUint32([]byte{recordFormat}, uint32(directoryHeaderSize+len(signedIndex))+index.RecentSize)
	return openDirectory(&storedCache{Signed: slices.Concat(header, signedIndex, encodeRecords(records)), Key: key}, nil, s.listHistoryKeys())
}

func (s Signer) listHistoryKeys() (keys []ed25519.PublicKey) {
	for _, record := range s.History {
		keys = append(keys, record.PublicKey)
	}
	return keys
}

func listIDRanges(records []directoryRecord) (ranges [][2]RouterID) {
	for _, record := range slices.SortedFunc(slices.Values(records), func(a, b directoryRecord) int { return cmp.Compare(a.ID, b.ID) }) {
		if last := len(ranges) - 1; last >= 0 && ranges[last][1]+1 == record.ID {
			ranges[last][1] = record.ID
		} else {
			ranges = append(ranges, [2]RouterID{record.ID, record.ID})
		}
	}
	return ranges
}

// measureRecentRecords returns the length of the records in the difference, which ends between two versions.
func measureRecentRecords(records []directoryRecord) (size int) {
	for versionCount := range maxDifferenceVersions {
		end := slices.IndexFunc(records, func(record directoryRecord) bool { return record.Version != records[0].Version })
		if end < 0 {
			break // Whoever lacks the oldest records needs all.
		}
		nextSize := size + len(encodeRecords(records[:end]))
		if versionCount > 0 && nextSize > maxRecentSize {
			break
		}
		size, records = nextSize, records[end:]
	}
	return size
}
