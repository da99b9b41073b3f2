package simnet_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func startPair(t *testing.T) (network *simnet.Network, alice, bob *simnet.Phone) {
	network = simnet.Start(t, simnet.Config{})
	alice, bob = network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	network.Run(time.Second)
	return network, alice, bob
}

func TestCallTakesEveryHop(t *testing.T) {
	network, alice, bob := startPair(t)
	invites := network.Copy(simnet.SentBy(alice), simnet.OfClass(wire.ClassInvite), func(message *simnet.Message) bool {
		return message.GetHop() != simnet.LighthouseToLighthouse || message.From.Group != message.To.Group // Members also share it.
	})
	network.WaitUntil(alice.Call(bob).HasRung)
	var hops []simnet.Hop
	for _, message := range invites.Messages {
		hops = append(hops, message.GetHop())
	}
	require.Equal(t, simnet.CallPath, hops)
}

func TestPortalForwardsEveryPacketInItsReportedClass(t *testing.T) {
	network := simnet.Start(t, simnet.Config{})
	frames := network.Copy(simnet.AtHop(simnet.PortalToRelay))
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)
	for _, size := range []int{1, 100, 300, 700, phone.MaxDescriptionSize} {
		alice.Roam(2)
		call, err := alice.StartCall(bob.Identity, simnet.CallOptions{DescriptionSize: size, WithholdCallerID: size%200 == 100})
		require.NoError(t, err)
		network.WaitUntil(call.HasRung)
		require.NoError(t, call.Answer())
		network.WaitUntil(call.IsConnected)
		require.NoError(t, call.Hangup(phone.SideCallee))
		network.WaitUntil(call.HasEnded, alice.IsRegistered)
	}
	classes := map[wire.Class]bool{}
	for _, frame := range frames.Messages {
		require.Equal(t, frame.Class, frame.Cause.Class, "packet of %d bytes", len(frame.Cause.Data))
		classes[frame.Class] = true
	}
	require.Len(t, classes, 3)
}

func TestHeldMessageArrivesOnlyBeforeItsDeadline(t *testing.T) {
	for index, hop := range simnet.CallPath {
		lifetime := timing.CoreLifetime
		if index <= slices.Index(simnet.CallPath, simnet.RelayToSpine) {
			lifetime = timing.FrameLifetime - timing.CoreLifetime
		}
		for _, delay := range []time.Duration{lifetime * 2 / 3, lifetime} {
			t.Run(hop.String()+"/"+delay.String(), func(t *testing.T) {
				network, alice, bob := startPair(t)
				held := network.Hold(simnet.SentBy(alice), simnet.AtHop(hop)).Limit(1)
				call := alice.Call(bob)
				network.WaitUntil(held.HasMatched)
				network.Drop(simnet.From(alice))
				network.Run(delay)
				require.False(t, call.HasRung())
				held.Release()
				require.Equal(t, delay < lifetime, network.RunUntil(call.HasRung, time.Second))
			})
		}
	}
}

func TestPausedPhoneHandlesItsInputWhenItResumes(t *testing.T) {
	network, alice, bob := startPair(t)
	bob.Pause()
	call := alice.Call(bob)
	require.False(t, network.RunUntil(call.HasRung, time.Second))
	require.Zero(t, bob.ClaimCount)
	bob.Resume()
	require.Equal(t, 1, bob.ClaimCount)
}

func TestBlockCutsOneDirection(t *testing.T) {
	network, alice, bob := startPair(t)
	partition := network.Block(simnet.ToNodes(bob), network.GetOtherNodes(bob))
	call := alice.Call(bob)
	require.False(t, network.RunUntil(call.HasRingback, time.Second))
	require.Equal(t, 1, bob.ClaimCount)
	partition.Heal()
	network.WaitUntil(call.HasRingback)
}

