package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLeaderWithADisputedClockTransfersLeadership(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	for range 3 {
		leader := network.GetLeader(bob.Identity.Group)
		leader.ClockDispute.IsContradicted = true
		network.Run(2 * time.Second)
		successor := network.GetLeader(bob.Identity.Group)
		require.True(t, successor != nil && successor != leader, "no other member leads")
		leader.ClockDispute.IsContradicted = false
	}
}

func TestGroupWhoseClocksAreAllDisputedKeepsItsLeaderAndServes(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	for _, member := range getLighthouses(network, bob) {
		member.ClockDispute = node.ClockDispute{MaxLead: 3 * day, MaxLag: 3 * day, IsContradicted: true}
	}
	network.Run(3 * time.Second) // The members learn of each other's disputes.
	leader := network.GetLeader(bob.Identity.Group)
	require.False(t, network.RunUntil(func() bool { return network.GetLeader(bob.Identity.Group) != leader }, 30*time.Second))
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	requireRing(t, network, alice, bob)
}

func TestMembershipWhoseExpiryIsDisputedIsNeitherAcceptedNorDenied(t *testing.T) {
	t.Parallel()
	const afterExpiry = simnet.MembershipLifetime + time.Hour
	for offset, dispute := range map[time.Duration]node.ClockDispute{0: {MaxLag: afterExpiry}, afterExpiry: {MaxLead: afterExpiry}} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			network, alice, bob := startPair(t)
			members := getLighthouses(network, bob)
			applyToAll(members, func(member *simnet.Router) { member.WallClockOffset, member.ClockDispute = offset, dispute })
			bob.Reboot()
			require.False(t, network.RunUntil(bob.IsRegistered, time.Minute))
			require.Zero(t, bob.CountEvents(phone.EventDenied))
			applyToAll(members, func(member *simnet.Router) { member.WallClockOffset, member.ClockDispute = 0, node.ClockDispute{} })
			network.WaitUntil(bob.IsRegistered)
			requireRing(t, network, alice, bob)
		})
	}
}

// No neighbor corrects a clock in the simulated network.
func TestHandlesFromBeforeAndDuringAClockErrorOfAWholeLevelStayValid(t *testing.T) {
	t.Parallel()
	runCase := newSweep(t)
	for _, level := range []topology.Level{topology.Relay, topology.Spine, topology.Lighthouse} {
		for _, offset := range []time.Duration{3 * day, -3 * day, 300 * day} {
			runCase(fmt.Sprint(level, " ", offset), func(t *testing.T) {
				t.Parallel()
				network, alice, bob := startPair(t)
				restartLevel := func(offset time.Duration) {
					for _, router := range network.GetLevel(level) {
						router.WallClockOffset = offset
						router.Restart()
						network.Run(2 * time.Second)
						network.WaitUntil(network.IsReady)
					}
					network.Run(15 * time.Second)
				}
				restartLevel(offset)
				bob.Roam(bob.Region)
				network.Run(15 * time.Second)
				aliceVersion, bobVersion := alice.Version, bob.Version
				call := advanceTo(t, network, bob, alice, stageConnected)

				restartLevel(0)
				requireHangup(t, network, call, phone.SideCallee)
				requireRing(t, network, alice, bob)
				require.Equal(t, []uint64{aliceVersion, bobVersion}, []uint64{alice.Version, bob.Version}, "a phone had to register again")
			})
		}
	}
}
