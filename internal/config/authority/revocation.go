package authority

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxViewRevocations bounds the newest revocations, which each lighthouse's view repeats. A network with no
// more than these needs no list.
const maxViewRevocations = 1000

// memberState is the part of the state that concerns memberships.
type memberState struct {
	// Seed derives the keys of the revocation list, the issuer and the roster.
	Seed crypt.Key
	// LongestLifetime is that of any certificate which the authority has signed, or has let an issuer sign.
	LongestLifetime time.Duration
	// LatestExpiry is that of the certificates which RecordMembership has seen. It bounds those from a clock that was ahead.
	LatestExpiry time.Time `json:",omitzero"`
	// HasUnknownLifetimes is set if certificates may exceed both: those of a state format without LongestLifetime,
	// or those that were signed after the backup from which the state was recovered.
	HasUnknownLifetimes bool
	Revocations         revocation.List
	// ExpiredRevocations holds the entries that have left Revocations. They return if the clock was ahead.
	ExpiredRevocations revocation.List `json:",omitempty"`
	// LatestDay is the latest day of any publication.
	LatestDay revocation.Day `json:",omitempty"`
	// UpdateDay is the day of the last publication of a topology or a list.
	UpdateDay revocation.Day
	// OmittedCount is the number of revocations that have left state.RevokedMembers, or were merged from a list.
	OmittedCount uint64
	// ListVersion and ListSigner are those of the last signed list, or zero.
	ListVersion uint64
	ListSigner  ed25519.PublicKey
	// IsListUnwritten is set while the routers need a list whose file has not been written.
	IsListUnwritten bool `json:",omitempty"`
}

// deriveMemberSeed is deterministic, so that a backup of an older format yields the same seed.
func deriveMemberSeed(authorityKey ed25519.PrivateKey) crypt.Key {
	key := crypt.Key(authorityKey.Seed())
	return key.Derive("member seed", nil)
}

// recoverMemberSeed finds the key that was the oldest when the lost state derived its seed. Another seed would
// replace the issuer's keys, and so end every membership that it has signed.
func (a *Authority) recoverMemberSeed() error {
	members, expected := &a.state.Members, a.state.Network.Revocations.Key
	for index := 0; expected != [16]byte{} && expected != members.getListKey(); index++ {
		if index == len(a.state.Keys.Keys) {
			return errors.New("this backup lacks the key of the revocation list and the issuer; restore a newer one")
		}
		members.Seed = deriveMemberSeed(a.state.Keys.Keys[index])
	}
	return nil
}

func (s *state) initializeMembers(hasUnknownLifetimes bool) {
	s.Members = memberState{Seed: deriveMemberSeed(s.Keys.Keys[0]), LongestLifetime: DefaultCertificateLifetime, HasUnknownLifetimes: hasUnknownLifetimes}
	var entries []revocation.Entry
	for index, hash := range s.RevokedMembers {
		expiry := revocation.Unsigned
		if s.Network != nil && index < len(s.Network.RevokedMembers) {
			expiry = revocation.Never
		}
		entries = append(entries, revocation.NewEntry(hash, expiry))
	}
	s.Members.Revocations = revocation.NewList(entries)
}

func (m *memberState) getListKey() crypt.LayerKey {
	key := m.Seed.Derive("revocation list", nil)
	return crypt.LayerKey(key[:])
}

func (m *memberState) countUnsigned() (count int) {
	for entry := range m.Revocations.All() {
		if entry.GetExpiry() == revocation.Unsigned {
			count++
		}
	}
	return count
}

// IssueMembership is IssueMembershipForAddress with the global home.
func (a *Authority) IssueMembership(id identity.ID, displayName string, expiry time.Time) (identity.Certificate, error) {
	return a.IssueMembershipForAddress(identity.Address{ID: id}, displayName, expiry)
}

// IssueMembershipForAddress signs a membership certificate. It must not leave the process until
// [Authority.CoversMembership] is true for the saved state.
func (a *Authority) IssueMembershipForAddress(address identity.Address, displayName string, expiry time.Time) (identity.Certificate, error) {
	switch {
	case a.state.Members.Revocations.Contains(address.ID.Hash()):
		return identity.Certificate{}, fmt.Errorf("identity %s is revoked; the member needs a new identity", address)
	case address.Home.IsRegional() && !a.getPublishedNetwork().HasHome(address.Home):
		return identity.Certificate{}, fmt.Errorf("address %s has home %d, which is not in the published topology", address, address.Home)
	}
	return identity.IssueCertificateForAddress(a.GetIssuingKey(), address, displayName, expiry)
}

// GetRequestedAddress returns the address for which request asks.
func (a *Authority) GetRequestedAddress(request *membership.Request) (identity.Address, error) {
	home, err := a.getPublishedNetwork().FindHome(cmp.Or(request.HomeName, topology.GlobalHomeName))
	return identity.Address{ID: request.ID, Home: home}, err
}

