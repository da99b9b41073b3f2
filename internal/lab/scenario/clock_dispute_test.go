package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLeaderWithADisputedClockTransfersLeadership(t *testing.T) {
	network, _, bob := startPair(t)
	for range 3 {
		leader := network.GetLeader(bob.Identity.Group)
		leader.ClockDispute = node.ClockContradicted
		network.Run(2 * time.Second)
		successor := network.GetLeader(bob.Identity.Group)
		require.True(t, successor != nil && successor != leader, "no other member leads")
		leader.ClockDispute = node.ClockUndisputed
	}
}

func TestLighthouseWithATiedClockDeniesNoMembershipForItsExpiry(t *testing.T) {
	network, _, _ := startPair(t)
	lighthouses := network.GetLevel(topology.Lighthouse)
	applyToAll(lighthouses, func(member *simnet.Router) {
		member.WallClockOffset, member.ClockDispute = simnet.MembershipLifetime, node.ClockTied
	})
	carol := network.AddPhone("carol")
	carol.Login()
	network.Run(10 * time.Second)
	require.Equal(t, phone.StateLoggingIn, carol.GetState())
	applyToAll(lighthouses, func(member *simnet.Router) { member.ClockDispute = node.ClockUndisputed })
	network.Run(time.Minute)
	require.Equal(t, 1, carol.CountEvents(phone.EventDenied))
	applyToAll(lighthouses, func(member *simnet.Router) { member.WallClockOffset = 0 })
}
