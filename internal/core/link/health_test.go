package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestSilentFailureIsDetectedAndRecoveryNoticed(t *testing.T) {
	const delay = 40 * time.Millisecond
	for name, getFault := range map[string]func(relay, spine *testRouter) *bool{
		"pause":        func(_, spine *testRouter) *bool { return &spine.isPaused },
		"uplink cut":   func(relay, spine *testRouter) *bool { return &relay.outputs[spine.id].isCut },
		"downlink cut": func(relay, spine *testRouter) *bool { return &relay.inputs[spine.id].isCut },
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, delay)
			relay, spine := n.relay, n.spines[0]
			*getFault(relay, spine) = true
			detectionTime := n.runUntil(func() bool {
				// Traffic in the direction that works must not hide the failure.
				relay.send(spine, wire.ClassInvite, "up")
				spine.send(relay, wire.ClassInvite, "down")
				return !relay.GetPeer(spine.id).Healthy
			})
			require.LessOrEqual(t, detectionTime, 310*time.Millisecond+2*delay)
			require.True(t, relay.GetPeer(spine.id).Connected)

			*getFault(relay, spine) = false
			require.LessOrEqual(t, n.runUntil(func() bool { return relay.GetPeer(spine.id).Healthy }), delay+2*testResolution)
		})
	}
}

func TestIdleLinkToADeadNeighborIsClosed(t *testing.T) {
	n := newTestNetwork(t, 0)
	n.spines[0].isPaused = true
	closeTime := n.runUntil(func() bool { return len(n.relay.closed) == 1 })
	require.Less(t, closeTime, timing.LinkRefreshInterval+timing.LinkCloseTimeout+timing.LinkTick)
	require.False(t, n.relay.GetPeer(n.spines[0].id).Connected)
}

func TestRetransmissionFindsADeadNeighborOnAnIdleLink(t *testing.T) {
	n := newTestNetwork(t, 0, 0)
	n.spines[0].isPaused = true
	n.relay.Select(topology.Spine, testGroup, node.SelectAlternate)
	n.run(200 * time.Millisecond)
	require.True(t, n.relay.GetPeer(n.spines[0].id).Healthy)
	for range 20 {
		selected, _ := n.relay.Select(topology.Spine, testGroup, node.SelectAlternate)
		require.Equal(t, n.spines[1].id, selected)
	}
	n.run(110 * time.Millisecond)
	require.False(t, n.relay.GetPeer(n.spines[0].id).Healthy)
}

func TestIdleRouterRarelyWakes(t *testing.T) {
	n := newTestNetwork(t, 0, 0, 0)
	n.relay.stepCount = 0
	n.run(time.Minute)
	require.LessOrEqual(t, n.relay.stepCount, 60)
	require.Zero(t, n.relay.getCount("link_suspected"))
}

func TestOwnPauseIsNotANeighborsFailure(t *testing.T) {
	n := newTestNetwork(t, 40*time.Millisecond)
	relay, spine := n.relay, n.spines[0]
	relay.send(spine, wire.ClassInvite, "")
	n.run(testResolution)
	// The process stops after it has polled its sockets, so its next step finds no acknowledgment.
	relay.isPaused, relay.inputs[spine.id].isCut = true, true
	n.run(2 * timing.LinkCloseTimeout)
	relay.isPaused = false
	n.run(testResolution)
	require.True(t, relay.GetPeer(spine.id).Healthy)
}

func TestOverloadIsAdvertisedAndIsNotAFailure(t *testing.T) {
	n := newTestNetwork(t, 40*time.Millisecond)
	relay, spine := n.relay, n.spines[0]
	spine.frameCost = time.Millisecond
	n.runEach(time.Second, func() {
		relay.send(spine, wire.ClassInvite, "")
		relay.send(spine, wire.ClassInvite, "")
	})
	require.Zero(t, relay.getCount("link_suspected"))
	require.InDelta(t, 450*time.Millisecond, spine.GetQueueDelay(), float64(50*time.Millisecond))
	require.Greater(t, relay.GetPeer(spine.id).QueueDelay, 300*time.Millisecond)

	// The relay sends nothing more, and still learns that the backlog has gone.
	n.run(1500 * time.Millisecond)
	require.LessOrEqual(t, relay.GetPeer(spine.id).QueueDelay, negligibleDelay)
}

func TestQueueDelayIgnoresPropagationAndSingleStalls(t *testing.T) {
	n := newTestNetwork(t, 40*time.Millisecond)
	relay, spine := n.relay, n.spines[0]
	n.runEach(time.Second, func() {
		relay.send(spine, wire.ClassInvite, "")
		if n.elapsed == 1500*time.Millisecond {
			spine.ObserveInput(time.Second, 10_000)
		}
		require.Zero(t, spine.GetQueueDelay())
	})
	// A router that shares a CPU gets most of its input late, and a little of it promptly.
	n.runEach(time.Second, func() {
		relay.send(spine, wire.ClassInvite, "")
		if n.elapsed%(10*time.Millisecond) == 0 {
			spine.ObserveInput(30*time.Millisecond, 10_000)
		}
	})
	require.InDelta(t, 30*time.Millisecond, spine.GetQueueDelay(), float64(time.Millisecond))
}

