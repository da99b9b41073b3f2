package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// revocationLimit is the time after a revocation from which the member's attempts must not ring.
const revocationLimit = 3 * time.Second

func hasInvite(deliveries []signaling.Delivery) bool {
	return slices.Contains(listKinds(deliveries), signaling.KindInvite)
}

// revokeThirdMember gives the group a revocation that does not stop the caller, as while the caller's own group lacks the list.
func (f *callFixture) revokeThirdMember() { addViewRevocation(f.fixture, f.newPhone(3)) }

func TestAttemptOfARevokedCallerIsNotDeliveredToALaterWake(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	addViewRevocation(f.fixture, f.caller)
	f.run(revocationLimit)
	require.False(t, hasInvite(f.wakeCallee(testNonce)), "the revoked member's invite is delivered")
	require.Equal(t, signaling.RecordPending, f.lookupRecord(invite).State)
}

func TestAttemptOfARevokedCallerGetsNoLaterClaim(t *testing.T) {
	f := newCallFixture(t)
	invite := f.newInvite(f.callee)
	claim := newClaim(invite, testNonce, f.deliverInvite(invite))
	addViewRevocation(f.fixture, f.caller)
	f.run(revocationLimit)
	f.exchange(f.callee, claim)
	require.Empty(t, f.toCallee)
}

func TestSilentAttemptIsWithheldOnlyWhileARevocationSpreads(t *testing.T) {
	for delay, isDelivered := range map[time.Duration]bool{timing.RevocationSpreadTime / 2: false, timing.RevocationSpreadTime: true} {
		f := newCallFixture(t)
		f.suspendCallee()
		f.revokeThirdMember()
		f.run(delay)
		f.exchange(f.caller, f.newInvite(f.callee))
		f.run(revocationLimit)
		require.Equal(t, isDelivered, hasInvite(f.wakeCallee(testNonce)), "%v after the revocation", delay)
	}
}

func TestNewRevocationListWithholdsASilentAttempt(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	f.exchange(f.caller, f.newInvite(f.callee))
	f.SetRevocations(nil, 1)
	f.run(revocationLimit)
	require.False(t, hasInvite(f.wakeCallee(testNonce)))
}

func TestWithheldAttemptRingsAtItsNextTransmission(t *testing.T) {
	f := newCallFixture(t)
	f.suspendCallee()
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.revokeThirdMember()
	f.run(revocationLimit)
	require.False(t, hasInvite(f.wakeCallee(testNonce)))
	invite.Age += revocationLimit
	f.requireRing(invite)
}
