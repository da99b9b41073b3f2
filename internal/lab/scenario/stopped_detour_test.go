package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// rebootOtherRouters reboots every router above the portals that is not in excluded.
func rebootOtherRouters(network *simnet.Network, excluded []*simnet.Router) {
	for _, router := range network.Routers {
		if router.Level != topology.Portal && !slices.Contains(excluded, router) {
			router.CutPower()
			router.Restart()
		}
	}
}

// A partition delays an invite to a lighthouse that stops together with a sibling. The lighthouse's own links to the rebooted
// spines are too new for that invite, so it takes a detour through the sibling, whose links show no stop.
func TestStopOfTwoLighthousesBesideRebootsDoesNotExtendADeadline(t *testing.T) {
	t.Parallel()
	detourCount := 0
	for seed := range uint64(16) {
		if testing.Short() && detourCount > 0 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			network := simnet.Start(t, simnet.Config{Seed: seed})
			alice, bob := network.AddPhoneInGroup("alice", 2), network.AddPhoneInGroup("bob", 1)
			network.Register(alice, bob)
			network.Run(timing.LinkQuarantineTime)
			members := getLighthouses(network, bob)
			forwarded := network.Copy(isInvite, func(message *simnet.Message) bool {
				return message.From.Level == topology.Lighthouse && message.To.Level == topology.Lighthouse
			})
			startCall(t, alice, bob, simnet.CallOptions{Timeout: 100 * time.Millisecond})
			network.WaitUntil(forwarded.HasMatched)
			alice.PowerOff() // A CANCEL would make the delayed invite harmless.
			sender, receiver := forwarded.Messages[0].From, forwarded.Messages[0].To
			index := slices.IndexFunc(members, func(member *simnet.Router) bool { return &member.Machine == receiver })
			stopped := []*simnet.Router{members[index], members[(index+1)%len(members)]}
			partition := network.Separate(simnet.ToNodes(sender), simnet.ToNodes(receiver))
			otherCopies := network.Drop(isInvite)
			resume := stopClocks(stopped...)
			network.Run(timing.FrameLifetime)
			rebootOtherRouters(network, stopped)
			network.Run(15 * time.Second)
			resume()
			network.Run(1500 * time.Millisecond)

			otherCopies.Remove()
			delivered := network.Copy(isInvite, simnet.From(stopped[0]))
			partition.Heal()
			network.Run(timing.FrameLifetime)
			require.Zero(t, bob.ClaimCount, "the expired invite was accepted")
			detourCount += len(delivered.Messages)
		})
	}
	require.NotZero(t, detourCount, "no stopped lighthouse sent the invite, so the test shows nothing")
}

// The stopped lighthouse sends invites under its expired lease to the spines that stopped with it. When those crash, it
// redirects their frames, and its only other links lead to rebooted spines.
func TestRedirectionAfterAStopDoesNotExtendALease(t *testing.T) {
	t.Parallel()
	sentCount := 0
	for seed := range uint64(12) {
		if testing.Short() && sentCount > 0 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			network := simnet.Start(t, simnet.Config{Seed: seed})
			alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 1)
			network.Register(alice, bob)
			paused := network.GetLeader(bob.Identity.Group)
			stopped := []*simnet.Router{paused, network.GetGroup(topology.Spine, 1)[0], network.GetGroup(topology.Spine, 2)[0]}
			network.Separate(simnet.ToNodes(paused), simnet.ToNodes(getLighthouses(network, bob)...))
			resume := stopClocks(stopped...)
			takeOverSilently(network, bob)
			rebootOtherRouters(network, stopped)
			network.Separate(simnet.ToNodes(stopped[1:]...), network.GetOtherNodes(simnet.ToNodes(stopped...)...)) // The spines keep their links to paused.
			network.Run(15 * time.Second)
			resume()

			sentCount += requireNoRingAfterRedirection(t, network, alice, bob, stopped, 22)
		})
	}
	require.NotZero(t, sentCount, "no stopped lighthouse sent an invite, so the test shows nothing")
}

// The stopped lighthouse quarantines its first links to two rebooted spines, which then restart. The next links agree with those,
// but that says nothing about the earlier stop. They would carry the redirected invites of the expired lease.
func TestReopenedLinkKeepsItsQuarantine(t *testing.T) {
	t.Parallel()
	sentCount := 0
	for seed := range uint64(6) {
		if testing.Short() && sentCount > 0 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			network := simnet.Start(t, simnet.Config{Seed: seed})
			alice, bob := network.AddPhoneInGroup("alice", 1), network.AddPhoneInGroup("bob", 1)
			network.Register(alice, bob)
			paused := network.GetLeader(bob.Identity.Group)
			stopped := []*simnet.Router{paused, network.GetGroup(topology.Spine, 1)[0], network.GetGroup(topology.Spine, 2)[0]}
			rebooted := []*simnet.Router{network.GetGroup(topology.Spine, 1)[1], network.GetGroup(topology.Spine, 2)[1]}
			partition := network.Separate(simnet.ToNodes(paused), simnet.ToNodes(rebooted...))
			network.Run(2 * timing.LinkQuarantineTime)
			network.Separate(simnet.ToNodes(paused), simnet.ToNodes(network.GetLevel(topology.Lighthouse)...))
			resume := stopClocks(stopped...)
			takeOverSilently(network, bob)
			network.Separate(simnet.ToNodes(stopped[1:]...), network.GetOtherNodes(simnet.ToNodes(stopped...)...))
			// The spines must not find the new leader.
			network.Separate(simnet.ToNodes(rebooted...), simnet.ToNodes(slices.DeleteFunc(getLighthouses(network, bob), func(member *simnet.Router) bool { return member == paused })...))
			applyToAll(rebooted, (*simnet.Router).CutPower)
			network.Run(2 * timing.LinkQuarantineTime)
			partition.Heal()
			applyToAll(rebooted, (*simnet.Router).Restart)
			resume()
			network.Run(60 * time.Millisecond) // An isolated leader serves for about 0.35 s.
			applyToAll(rebooted, (*simnet.Router).Restart)

			sentCount += requireNoRingAfterRedirection(t, network, alice, bob, stopped, 16)
		})
	}
	require.NotZero(t, sentCount, "no stopped lighthouse sent an invite, so the test shows nothing")
}

// requireNoRingAfterRedirection places callCount calls to the superseded callee, and then crashes the spines in stopped[1:].
// It returns the number of invites that the lighthouse stopped[0] has sent.
func requireNoRingAfterRedirection(t *testing.T, network *simnet.Network, caller, callee *simnet.Phone, stopped []*simnet.Router, callCount int) int {
	sent := network.Copy(isInvite, simnet.From(stopped[0]))
	for range callCount {
		startCall(t, caller, callee, simnet.CallOptions{Timeout: 50 * time.Millisecond})
		network.Run(timing.ReadLease / 45)
	}
	applyToAll(stopped[1:], (*simnet.Router).Crash)
	network.Run(timing.FrameLifetime)
	require.Zero(t, callee.ClaimCount, "the superseded device accepted an invite")
	return len(sent.Messages)
}
