package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

func TestMemberThatWasDownLearnsOfTheEndOfASubscription(t *testing.T) {
	t.Parallel()
	network, alice, bob := startApplication(t, 0)
	require.NoError(t, waitForResult(network, bob.Suspend(time.Minute)))
	id, leader := &bob.Phone.Identity.ID, network.GetLeader(bob.Phone.Identity.Group)
	var follower *simnet.Router
	for _, member := range getLighthouses(network, bob.Phone) {
		if member != leader {
			follower = member
		}
	}
	follower.Crash()
	network.Run(5 * time.Second)
	endSubscription(t, network, alice, bob)
	follower.Restart()
	network.WaitUntil(follower.IsReady)
	network.Run(time.Second)
	binding, _ := follower.GetReplica().Lookup(id)
	require.True(t, binding.PushToken.GetStatus().IsGone, "the follower has the ended subscription")
	require.ErrorIs(t, waitForResult(network, bob.Suspend(time.Minute)), phone.ErrSubscriptionGone)
}
