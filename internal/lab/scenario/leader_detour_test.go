package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The spines prefer one follower, whose own link to its leader is slow. An invite and its claim both cross from that follower.
func TestFollowerAvoidsASlowLinkToItsLeader(t *testing.T) {
	t.Parallel()
	for followerIndex := range topology.LighthouseGroupSize - 1 {
		t.Run(fmt.Sprint(followerIndex), func(t *testing.T) {
			t.Parallel()
			network, _, bob := startPair(t)
			carol := network.AddPhoneInGroup("carol", bob.Identity.Group)
			network.Register(carol)
			leader, members := network.GetLeader(bob.Identity.Group), getLighthouses(network, bob)
			follower := slices.DeleteFunc(slices.Clone(members), func(member *simnet.Router) bool { return member == leader })[followerIndex]
			slowPath := simnet.PathConditions{Delay: 400 * time.Millisecond}
			network.Degrade([]*simnet.Router{follower}, []*simnet.Router{leader}, slowPath)
			network.Degrade([]*simnet.Router{leader}, []*simnet.Router{follower}, slowPath)
			others := slices.DeleteFunc(slices.Clone(members), func(member *simnet.Router) bool { return member == follower })
			network.Degrade(network.GetLevel(topology.Spine), others, simnet.PathConditions{Delay: 60 * time.Millisecond})
			network.Run(time.Minute)
			require.Same(t, leader, network.GetLeader(bob.Identity.Group))

			received := network.Copy(isInvite, simnet.AtHop(simnet.SpineToLighthouse)).Limit(1)
			call := carol.Call(bob)
			require.True(t, network.RunUntil(call.HasRingback, slowPath.Delay))
			require.True(t, simnet.To(follower)(received.Messages[0]), "the invite has not passed the follower, so the test shows nothing")
		})
	}
}
