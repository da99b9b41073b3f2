package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The leader commits the claim of a wake, and fails before it has delivered the invite. Its successor lacks the first fragment, and
// so cannot deliver it until the caller has sent it again.
func TestClaimOfAWakeRingsAfterAnElectionOfAMemberWithoutTheInvite(t *testing.T) {
	t.Parallel()
	for _, hasRefreshCopy := range []bool{false, true} {
		for _, action := range []string{"suspension", "roam"} {
			t.Run(fmt.Sprintf("refresh copy %t, %s", hasRefreshCopy, action), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startSubscribedPair(t)
				bob.IgnoresPush = true
				suspendPhone(t, network, bob)
				network.Run(timing.AttemptRecoveryTime)
				leader := network.GetLeader(bob.Identity.Group)
				copies := network.Drop(simnet.From(leader), simnet.AtHop(simnet.LighthouseToLighthouse), isInvite)
				call := startCall(t, alice, bob, simnet.CallOptions{Timeout: time.Minute})
				network.Run(2 * time.Second)
				if hasRefreshCopy {
					copies.Remove()
				}
				network.Run(1500 * time.Millisecond)

				network.Drop(simnet.From(leader), simnet.AtHop(simnet.LighthouseToSpine), isInvite)
				bob.Wake()
				network.WaitUntil(bob.IsRegistered, hasRecordState(network, call, signaling.RecordClaimed))
				crashLeader(network, bob)
				if action == "suspension" {
					require.NoError(t, bob.StartSuspension())
				} else {
					bob.Roam(1)
				}
				require.True(t, network.RunUntil(call.HasRung, 2*timing.MaxRefreshInterval), "the attempt has not rung; reports: %v", getReportStates(call))
			})
		}
	}
}

// A phone has one inbox request in progress, and the leader may leave a fetch unanswered for 10 s.
func TestBusyDoesNotWaitForTheCalleesFetch(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	carol, dave := network.AddPhone("carol"), network.AddPhone("dave")
	network.Register(carol, dave)
	network.Connect(alice, bob)
	network.Run(timing.AttemptRecoveryTime)

	// The record of carol stays pending, and a new leader waits for her next transmission.
	invites := network.Drop(simnet.AtHop(simnet.LighthouseToSpine), isInvite)
	pending := carol.Call(bob)
	network.WaitUntil(hasRecordState(network, pending, signaling.RecordPending))
	carol.PowerOff()
	invites.Remove()
	applyToAll(getLighthouses(network, bob), (*simnet.Router).Restart)
	network.WaitUntil(network.IsReady)
	bob.Roam(1)
	network.Run(time.Second)

	call := dave.Call(bob)
	require.True(t, network.RunUntil(call.HasOutcome, ringTarget), "the caller has no outcome")
	requireOutcome(t, call, phone.OutcomeBusy, phone.ReasonCalleeBusy)
}

func TestWakeRingsForTheCallerThatHasWaitedLongest(t *testing.T) {
	t.Parallel()
	network, alice, bob := startSubscribedPair(t)
	carol := network.AddPhone("carol")
	network.Register(carol)
	suspendPhone(t, network, bob)
	bob.PushLossCount = 1
	first := alice.Call(bob)
	network.Run(timing.PushSchedule[0] - 200*time.Millisecond)
	second := carol.Call(bob)
	network.WaitUntil(func() bool { return first.HasRung() || second.HasRung() })
	require.True(t, first.HasRung(), "the later attempt has rung")
	network.WaitUntil(second.HasOutcome)
	requireOutcome(t, second, phone.OutcomeBusy, phone.ReasonCalleeBusy)
}
