package issuer

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"
)

// clockTolerance is the largest difference between two clocks that agree.
const clockTolerance = time.Hour

// uncheckedExpiriesKey, in transaction.metadata, holds the Unix times of the creation and the expiry of each call of
// CreateInvitations, until the service has compared them with a time on which it agrees with a lighthouse.
var uncheckedExpiriesKey = []byte("unchecked expiries")

// expiryCheck is the service's state of that comparison.
type expiryCheck struct {
	// times is the value of uncheckedExpiriesKey after the latest transaction.
	times []uint64
	// agreedTime is from a ping after that transaction, so it follows the true time of each creation. It may be zero.
	agreedTime time.Time
}

func (c *expiryCheck) isDue() bool { return len(c.times) > 0 && !c.agreedTime.IsZero() }

func (t *transaction) readUncheckedExpiries() []uint64 {
	return decodeNumbers(t.metadata.Get(uncheckedExpiriesKey))
}

// correctExpiries counts the lifetime of the codes from a clock that was ahead from check.agreedTime.
func (t *transaction) correctExpiries(check expiryCheck) error {
	stored := t.readUncheckedExpiries()
	if !check.isDue() || len(stored) < len(check.times) || !slices.Equal(stored[:len(check.times)], check.times) {
		return nil
	}
	for times := check.times; len(times) >= 2; times = times[2:] {
		if offset := int64(times[0]) - check.agreedTime.Unix(); offset > int64(clockTolerance/time.Second) {
			if err := t.replaceExpiry(times[1], times[1]-uint64(offset)); err != nil {
				return err
			}
		}
	}
	return t.putNumbers(uncheckedExpiriesKey, stored[len(check.times):]...)
}

func (t *transaction) replaceExpiry(oldExpiry, newExpiry uint64) error {
	prefix, replacements := binary.BigEndian.AppendUint64(nil, oldExpiry), map[string][]byte{}
	cursor := t.invitations.Cursor()
	for id, invitation := cursor.First(); id != nil; id, invitation = cursor.Next() {
		if sealed, hasPrefix := bytes.CutPrefix(invitation, prefix); hasPrefix {
			replacements[string(id)] = append(binary.BigEndian.AppendUint64(nil, newExpiry), sealed...)
		}
	}
	for id, invitation := range replacements {
		if err := t.invitations.Put([]byte(id), invitation); err != nil {
			return err
		}
	}
	return nil
}
