package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// returnedLeaderSeedCount covers the seeds in which the returned member gets a copy of the first fragment, or loses the election.
const returnedLeaderSeedCount = 20

// startLongInviteDuringRestarts starts an attempt of 16 KB while one follower of the callee's group is down. That follower returns after
// the receipt, and the leader then restarts. The result third is the member that has not restarted.
func startLongInviteDuringRestarts(t *testing.T, seed uint64, timeout time.Duration) (network *simnet.Network, call *simnet.Call, callee *simnet.Phone, third *simnet.Router) {
	t.Helper()
	network, alice, _ := startSeededPair(t, seed)
	callee = network.AddPhoneInGroup("callee", alice.Identity.Group%2+1)
	network.Register(callee)
	network.Run(10 * time.Second)
	leader := network.GetLeader(callee.Identity.Group)
	followers := slices.DeleteFunc(slices.Clone(getLighthouses(network, callee)), func(r *simnet.Router) bool { return r == leader })
	followers[0].Crash()
	network.Run(time.Second)

	callee.ExtraDelay = 200 * time.Millisecond
	call = startCall(t, alice, callee, simnet.CallOptions{DescriptionSize: 16384, Timeout: timeout})
	network.WaitUntil(func() bool { return call.HasReceipt })
	network.Run(20 * time.Millisecond)
	followers[0].Restart()
	network.WaitUntil(followers[0].IsReady)
	crashLeader(network, callee)
	leader.Restart()
	network.WaitUntil(leader.IsReady)
	return network, call, callee, followers[1]
}

func TestLongInviteRingsPromptlyUnderALeaderThatHasJustReturned(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call does not ring within 4 s", func(t *testing.T) {
		for seed := range uint64(returnedLeaderSeedCount) {
			network, call, _, _ := startLongInviteDuringRestarts(t, seed, 30*time.Second)
			require.True(t, network.RunUntil(call.HasRung, 4*time.Second), "the call does not ring within 4 s")
		}
	})
}

func TestLongInviteRingsOrIsReportedDuringARollingRestart(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call neither rings nor is reported", func(t *testing.T) {
		for seed := range uint64(returnedLeaderSeedCount) { // About 6 in 10 fail.
			network, call, callee, third := startLongInviteDuringRestarts(t, seed, 4500*time.Millisecond)
			third.Crash()
			third.Restart()
			network.Run(30 * time.Second)
			callee.Login()
			network.Run(20 * time.Second)
			require.True(t, call.HasRung() || call.IsReported(), "the call neither rings nor is reported")
		}
	})
}
