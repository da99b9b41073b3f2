// Package issuer is the online signer of membership certificates. It talks only to lighthouses, so it never
// sees a phone's address, portal or region. Its database holds no readable code, name or identity.
package issuer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// expirySize is the length of the Unix time that starts a stored invitation.
const expirySize = 8

// Issuer decides requests. Several processes may share its database.
type Issuer struct {
	file     *servicefile.Issuer
	keys     *enrollment.Keys
	database Database
	random   *crypt.Random
}

// New returns the issuer that file describes.
func New(file *servicefile.Issuer, database Database) *Issuer {
	return &Issuer{file, enrollment.DeriveKeys(crypt.Key(file.Seed), file.ChannelGeneration), database, crypt.NewRandom()}
}

// GetChannelKey returns the key that the issuer shares with the lighthouses.
func (i *Issuer) GetChannelKey() crypt.LayerKey { return i.keys.Channel }

func hasExpired(invitation []byte, now time.Time) bool {
	return len(invitation) < expirySize || now.Unix() >= int64(binary.BigEndian.Uint64(invitation))
}

func (t *transaction) putInvitation(secret *enrollment.Secret, expiry []byte, record *enrollment.Record) error {
	id, key := secret.GetID(), secret.GetRecordKey()
	return t.invitations.Put(id[:], key.SealStored(slices.Clone(expiry), crypt.Uplink, record.Encode()))
}

// CreateInvitations stores one code for each of records, which must be valid, or none. It also deletes the
// invitations that have expired both at now and at the confirmed time.
func (i *Issuer) CreateInvitations(records []enrollment.Record, now, expiry time.Time) ([]enrollment.Code, error) {
	codes, indexByID := make([]enrollment.Code, len(records)), make(map[string]int, len(records))
	for index := range codes {
		codes[index] = enrollment.NewCode(i.keys.Channel, i.random)
		codes[index].OfferedHome = records[index].Home
		id := codes[index].Secret.GetID()
		indexByID[string(id[:])] = index
	}
	return codes, i.database.runTransaction(func(t *transaction) error {
		if err := errors.Join(deleteExpired(&t.invitations, t.limitToConfirmedTime(now)), deleteExpired(t.cancellations, t.limitToConfirmedTime(now))); err != nil {
			return err
		}
		// bbolt splits pages only at the commit, so keys in random order would take quadratic time.
		for _, id := range slices.Sorted(maps.Keys(indexByID)) {
			index := indexByID[id]
			if err := t.putInvitation(&codes[index].Secret, binary.BigEndian.AppendUint64(nil, uint64(expiry.Unix())), &records[index]); err != nil {
				return err
			}
		}
		return t.putNumbers(uncheckedExpiriesKey, append(t.readUncheckedExpiries(), uint64(now.Unix()), uint64(expiry.Unix()))...)
	})
}

// expiringBucket is a bucket whose values start with an expiry.
type expiringBucket interface {
	Cursor() *bbolt.Cursor
	Delete(key []byte) error
}

func deleteExpired(bucket expiringBucket, now time.Time) error {
	var expiredIDs [][]byte
	cursor := bucket.Cursor()
	for id, invitation := cursor.First(); id != nil; id, invitation = cursor.Next() {
		if hasExpired(invitation, now) {
			expiredIDs = append(expiredIDs, id)
		}
	}
	for _, id := range expiredIDs {
		if err := bucket.Delete(id); err != nil {
			return err
		}
	}
	return nil
}

// decideRequest returns a reply that may be sent once t has committed. A redemption must have its row committed first.
func (i *Issuer) decideRequest(t *transaction, request *enrollment.Request, now time.Time) (reply enrollment.Reply, err error) {
	var record *enrollment.Record
	if request.IsRenewal {
		record = i.checkRenewal(t, &request.Certificate, now)
	} else {
		record, err = i.redeemInvitation(t, request, now)
	}
	if record == nil || err != nil {
		return reply, err
	}
	if err := i.recordMember(t, record); err != nil {
		return reply, err
	}
	expiry := now.Add(i.file.Lifetime + enrollment.GetExtension(record.Home)).Truncate(timing.GetMembershipSchedule(i.file.Lifetime).ExpiryStep)
	// Signing fails only for a name that no honest signer has certified, which must not abort the batch.
	certificate, signingErr := identity.IssueCertificateForAddress(i.keys.Signing, record.GetAddress(), record.DisplayName, expiry)
	return enrollment.Reply{IsGranted: signingErr == nil, Certificate: certificate}, nil
}