// CoversMembership reports whether every later revocation outlasts a certificate with lifetime and expiry.
// The certificate may use one day of timing.RevocationMargin, so that the state changes at most daily.
func (a *Authority) CoversMembership(lifetime time.Duration, expiry time.Time) bool {
	members := &a.state.Members
	expiry = expiry.Add(-24 * time.Hour)
	return lifetime <= members.LongestLifetime &&
		(expiry.Before(members.LatestExpiry) || revocation.GetDay(expiry.Add(-members.LongestLifetime)) <= members.LatestDay)
}

// RecordMembership makes later revocations outlast a certificate with lifetime and expiry.
func (a *Authority) RecordMembership(lifetime time.Duration, expiry time.Time) {
	a.RecordLifetime(lifetime)
	if expiry.After(a.state.Members.LatestExpiry) {
		a.state.Members.LatestExpiry = expiry.UTC()
	}
}

// RecordLifetime makes later revocations outlast a membership certificate with lifetime.
func (a *Authority) RecordLifetime(lifetime time.Duration) {
	a.state.Members.LongestLifetime = max(a.state.Members.LongestLifetime, lifetime)
}

// DeclareEarlierLifetime bounds the certificates that the state has not recorded. Until then,
// revocations never expire.
func (a *Authority) DeclareEarlierLifetime(lifetime time.Duration) {
	a.RecordLifetime(lifetime)
	a.state.Members.HasUnknownLifetimes = false
}

// RevokeMembers makes lighthouses refuse identities until all their certificates have expired.
func (a *Authority) RevokeMembers(ids ...identity.ID) error {
	hashes := make([][32]byte, 0, len(ids))
	for _, id := range ids {
		if hash := id.Hash(); !a.state.Members.Revocations.Contains(hash) {
			hashes = append(hashes, hash)
		}
	}
	if count := a.state.Members.Revocations.Len() + len(hashes); count > revocation.MaxEntryCount {
		return fmt.Errorf("the revocation list would have %d entries, the limit is %d", count, revocation.MaxEntryCount)
	}
	a.addRevocations(hashes)
	a.trimViewRevocations()
	return nil
}

func (a *Authority) addRevocations(hashes [][32]byte) {
	entries := slices.Collect(a.state.Members.Revocations.All())
	for _, hash := range hashes {
		entries = append(entries, revocation.NewEntry(hash, revocation.Unsigned))
	}
	a.state.Members.Revocations, a.state.RevokedMembers = revocation.NewList(entries), append(a.state.RevokedMembers, hashes...)
}

func (a *Authority) trimViewRevocations() {
	hashes, members := a.state.RevokedMembers, &a.state.Members
	a.state.RevokedMembers = slices.DeleteFunc(slices.Clone(hashes[max(len(hashes)-maxViewRevocations, 0):]), func(hash [32]byte) bool {
		return !members.Revocations.Contains(hash)
	})
	members.OmittedCount += uint64(len(hashes) - len(a.state.RevokedMembers))
	// An earlier release did not count merged entries.
	members.OmittedCount = max(members.OmittedCount, uint64(max(members.Revocations.Len()-len(a.state.RevokedMembers), 0)))
}

// updateExpiries drops the expired entries, and sets the expiry of new ones: a member can renew until the
// revocation is published, however long ago it was recorded.
func (a *Authority) updateExpiries(now time.Time) {
	members, expiry := &a.state.Members, revocation.Never
	members.LatestDay = max(members.LatestDay, members.UpdateDay, revocation.GetDay(now))
	// A clock that is behind would end an entry before its member's certificate.
	if !members.HasUnknownLifetimes && revocation.GetDay(now.AddDate(0, 0, 1)) >= members.LatestDay {
		startTime := slices.MaxFunc([]time.Time{now, a.state.PublishTime}, time.Time.Compare)
		expiry = max(revocation.GetDay(startTime.Add(members.LongestLifetime+timing.RevocationMargin)),
			revocation.GetDay(members.LatestExpiry.Add(timing.RevocationMargin)))
	}
	today, kept := revocation.GetDay(now), make(revocation.List, 0, len(members.Revocations))
	var entries, expired []revocation.Entry
	for entry := range members.Revocations.All() {
		if entry.GetExpiry() == revocation.Unsigned {
			entry = entry.ReplaceExpiry(expiry)
		}
		entries = append(entries, entry)
	}
	for entry := range revocation.NewList(slices.AppendSeq(entries, members.ExpiredRevocations.All())).All() {
		// One publication with a clock that is ahead drops nothing.
		if entry.GetExpiry() >= min(today, members.UpdateDay) {
			kept = append(kept, entry[:]...)
		} else {
			expired = append(expired, entry)
		}
	}
	// No view has the entries that return.
	members.IsListUnwritten = members.IsListUnwritten || members.Revocations.CountMissing(kept, 0) > 0
	slices.SortFunc(expired, func(a, b revocation.Entry) int { return cmp.Compare(b.GetExpiry(), a.GetExpiry()) })
	members.ExpiredRevocations = revocation.NewList(expired[:min(len(expired), max(revocation.MaxEntryCount-kept.Len(), 0))])
	members.Revocations, members.UpdateDay = kept, today
	a.trimViewRevocations()
}

