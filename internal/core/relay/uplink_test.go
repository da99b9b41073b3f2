package relay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

func TestCallsGetMostOfAFullUplinkAndLoginsTheirShare(t *testing.T) {
	// The uplink carries 500 calls/s. The invites would fill it twice, and the registrations with their retries four times.
	const step, callDuration, measuredDuration = time.Millisecond, 2 * time.Millisecond, 10 * time.Second
	frameCounts := [wire.ClassCount]int{wire.ClassRegister: 12, wire.ClassInvite: 1}
	relay, network := newRelay(t)
	spine := healthy
	var usage [wire.ClassCount]time.Duration
	var meanDelay time.Duration
	for elapsed := step; elapsed <= timing.LoginYieldTime+measuredDuration; elapsed += step {
		if elapsed == timing.LoginYieldTime {
			usage, meanDelay = [wire.ClassCount]time.Duration{}, 0
		}
		spine.ReceiveDelay = max(spine.ReceiveDelay-step, 0)
		network.Peers[spineRouter.ID] = spine
		meanDelay += spine.ReceiveDelay / (measuredDuration / step)
		for class, frameCount := range frameCounts {
			for range frameCount {
				up := wire.Up{SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
				relay.HandleFrame(clock.Time(elapsed), node.Frame{From: &firstPortal, Class: wire.Class(class), Payload: up.Append(nil, topology.Portal)})
				if network.TakeOne(t).To == spineRouter.ID {
					duration := time.Duration(frameCosts.NewRequest(wire.Class(class), up.Priority, 0, 0).Cost * float64(callDuration))
					spine.ReceiveDelay += duration
					usage[class] += duration
				}
			}
		}
	}
	t.Logf("registrations took %v and invites %v, at a mean delay of %v", usage[wire.ClassRegister], usage[wire.ClassInvite], meanDelay)
	require.Greater(t, usage[wire.ClassRegister], measuredDuration*28/100)
	require.Greater(t, usage[wire.ClassInvite], measuredDuration*7/10)
	require.Less(t, meanDelay, 2*timing.UplinkAdmissionTarget)
}

// uplinkLoad offers calls and logins to a relay.
type uplinkLoad struct {
	t       *testing.T
	relay   *Relay
	network *nodetest.Network
	now     clock.Time
}

func newUplinkLoad(t *testing.T) *uplinkLoad {
	relay, network := newRelay(t)
	return &uplinkLoad{t: t, relay: relay, network: network}
}

// run offers an invite at each callInterval and, with hasLogins, a login in every other millisecond. It returns the number of refused frames of each class.
func (l *uplinkLoad) run(duration, callInterval time.Duration, hasLogins bool, spine node.Peer) (refusalCounts [wire.ClassCount]int) {
	l.network.Peers[spineRouter.ID] = spine
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		l.now = l.now.Add(time.Millisecond)
		class, up := wire.ClassRegister, wire.Up{SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
		if elapsed%callInterval == 0 {
			class = wire.ClassInvite
		} else if !hasLogins {
			continue
		}
		l.relay.HandleFrame(l.now, node.Frame{From: &firstPortal, Class: class, Payload: up.Append(nil, topology.Portal)})
		if l.network.TakeOne(l.t).To != spineRouter.ID {
			refusalCounts[class]++
		}
	}
	return refusalCounts
}

func newQueuedPeer(pathDelay time.Duration) node.Peer {
	peer := healthy
	peer.PathDelay = pathDelay
	return peer
}

func TestQueueInTheNetworkDefersLoginsAndRefusesNoCallOfASteadyLoad(t *testing.T) {
	load := newUplinkLoad(t)
	load.run(10*time.Second, 50*time.Millisecond, false, healthy)
	refusalCounts := load.run(10*time.Second, 50*time.Millisecond, true, newQueuedPeer(150*time.Millisecond))
	require.Greater(t, refusalCounts[wire.ClassRegister], 5000)
	require.Zero(t, refusalCounts[wire.ClassInvite])
}

func TestQueueInTheNetworkRefusesASurgeOfCallsUnlessItIsStanding(t *testing.T) {
	load, spine := newUplinkLoad(t), newQueuedPeer(150*time.Millisecond)
	load.run(10*time.Second, 50*time.Millisecond, false, healthy)
	load.run(2*time.Second, 10*time.Millisecond, false, spine)
	admittedCount := 1000 - load.run(10*time.Second, 10*time.Millisecond, false, spine)[wire.ClassInvite]
	require.GreaterOrEqual(t, admittedCount, 200, "the earlier rate passes")
	require.Less(t, admittedCount, 300)
	spine.HasStandingQueue = true
	require.Zero(t, load.run(10*time.Second, 10*time.Millisecond, false, spine)[wire.ClassInvite])
}

func TestQueueInTheNetworkDropsOnlySpeculativeRetransmissions(t *testing.T) {
	relay, network := newRelay(t)
	send := func(pathDelay time.Duration, flags wire.Flags) {
		network.Peers[spineRouter.ID] = newQueuedPeer(pathDelay)
		up := wire.Up{Flags: flags, SpineGroup: spineRouter.Group, Route: make([]byte, 2*wire.TokenSize)}
		relay.HandleFrame(1, node.Frame{From: &firstPortal, Class: wire.ClassInCall, Payload: up.Append(nil, topology.Portal)})
	}
	requireRetransmission := func() {
		var up wire.Up
		require.True(t, up.Parse(network.TakeOne(t).Payload, topology.Relay))
		require.Equal(t, wire.FlagRetransmission, up.Flags)
	}
	send(timing.MaxSpeculativeQueueDelay, wire.SpeculativeFlags)
	requireRetransmission()
	send(2*timing.MaxSpeculativeQueueDelay, wire.SpeculativeFlags)
	send(2*timing.MaxSpeculativeQueueDelay, wire.FlagRetransmission)
	requireRetransmission()
}

// A path through a virtual machine or a radio link has such a delay at any load.
func TestJitterOfAnIdleUplinkRefusesNoSurge(t *testing.T) {
	load, random := newUplinkLoad(t), rand.New(rand.NewPCG(1, 2))
	for range 250 {
		pathDelay := time.Duration(random.Int64N(int64(3 * timing.UplinkAdmissionTarget)))
		require.Zero(t, load.run(40*time.Millisecond, 10*time.Millisecond, false, newQueuedPeer(pathDelay))[wire.ClassInvite])
	}
}
