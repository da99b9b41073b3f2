package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestAttemptIsReportedIfItsPausedClaimLearnsThatTheCallerIsGone(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	// Without a grant, bob repeats the claim. Its RINGING draws wire.ReasonGone once alice has a new tenure.
	grantLoss := network.Drop(simnet.IsGrant)
	claimCount, call := bob.ClaimCount, startCall(t, alice, bob, longestAttempt)
	network.WaitUntil(func() bool { return bob.ClaimCount > claimCount })
	delay := network.Hold(simnet.AtHop(simnet.PortalToPhone), simnet.To(bob), isInCall)
	alice.Reboot()
	network.WaitUntil(bob.IsIdle) // The claim has paused.
	delay.Release()
	grantLoss.Remove()
	network.Run(timing.MaxAttempt + time.Minute)
	bob.Roam(bob.Region) // Its registration starts a fetch.
	network.Run(time.Minute)
	require.False(t, call.HasRung())
	require.Equal(t, []string{"missed"}, getReportStates(call))
	require.NoError(t, bob.StartSuspension())
	network.WaitUntil(bob.IsSuspended)
}
