package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func hashMember(phone *testPhone) [32]byte {
	id := phone.privateKey.GetID()
	return id.Hash()
}

// omitRevocations leaves only newest in the view, which then needs list version 2.
func (f *fixture) omitRevocations(newest [32]byte) {
	f.view.RevokedMembers, f.view.Revocations.ListVersion, f.view.Revocations.OmittedCount = [][32]byte{newest}, 2, 1
}

func (f *fixture) getRegistrationRefusal(phone *testPhone) wire.Reason {
	sent := f.sendRegistration(phone, signaling.EnvelopeFull)
	require.Len(f.t, sent, 1)
	return f.openDelivery(phone, sent[0]).Refusal.Reason
}

func TestLighthouseThatStartsWithoutTheRevocationListAdmitsNobody(t *testing.T) {
	f := newFixture(t)
	revoked, other := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	newest := [32]byte{1}
	f.omitRevocations(newest)
	f.Lighthouse = New(f.Environment, f.view, f.keyring, f.replica)
	f.members[f.view.Self.ID] = member{f.Lighthouse, f.network}

	f.submit(revoked, wire.ClassInvite, f.newInvite(other))
	require.Equal(t, wire.ReasonOverload, f.takeDelivery(revoked).Refusal.Reason)
	require.Equal(t, wire.ReasonUnavailable, f.getRegistrationRefusal(revoked))
	f.run(time.Second)
	require.False(t, f.network.Status.Ready)
	require.True(t, f.GetCondition(f.now).LacksRevocations)

	// An older list is sufficient if it has the view's oldest revocation.
	f.SetRevocations(revocation.NewList([]revocation.Entry{revocation.NewEntry(hashMember(revoked), revocation.Never), revocation.NewEntry(newest, revocation.Never)}), 1)
	f.skipNotices()
	require.Equal(t, wire.ReasonDenied, f.getRegistrationRefusal(revoked))
	require.Zero(t, f.getRegistrationRefusal(other))
	require.True(t, f.network.Status.Ready)
}

func TestRevocationOutlastsItsViewUntilTheListArrives(t *testing.T) {
	f := newFixture(t)
	revoked := f.newPhone(1)
	f.view.RevokedMembers = [][32]byte{hashMember(revoked)}
	f.SetView(f.now, f.view)
	f.omitRevocations([32]byte{1})
	f.SetView(f.now, f.view)
	require.Equal(t, wire.ReasonDenied, f.getRegistrationRefusal(revoked))
	require.Zero(t, f.getRegistrationRefusal(f.newPhone(2)))
}

func TestRunningLighthouseWithoutTheRevocationListAdmitsNoRegistration(t *testing.T) {
	f := newFixture(t)
	phone := f.register(f.newPhone(1), full)
	// The view omits a revocation that no earlier view had, which may be this member's.
	f.omitRevocations([32]byte{1})
	for range 2 {
		f.SetView(f.now, f.view)
		require.Equal(t, wire.ReasonUnavailable, f.getRegistrationRefusal(phone), "the registration was accepted without the list")
	}
	f.SetRevocations(nil, 2)
	require.Zero(t, f.getRegistrationRefusal(phone))
}

func TestExpiredRevocationsNeedNoList(t *testing.T) {
	f := newFixture(t)
	f.omitRevocations([32]byte{1})
	f.view.Revocations.OmitsOnlyExpired = true
	require.False(t, New(f.Environment, f.view, f.keyring, f.replica).GetCondition(f.now).LacksRevocations)
}
