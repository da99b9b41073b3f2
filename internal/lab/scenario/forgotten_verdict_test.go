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

// countPushesAfterMissedCall lets a call wake a killed phone, which shows it as missed and suspends. While the caller
// retransmits, restartCount members of the callee's group restart in turn.
func countPushesAfterMissedCall(t *testing.T, restartCount int) int {
	t.Helper()
	network, alice, bob := startSubscribedPair(t)
	bob.PowerOff()
	call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
	network.WaitUntil(func() bool { return len(call.Misses) > 0 }, bob.IsRegistered)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	pushCount := bob.PushCount
	for _, member := range getLighthouses(network, bob)[:restartCount] {
		member.Crash()
		member.Restart()
		network.WaitUntil(network.IsReady)
		network.Run(time.Second)
	}
	require.False(t, call.HasOutcome())
	network.Run(2 * timing.InviteHoldTime)
	require.Len(t, call.Misses, 1)
	return bob.PushCount - pushCount
}

func TestRestartOfTwoMembersAfterAVerdictCausesNoPush(t *testing.T) {
	require.Zero(t, countPushesAfterMissedCall(t, 2), "a push followed the verdict")
}

func TestRollingRestartAfterAVerdictCausesNoPush(t *testing.T) {
	knownissue.ExpectFailure(t, "a push followed the verdict", func(t *testing.T) {
		require.Zero(t, countPushesAfterMissedCall(t, 3), "a push followed the verdict")
	})
}

// rejectCallAndKillCallee lets callee reject call, suspend and exit. The caller receives the rejection.
func rejectCallAndKillCallee(t *testing.T, network *simnet.Network, callee *simnet.Phone, call *simnet.Call) {
	t.Helper()
	require.NoError(t, call.Reject())
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeRejected, phone.ReasonDeclined)
	network.Run(300 * time.Millisecond)
	suspendPhone(t, network, callee)
	callee.IgnoresPush = true
	callee.PowerOff()
}

func TestRestoredBackupDoesNotShowARejectedCallAfterAPauseOfTheLeader(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	backup, leader := bob.Record, network.GetLeader(bob.Identity.Group)
	leader.Pause()
	network.Run(5100 * time.Millisecond)
	leader.Resume()
	call := alice.Call(bob)
	network.WaitUntil(call.HasRung)
	network.Run(4 * time.Second)
	rejectCallAndKillCallee(t, network, bob, call)
	network.Run(25 * time.Second)
	bob.Record = backup
	bob.Wake()
	network.Run(30 * time.Second)
	require.Empty(t, call.Misses, "the call was shown as missed after its ring")
}

func TestRestoredBackupDoesNotShowACallWhoseVerdictAMemberHasMissed(t *testing.T) {
	knownissue.ExpectFailure(t, "shown as missed after its ring", func(t *testing.T) {
		network, alice, bob := startSubscribedPair(t)
		suspendPhone(t, network, bob)
		backup := bob.Record
		bob.IgnoresPush = true
		call := alice.Call(bob)
		network.Run(300 * time.Millisecond)
		outage := network.Isolate(getLighthouses(network, bob)[0])
		bob.Wake()
		network.WaitUntil(call.HasRung)
		rejectCallAndKillCallee(t, network, bob, call)
		network.Run(20 * time.Second)
		outage.Heal()
		network.Run(2 * time.Second)
		bob.Record = backup
		bob.Wake()
		network.Run(30 * time.Second)
		require.Empty(t, call.Misses, "the call was shown as missed after its ring")
	})
}