// countSelections selects once per millisecond, and also returns how often the choice changed.
func countSelections(n *testNetwork, policy node.Policy) (counts map[topology.RouterID]int, changeCount int) {
	counts = make(map[topology.RouterID]int)
	var previous topology.RouterID
	n.runEach(10*time.Second, func() {
		id, _ := n.relay.Select(topology.Spine, testGroup, policy)
		n.relay.Send(id, wire.ClassInvite, n.relay.readClock().Add(time.Second), nil)
		counts[id]++
		if id != previous {
			previous, changeCount = id, changeCount+1
		}
	})
	return counts, changeCount
}

func TestOnlySelectNearestDependsOnDistance(t *testing.T) {
	n := newTestNetwork(t, time.Millisecond, 2*time.Millisecond, 80*time.Millisecond)
	counts, changeCount := countSelections(n, node.SelectUniform)
	require.InDeltaMapValues(t, map[topology.RouterID]int{1: 3333, 2: 3333, 3: 3333}, counts, 600)
	require.Less(t, changeCount, 500)

	counts, changeCount = countSelections(n, node.SelectAlternate)
	require.InDeltaMapValues(t, map[topology.RouterID]int{1: 3333, 2: 3333, 3: 3333}, counts, 200)
	require.Greater(t, changeCount, 6000)

	counts, _ = countSelections(n, node.SelectNearest)
	require.InDeltaMapValues(t, map[topology.RouterID]int{1: 5000, 2: 5000}, counts, 600)
}

func TestSelectPrefersLeaderThenReadyThenHealthyThenConnected(t *testing.T) {
	n := newTestNetwork(t, 0, 0, 0, 0)
	n.spines[0].SetStatus(node.Status{Ready: true, Leader: true})
	n.spines[2].Drain()
	n.spines[3].isPaused = true
	n.relay.send(n.spines[3], wire.ClassInvite, "")
	n.run(time.Second)
	for _, expected := range n.spines {
		selected, found := n.relay.Select(topology.Spine, testGroup, node.SelectLeader)
		require.True(t, found)
		require.Equal(t, expected.id, selected)
		n.relay.Disconnect(selected)
	}
	_, found := n.relay.Select(topology.Spine, testGroup, node.SelectLeader)
	require.False(t, found)
}

func TestSlowMemberIsAvoidedAtAnyDutyCycle(t *testing.T) {
	for _, cycle := range []struct{ runTime, stallTime time.Duration }{{5, 200}, {5, 60}, {200, 200}, {1000, 400}, {100, 2000}, {2000, 1000}} {
		for _, policy := range []node.Policy{node.SelectUniform, node.SelectAlternate} {
			// The slow member is the nearest.
			n := newTestNetwork(t, time.Millisecond, 10*time.Millisecond, 80*time.Millisecond)
			counts := map[topology.RouterID]int{}
			n.runEach(16*time.Second, func() {
				n.spines[0].isPaused = n.elapsed/time.Millisecond%(cycle.runTime+cycle.stallTime) >= cycle.runTime
				id, _ := n.relay.Select(topology.Spine, testGroup, policy)
				n.relay.Send(id, wire.ClassInvite, clock.Never, nil)
				if n.elapsed >= 7*time.Second {
					counts[id]++
				}
			})
			require.Zero(t, counts[1], "cycle %v ms", cycle)
			require.InDelta(t, counts[2], counts[3], 1200, "distance must not matter")
			require.True(t, n.relay.GetPeer(1).Stalling)
		}
	}
}

func TestMemberIsNotAvoidedAfterOneShortStall(t *testing.T) {
	n := newTestNetwork(t, 0, 0)
	n.spines[0].isPaused = true
	n.runEach(150*time.Millisecond, func() { n.relay.send(n.spines[0], wire.ClassInvite, "") })
	n.spines[0].isPaused = false
	counts, _ := countSelections(n, node.SelectAlternate)
	require.InDelta(t, counts[1], counts[2], 400)
}

func TestStoppedClockEndsTheLink(t *testing.T) {
	n := newTestNetwork(t, 10*time.Millisecond)
	spine := n.spines[0]
	spine.isPaused = true
	n.run(time.Second)
	spine.isPaused, spine.clockOffset = false, spine.clockOffset-time.Second
	n.runUntil(func() bool { return len(spine.closed) > 0 })
	require.Equal(t, CauseClockStopped, spine.closeCause)
}
