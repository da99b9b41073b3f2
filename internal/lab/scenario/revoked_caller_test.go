package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// revocationLimit is the time after the last group's revocation from which the member's attempts must not ring.
const revocationLimit = 3 * time.Second

// requireNoRingAtALateWake revokes a waiting caller in its own group, spreadTime after the group of its sleeping callee.
func requireNoRingAtALateWake(t *testing.T, spreadTime time.Duration) {
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	bob.IgnoresPush = true
	network.RevokeMember(alice.Identity, bob.Identity.Group)
	network.Run(spreadTime)
	call := alice.Call(bob)
	network.Run(time.Second)
	require.Positive(t, bob.PushCount)
	network.RevokeMember(alice.Identity, alice.Identity.Group)
	network.Run(revocationLimit)
	bob.Wake()
	require.False(t, network.RunUntil(call.HasRung, 10*time.Second), "the revoked member's attempt rings")
}

func TestRevokedCallerDoesNotRingALaterWake(t *testing.T) {
	t.Parallel()
	requireNoRingAtALateWake(t, timing.RevocationSpreadTime/2)
}

func TestRevokedCallerDoesNotRingIfItsGroupGetsTheListLate(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the revoked member's attempt rings", func(t *testing.T) {
		requireNoRingAtALateWake(t, 2*timing.RevocationSpreadTime)
	})
}

func TestRevokedCallerDoesNotRingAfterADelayedGrant(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the revoked member's attempt rings", func(t *testing.T) {
		network, alice, bob := startPair(t)
		grants := network.Hold(simnet.To(bob), isInCall)
		call := alice.Call(bob)
		network.WaitUntil(call.HasRingback)
		network.RevokeMember(alice.Identity, bob.Identity.Group)
		network.RevokeMember(alice.Identity, alice.Identity.Group)
		network.Run(revocationLimit)
		require.False(t, call.HasRung(), "the grant is not delayed")
		grants.Release()
		require.False(t, network.RunUntil(call.HasRung, 10*time.Second), "the revoked member's attempt rings")
	})
}

func TestRevokedCallerDoesNotRingAfterTheDelayedClaimOfALongInvite(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the revoked member's attempt rings", func(t *testing.T) {
		network, alice, bob := startPair(t)
		bob.ScreenCaller = func(phone.Caller) phone.Screening { return phone.ScreeningDefer }
		call := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 2000})
		network.Run(time.Second)
		network.RevokeMember(alice.Identity, bob.Identity.Group)
		network.RevokeMember(alice.Identity, alice.Identity.Group)
		network.Run(revocationLimit)
		setScreening(bob, phone.ScreeningRing)
		bob.ResumePostponedInvites()
		require.False(t, network.RunUntil(call.HasRung, 10*time.Second), "the revoked member's attempt rings")
	})
}

// The caller of a long invite backs off once its callee has acknowledged a fragment, and each claim follows a transmission by a round trip.
func TestLongInviteOnASlowLinkRingsAsSoonAfterTheRevocationOfAnotherMember(t *testing.T) {
	t.Parallel()
	measureRingDelay := func(seed uint64, hasRevocation bool) time.Duration {
		network, alice, bob := startSeededPair(t, seed)
		carol := network.AddPhone("carol")
		alice.ExtraDelay, bob.ExtraDelay = time.Second, 1500*time.Millisecond
		alice.Roam(1)
		bob.Roam(2)
		network.Run(time.Minute)
		if hasRevocation {
			network.RevokeMember(carol.Identity, bob.Identity.Group)
		}
		call, startTime := startCall(t, alice, bob, simnet.CallOptions{DescriptionSize: 5000}), network.GetTime()
		require.True(t, network.RunUntil(call.HasRung, timing.MaxAttempt), "the call does not ring, with hasRevocation %t", hasRevocation)
		return network.GetTime() - startTime
	}
	for seed := range uint64(6) {
		require.Less(t, measureRingDelay(seed, true), measureRingDelay(seed, false)+2*time.Second, "seed %d", seed)
	}
}