// findInvitation is the database's check of a redemption, and returns a nil record for a refusal. The identity that redeemed a code may
// repeat that with the same home, because a reply can be lost.
func (i *Issuer) findInvitation(t *transaction, request *enrollment.Request, now time.Time) (secret enrollment.Secret, record *enrollment.Record, expiry []byte) {
	secret, isAuthentic := request.Secret.Open(i.keys.Exchange, request.NewMember)
	record, expiry = t.getInvitation(&secret)
	// The zero identity marks an unused code, and is a point of low order for which anyone can sign.
	isValid := isAuthentic && record != nil && !hasExpired(expiry, now) && request.NewMember.ID != identity.ID{}
	if !isValid || !admitsAddress(record, request.NewMember) {
		return secret, nil, nil
	}
	return secret, record, expiry
}

func admitsAddress(invitation *enrollment.Record, address identity.Address) bool {
	if invitation.ID != (identity.ID{}) {
		return address == invitation.GetAddress()
	}
	return address.Home == topology.GlobalHome || address.Home == invitation.Home
}

// proposeRedemption returns nil for a refusal, and changes nothing.
func (i *Issuer) proposeRedemption(t *transaction, request *enrollment.Request, now time.Time) *proposal {
	secret, record, expiry := i.findInvitation(t, request, now)
	if record == nil {
		return nil
	}
	return i.proposeRow(secret.GetID(), request.NewMember.ID, expiry, now)
}

// redeemInvitation returns nil for a refusal.
func (i *Issuer) redeemInvitation(t *transaction, request *enrollment.Request, now time.Time) (*enrollment.Record, error) {
	secret, record, expiry := i.findInvitation(t, request, now)
	if record == nil {
		return nil, nil
	}
	record.ID, record.Home = request.NewMember.ID, request.NewMember.Home
	return record, t.putInvitation(&secret, expiry, record)
}

// checkRenewal returns nil for a refusal. It repeats the lighthouse's checks other than revocation, so that
// a seized lighthouse creates no member. An earlier key may have been seized, so its certificates count only
// for a recorded member.
func (i *Issuer) checkRenewal(t *transaction, certificate *identity.Certificate, now time.Time) *enrollment.Record {
	record := &enrollment.Record{ID: certificate.GetID(), DisplayName: certificate.GetDisplayName(), Home: certificate.GetHome()}
	signers := append([]ed25519.PublicKey{ed25519.PublicKey(i.keys.Signing[ed25519.SeedSize:])}, i.file.Authorities...)
	if t.members.Get(hashMember(record)) != nil {
		signers = append(signers, i.file.EarlierKeys...)
	}
	if !now.Before(certificate.GetExpiry()) || !certificate.Verify(signers) {
		return nil
	}
	return record
}

func hashMember(record *enrollment.Record) []byte {
	label := []byte("mist/2 issuer member")
	if record.Home.IsRegional() {
		label = binary.BigEndian.AppendUint16([]byte("mist/4 issuer regional member"), uint16(record.Home))
	}
	digest := sha256.Sum256(slices.Concat(label, record.ID[:], []byte(record.DisplayName)))
	return digest[:16]
}

// recordMember keeps an existing roster entry unless record has a note, which no renewal does.
func (i *Issuer) recordMember(t *transaction, record *enrollment.Record) (err error) {
	key, value := hashMember(record), noRosterEntry
	if len(i.file.RosterKey) > 0 {
		if record.Note == "" && len(t.members.Get(key)) > len(noRosterEntry) {
			return nil
		}
		value, err = record.SealRosterEntry([32]byte(i.file.RosterKey), i.random)
		if err != nil {
			return err
		}
	}
	return t.members.Put(key, value)
}
