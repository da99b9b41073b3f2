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

// correctedExpiriesKey holds those two times and the corrected expiry, while reviewCorrections may undo the correction.
var correctedExpiriesKey = []byte("corrected expiries")

// expiryCheck is the service's state of that comparison.
type expiryCheck struct {
	// times is the value of uncheckedExpiriesKey after the latest transaction.
	times []uint64
	// corrections is the value of correctedExpiriesKey after that transaction.
	corrections []uint64
	// agreedTime is from a ping after that transaction, so it follows the true time of each creation. It may be zero.
	agreedTime time.Time
	// agreedBoot was read at agreedTime.
	agreedBoot bootReading
	// reversibleCorrections is the value of reversibleCorrectionsKey after that transaction.
	reversibleCorrections []uint64
}

func (c *expiryCheck) isDue() bool { return len(c.times) > 0 && !c.agreedTime.IsZero() }

func (t *transaction) readExpiryCheck() expiryCheck {
	return expiryCheck{
		times: t.readUncheckedExpiries(), corrections: decodeNumbers(t.metadata.Get(correctedExpiriesKey)),
		reversibleCorrections: decodeNumbers(t.metadata.Get(reversibleCorrectionsKey)),
	}
}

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
			if err := t.applyCorrection(times[0], times[1], times[1]-uint64(offset), check.agreedBoot); err != nil {
				return err
			}
		}
	}
	return t.putNumbers(uncheckedExpiriesKey, stored[len(check.times):]...)
}

func (t *transaction) applyCorrection(creationTime, expiry, correctedExpiry uint64, boot bootReading) error {
	corrections := decodeNumbers(t.metadata.Get(correctedExpiriesKey))
	reversible := decodeNumbers(t.metadata.Get(reversibleCorrectionsKey))
	for slices.Contains(corrections, correctedExpiry) || slices.Contains(reversible, correctedExpiry) {
		correctedExpiry++ // Only the expiry identifies the codes of a correction.
	}
	if err := t.replaceExpiry(expiry, correctedExpiry); err != nil {
		return err
	}
	if err := t.putNumbers(reversibleCorrectionsKey, append(reversible, creationTime, expiry, correctedExpiry, boot.id, uint64(boot.unixTime))...); err != nil {
		return err
	}
	return t.putNumbers(correctedExpiriesKey, append(corrections, creationTime, expiry, correctedExpiry)...)
}

// reviewCorrections undoes a correction if the service's clock, now, has skipped to the creation time: the agreeing clocks were
// behind. The codes are then checked again. Once that clock has expired the codes or approached their creation, only
// revertRefutedCorrections undoes one.
func (t *transaction) reviewCorrections(now time.Time) error {
	corrections := decodeNumbers(t.metadata.Get(correctedExpiriesKey))
	if !isReviewDue(corrections, now) {
		return nil
	}
	var remaining []uint64
	for ; len(corrections) >= 3; corrections = corrections[3:] {
		creationTime, expiry, correctedExpiry := corrections[0], corrections[1], corrections[2]
		if !isReviewDue(corrections[:3], now) {
			remaining = append(remaining, corrections[:3]...)
		} else if now.Add(clockTolerance/2).Unix() >= int64(creationTime) {
			if err := t.revertCorrection(creationTime, expiry, correctedExpiry); err != nil {
				return err
			}
		}
	}
	return t.putNumbers(correctedExpiriesKey, remaining...)
}

// revertCorrection restores expiry, and has the codes checked again.
func (t *transaction) revertCorrection(creationTime, expiry, correctedExpiry uint64) error {
	if err := t.replaceExpiry(correctedExpiry, expiry); err != nil {
		return err
	}
	return t.putNumbers(uncheckedExpiriesKey, append(t.readUncheckedExpiries(), creationTime, expiry)...)
}

// isReviewDue reports whether reviewCorrections would remove one of corrections at now.
func isReviewDue(corrections []uint64, now time.Time) bool {
	for ; len(corrections) >= 3; corrections = corrections[3:] {
		if now.Add(clockTolerance).Unix() >= int64(corrections[0]) || now.Unix() >= int64(corrections[2]) {
			return true
		}
	}
	return false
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