func (a *Authority) signRevocations() ([]byte, error) {
	members, signer := &a.state.Members, a.getSigner()
	members.ListVersion, members.ListSigner = members.ListVersion+1, signer.GetPublicKey()
	members.IsListUnwritten = true
	signed, err := revocation.Sign(signer, members.ListVersion, members.Revocations, members.getListKey())
	if err != nil {
		return nil, err
	}
	return signed.Encode(), nil
}

// assignRevocations returns a new list if the network needs one: for new entries, or because routers will
// stop trusting the signer of the last.
func (a *Authority) assignRevocations(network *topologyfile.Network, now time.Time) (signedList []byte, err error) {
	members := &a.state.Members
	isOutdated := members.countUnsigned() > 0 || !members.ListSigner.Equal(a.getSigner().GetPublicKey())
	a.updateExpiries(now)
	if (isOutdated || members.IsListUnwritten) && (members.ListVersion > 0 || members.OmittedCount > 0) {
		signedList, err = a.signRevocations()
	}
	network.RevokedMembers = a.state.RevokedMembers
	network.Revocations = topology.RevocationView{Key: members.getListKey(), ListVersion: members.ListVersion, OmittedCount: members.OmittedCount}
	network.Revocations.OmitsOnlyExpired = members.OmittedCount > 0 && len(network.RevokedMembers) == members.Revocations.Len()
	return signedList, err
}

// PublishRevocations signs the next version of the revocation list, and returns the path of its update file.
// After an error the Authority must be read again.
func (a *Authority) PublishRevocations(outputDirectory string, now time.Time) (path string, err error) {
	if a.getPublishedNetwork().Revocations.Key != a.state.Members.getListKey() {
		return "", errors.New("no lighthouse has the key of the revocation list; run `mist authority publish` once")
	}
	a.updateExpiries(now)
	signed, err := a.signRevocations()
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return "", err
	}
	// The state is saved first, so that no version is ever signed twice.
	if err := a.saveState(); err != nil {
		return "", err
	}
	path = filepath.Join(outputDirectory, document.GetFileName(topology.KindRevocations))
	if err := textfile.WritePrivate(path, signed); err != nil {
		return "", err
	}
	a.state.Members.IsListUnwritten = false
	return path, a.saveState()
}

// MergeRevocations adds the entries of an update file that was signed after the backup of this state.
func (a *Authority) MergeRevocations(encoded []byte) error {
	verified, err := document.Parse(encoded, &topology.View{Authorities: a.listTrustedKeys()})
	if err != nil {
		return err
	}
	members := &a.state.Members
	list, err := revocation.Open(verified, members.getListKey())
	if err != nil {
		return err
	}
	previousCount := members.Revocations.Len()
	members.Revocations = revocation.NewList(slices.AppendSeq(slices.Collect(list.All()), members.Revocations.All()))
	if addedCount := members.Revocations.Len() - previousCount; addedCount > 0 {
		// A view cannot repeat an entry, which holds only part of a hash, and may omit only older revocations than its first.
		members.OmittedCount += uint64(addedCount + len(a.state.RevokedMembers))
		a.state.RevokedMembers = nil
	}
	// The routers have refused any list that this state signed before the merge.
	members.IsListUnwritten = members.IsListUnwritten || members.Revocations.Len() > list.Len() || members.ListVersion > verified.Version
	members.ListVersion = max(members.ListVersion, verified.Version)
	return nil
}

// CheckRevocationVersion returns an error if one of bundles names a newer list than all of encodedLists, which may then lack revocations.
func (a *Authority) CheckRevocationVersion(encodedLists [][]byte, bundles []InstalledBundle) error {
	var version, expectedVersion uint64
	for _, encoded := range encodedLists {
		verified, err := document.Parse(encoded, &topology.View{Authorities: a.listTrustedKeys()})
		if err != nil {
			return err
		}
		version = max(version, verified.Version)
	}
	for _, installed := range bundles {
		expectedVersion = max(expectedVersion, installed.view.Revocations.ListVersion)
	}
	if version < expectedVersion {
		return fmt.Errorf("revocation list has version %d, expected at least %d; pass the newest %s. If no lighthouse has that version, "+
			"omit the file, and pass it to `mist authority publish-revocations --merge` afterward", version, expectedVersion, document.GetFileName(topology.KindRevocations))
	}
	return nil
}

// recoverRevokedMembers adopts the revocations of the reconstructed network.
func (a *Authority) recoverRevokedMembers() (findings []string) {
	members, network, isInView := &a.state.Members, a.state.Network, map[[32]byte]bool{}
	for _, hash := range a.state.RevokedMembers {
		isInView[hash] = true
	}
	if missing := slices.DeleteFunc(slices.Clone(network.RevokedMembers), func(hash [32]byte) bool { return isInView[hash] }); len(missing) > 0 {
		a.addRevocations(missing)
		findings = append(findings, fmt.Sprintf("more revoked members: %d", len(missing)))
	}
	members.IsListUnwritten = members.IsListUnwritten || members.ListVersion > network.Revocations.ListVersion
	members.OmittedCount = max(members.OmittedCount, network.Revocations.OmittedCount)
	members.ListVersion = max(members.ListVersion, network.Revocations.ListVersion)
	return findings
}
