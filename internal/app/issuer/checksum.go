package issuer

import (
	"fmt"
	"hash/crc32"

	"go.etcd.io/bbolt"
)

// checksumKey, in transaction.metadata, holds the ID of the transaction that wrote it, and the sum of hashEntry over all
// invitations and members. It is void after a transaction that has not updated it, such as one of an earlier release.
var checksumKey = []byte("checksum")

var errWrongChecksum = fmt.Errorf("the file's entries do not match their checksum, so %w", ErrOutdatedDatabase)

// checksumBucket keeps the change of its entries' checksum. Nothing may modify it through a cursor.
type checksumBucket struct {
	*bbolt.Bucket
	checksumDelta uint32
}

// hashEntry returns zero for a nil value, which is that of a missing key.
func hashEntry(key, value []byte) uint32 {
	if value == nil {
		return 0
	}
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

func (b *checksumBucket) Put(key, value []byte) error {
	b.checksumDelta += hashEntry(key, value) - hashEntry(key, b.Get(key))
	return b.Bucket.Put(key, value)
}

func (b *checksumBucket) Delete(key []byte) error {
	b.checksumDelta -= hashEntry(key, b.Get(key))
	return b.Bucket.Delete(key)
}

func (b *checksumBucket) computeChecksum() (checksum uint32) {
	cursor := b.Cursor()
	for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
		checksum += hashEntry(key, value)
	}
	return checksum
}

// readChecksum returns the checksum of the previous transaction, if that has stored one.
func (t *transaction) readChecksum() (checksum uint32, exists bool) {
	numbers := decodeNumbers(t.metadata.Get(checksumKey))
	if len(numbers) != 2 || numbers[0] != uint64(t.id-1) {
		return 0, false
	}
	return uint32(numbers[1]), true
}

// verifyChecksum reads every entry, and starts a checksum if the database has none. It must precede all changes.
func (t *transaction) verifyChecksum() error {
	actual := t.invitations.computeChecksum() + t.members.computeChecksum()
	if expected, exists := t.readChecksum(); exists && actual != expected {
		return errWrongChecksum
	}
	return t.putNumbers(checksumKey, uint64(t.id-1), uint64(actual))
}

// updateChecksum must follow all changes.
func (t *transaction) updateChecksum() error {
	checksum, exists := t.readChecksum()
	if !exists {
		return nil
	}
	return t.putNumbers(checksumKey, uint64(t.id), uint64(checksum+t.invitations.checksumDelta+t.members.checksumDelta))
}
