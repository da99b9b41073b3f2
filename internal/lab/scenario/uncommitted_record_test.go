package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// separateLeader cuts the leader of p's group off from its followers. It keeps its lease for a moment, and commits nothing.
func separateLeader(network *simnet.Network, p *simnet.Phone) *simnet.Partition {
	leader := network.GetLeader(p.Identity.Group)
	followers := slices.DeleteFunc(getLighthouses(network, p), func(member *simnet.Router) bool { return member == leader })
	return network.Separate(simnet.ToNodes(leader), simnet.ToNodes(followers...))
}

// The push precedes the commit, which never follows. Only the deposed leader knows the attempt.
func TestPushedAttemptIsReportedIfItsLeaderIsDeposedBeforeTheCommit(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	network.Run(10 * time.Second)
	partition := separateLeader(network, bob)
	call := alice.Call(bob)
	network.WaitUntil(func() bool { return bob.PushCount > 0 })
	alice.PowerOff()
	network.WaitUntil(bob.IsRegistered)
	suspendPhone(t, network, bob)
	network.Run(2 * time.Minute)
	require.False(t, call.HasRecord)
	partition.Heal()
	requireMissedOnce(t, network, call)
	require.Equal(t, []string{"missed"}, getReportStates(call))
}

func TestAttemptThatReachesAGroupWithoutAQuorumIsReported(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	suspendPhone(t, network, bob)
	members := getLighthouses(network, bob)
	members[0].CutPower()
	members[1].Pause()
	network.Run(10 * time.Second)
	call := alice.Call(bob)
	network.WaitUntil(call.HasOutcome)
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonUnavailable)
	network.Run(3 * time.Minute)
	members[1].Resume()
	requireMissedOnce(t, network, call)
	bob.PowerOff()
	laterCall := runShortAttempt(t, network, alice, bob)
	requireMissedOnce(t, network, laterCall)
	require.GreaterOrEqual(t, laterCall.Reports[0].Event.Time.Sub(call.Reports[0].Event.Time), 3*time.Minute, "the report has the time of its commit")
}

// The member returns after the group has erased the call's ID, and so finds no record of it.
func TestMemberThatHasMissedARingDoesNotReportItsAttempt(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*simnet.Machine){"pause": (*simnet.Machine).Pause, "stopped clock": (*simnet.Machine).StopClock} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startSubscribedPair(t)
			leader := network.GetLeader(bob.Identity.Group)
			follower := slices.DeleteFunc(getLighthouses(network, bob), func(member *simnet.Router) bool { return member == leader })[0]
			invites := network.Hold(simnet.To(bob), isInvite)
			call := alice.Call(bob)
			network.WaitUntil(invites.HasMatched)
			interrupt(&follower.Machine)
			isolation := network.Isolate(follower)
			invites.Release()
			network.WaitUntil(call.HasRung)
			require.NoError(t, call.Reject())
			network.Run(timing.UncommittedLifetime - time.Minute)
			// The erasure depends on the phase of the sweeps.
			require.True(t, network.RunUntil(func() bool { return network.GetRecord(call).State == 0 }, 30*time.Second), "the call ID has not been erased")
			bob.Reboot() // Its process may still remember the ring.
			isolation.Heal()
			follower.Resume()
			network.Run(time.Minute)
			require.Zero(t, network.CountRecords(bob.Identity))
			require.Empty(t, call.Reports)
		})
	}
}

// The callee of an anonymous call has no query, so only the end record of the CANCEL ends its call.
func TestCancelIsStoredIfItsLeaderIsDeposedAfterTheReceipt(t *testing.T) {
	t.Parallel()
	network, bob, alice := startSubscribedPair(t)
	network.Run(time.Minute)
	responses := network.Drop(simnet.IsResponseTo(alice))
	call := startCall(t, alice, bob, simnet.CallOptions{WithholdCallerID: true})
	network.WaitUntil(call.HasRung)
	require.NoError(t, call.Answer())
	calleeFrames := network.Drop(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay))
	cancels := network.Drop(isInvite, simnet.AtHop(simnet.LighthouseToSpine))
	network.Run(time.Second)
	responses.Remove()
	partition := separateLeader(network, bob)
	require.NoError(t, call.Cancel())
	require.NoError(t, alice.StartSuspension())
	require.True(t, network.RunUntil(alice.IsSuspended, time.Second), "the CANCEL has had no receipt")
	network.Run(10 * time.Second)
	cancels.Remove()
	calleeFrames.Remove()
	require.False(t, call.HasEnded())
	partition.Heal()
	require.True(t, network.RunUntil(call.HasEnded, 10*time.Second), "the answered call has not ended")
}
