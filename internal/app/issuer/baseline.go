package issuer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// Codes that were spent or canceled in database formats 1 and 2 have no rows, and such a file does not even show which they are.
// One row, the baseline, therefore commits a hash of all invitations at the conversion. A restored snapshot from before it has
// another hash, unless it has the same invitations.

// The keys of transaction.metadata: that hash until its row is committed, and a flag for a file that a lighthouse has shown to be outdated.
var baselineKey, outdatedKey = []byte("baseline"), []byte("missing checkpoint")

var errRefutedDatabase = fmt.Errorf("the lighthouses know a transaction that the file lacks, so %w", ErrOutdatedDatabase)

// baselineCodeID takes the role of a code's ID, which is a hash and so never zero.
var baselineCodeID [16]byte

// convertFromFormat2 must precede all changes.
func (t *transaction) convertFromFormat2() error {
	hash, cursor := sha256.New(), t.invitations.Cursor()
	for id, invitation := cursor.First(); id != nil; id, invitation = cursor.Next() {
		hash.Write(id)
		hash.Write(invitation)
	}
	err := t.metadata.Put(baselineKey, hash.Sum(nil))
	if t.metadata.Get(historyKey) == nil {
		err = errors.Join(err, t.putNumbers(historyKey, 1)) // The file precedes every checkpoint.
	}
	for _, unusedKey := range []string{"unconfirmed cancellation", "invitation channels", "established quorum", "starting set"} {
		err = errors.Join(err, t.metadata.Delete([]byte(unusedKey)))
	}
	return err
}

// readBaseline returns nil if the database needs no baseline, or has committed it.
func (i *Issuer) readBaseline(t *transaction, now time.Time) *proposal {
	stored := t.metadata.Get(baselineKey)
	if stored == nil {
		return nil
	}
	var hash identity.ID
	copy(hash[:], stored)
	return newProposal(baselineCodeID, i.keys.NewCodeRow(baselineCodeID, hash, now.Add(timing.MaxInvitationLifetime)))
}

// resolveBaseline records whether the committed baseline is this database's. If not, every later transaction fails.
func (t *transaction) resolveBaseline(isOwn bool) error {
	if isOwn {
		return t.metadata.Delete(baselineKey)
	}
	return t.putNumbers(outdatedKey, 1)
}