func TestStalledStreamDeliversAfterHeal(t *testing.T) {
	network, alice, bob := startPair(t)
	partition := network.Block(simnet.ToNodes(network.GetLevel(topology.Spine)...), simnet.ToNodes(network.GetLevel(topology.Relay)...))
	call := alice.Call(bob)
	network.Drop(simnet.SentBy(alice), simnet.AtHop(simnet.PhoneToPortal))
	require.False(t, network.RunUntil(call.HasRung, time.Second))
	partition.Heal()
	require.True(t, network.RunUntil(call.HasRung, time.Second))
}

func TestRebindingBlocksInboundPackets(t *testing.T) {
	network, alice, bob := startPair(t)
	bob.RebindNAT()
	uplink := network.Drop(simnet.From(bob))
	call := alice.Call(bob)
	require.False(t, network.RunUntil(call.HasRung, time.Second))
	uplink.Remove()
	network.WaitUntil(call.HasRung)
}

func TestRestartLoadsWhatTheDiskHolds(t *testing.T) {
	for name, test := range map[string]struct {
		stop                 func(replica *simnet.Router, backup simnet.Disk)
		expectedVersionCount uint64
	}{
		"power loss": {func(replica *simnet.Router, _ simnet.Disk) { replica.CutPower() }, 2},
		"old disk":   {(*simnet.Router).RestoreDisk, 1},
		"empty disk": {func(replica *simnet.Router, _ simnet.Disk) { replica.WipeDisk() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			network, alice, bob := startPair(t)
			replica := network.GetLeader(alice.Identity.Group)
			// A replica stores that it has applied an entry with the next one, which this phone supplies.
			other := network.AddPhoneInGroup("other", alice.Identity.Group)
			network.Register(other)
			backup, firstVersion := replica.SaveDisk(), alice.Version
			roam := func(p *simnet.Phone) {
				p.Roam(1)
				network.WaitUntil(p.IsRegistered)
			}
			roam(alice)
			roam(other)
			replica.StallDisk(time.Minute)
			roam(alice)
			roam(other)

			test.stop(replica, backup)
			replica.StallDisk(0)
			replica.Restart()
			binding, _ := replica.GetReplica().Lookup(&alice.Identity.ID)
			require.Equal(t, test.expectedVersionCount, max(binding.Version+1, firstVersion)-firstVersion)
			network.Connect(bob, alice)
		})
	}
}

func TestFailedDiskStopsTheRouter(t *testing.T) {
	network, alice, _ := startPair(t)
	replica := network.GetLeader(alice.Identity.Group)
	replica.FailDisk(errors.New("disk full"))
	network.WaitUntil(func() bool { return !replica.IsRunning() })
}

func TestFinishReportsAGroupThatLostItsData(t *testing.T) {
	network := simnet.New(simnet.Config{})
	alice := network.AddPhone("alice")
	alice.Login()
	network.Run(5 * time.Second)
	for _, replica := range network.GetGroup(topology.Lighthouse, alice.Identity.Group) {
		replica.WipeDisk()
	}
	violations := network.Finish()
	require.True(t, slices.ContainsFunc(violations, func(violation simnet.Violation) bool { return violation.Rule == "unreachable" }), violations)
}

func TestDocumentedScenario(t *testing.T) {
	network := simnet.Start(t, simnet.Config{})
	alice, bob := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice, bob)

	invites := network.Hold(simnet.SentBy(alice), simnet.AtHop(simnet.SpineToRelay))
	call := alice.Call(bob)
	network.WaitUntil(invites.HasMatched)
	tablet := bob.AddDevice()
	network.Register(tablet)
	invites.Release()
	network.WaitUntil(call.HasRung)
	require.Zero(t, bob.ClaimCount)
	require.Equal(t, []*simnet.Phone{tablet}, call.Rings)
}

func TestHealEndsAStallOfTheDisks(t *testing.T) {
	network := simnet.Start(t, simnet.Config{})
	alice := network.AddPhone("alice")
	network.WaitUntil(network.IsReady)
	for _, replica := range network.GetGroup(topology.Lighthouse, alice.Identity.Group) {
		replica.StallDisk(time.Hour)
	}
	alice.Login()
	require.False(t, network.RunUntil(alice.IsRegistered, 5*time.Second))
	network.Heal()
	network.WaitUntil(alice.IsRegistered)
}
