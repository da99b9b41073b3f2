package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// disconnect ends the relay's link to spine at both ends.
func (n *testNetwork) disconnect(spine *testRouter) {
	n.relay.Disconnect(spine.id)
	spine.Disconnect(n.relay.id)
	n.relay.inputs[spine.id].chunks, n.relay.outputs[spine.id].chunks = nil, nil
}

// reconnectWithJump replaces the relay's link to spine, whose clock moves by clockJump in between.
func (n *testNetwork) reconnectWithJump(spine *testRouter, clockJump time.Duration) {
	n.reconnectWithBootID(spine, clockJump, 0)
}

func (n *testNetwork) reconnectWithBootID(spine *testRouter, clockJump time.Duration, bootID uint32) {
	n.disconnect(spine)
	spine.clockOffset += clockJump
	spine.isTimeCurrent = false
	if clockJump < 0 {
		spine.peers[0].clockHistory = clockHistory{} // It has rebooted.
	}
	spine.nextRefresh = spine.nextRefresh.Add(clockJump)
	require.True(n.t, n.relay.Connect(spine.id, &Session{PeerBootID: bootID}) && spine.Connect(n.relay.id, &Session{}))
	n.run(100 * time.Millisecond)
}

func TestLinkIsQuarantinedOnlyIfTheLocalClockMayHaveStopped(t *testing.T) {
	const stop, reboot = time.Second, -time.Minute
	for name, test := range map[string]struct {
		applyFault    func(n *testNetwork, spine, other *testRouter)
		isQuarantined bool
	}{
		"same clock": {func(n *testNetwork, spine, _ *testRouter) { n.reconnectWithJump(spine, 0) }, false},
		"local stop": {func(n *testNetwork, spine, _ *testRouter) { n.reconnectWithJump(spine, stop) }, true},
		"reboot":     {func(n *testNetwork, spine, _ *testRouter) { n.reconnectWithJump(spine, reboot) }, false},
		"another link's stop": {func(n *testNetwork, spine, other *testRouter) {
			n.reconnectWithJump(spine, 0)
			n.reconnectWithJump(other, stop)
		}, false},
		"reboot after a stop": {func(n *testNetwork, spine, other *testRouter) {
			n.reconnectWithJump(other, stop)
			n.reconnectWithJump(spine, reboot)
		}, true},
		"reboot before a stop": {func(n *testNetwork, spine, other *testRouter) {
			n.reconnectWithJump(spine, reboot)
			n.reconnectWithJump(other, stop)
		}, true},
		"reboot after an unexplained link end": {func(n *testNetwork, spine, other *testRouter) {
			n.disconnect(other)
			n.reconnectWithJump(spine, reboot)
		}, true},
		"reboot after an explained link end": {func(n *testNetwork, spine, other *testRouter) {
			n.disconnect(other)
			n.reconnectWithJump(spine, reboot)
			n.reconnectWithJump(other, 0)
		}, false},
		"long gap and a link end": {func(n *testNetwork, spine, other *testRouter) {
			n.disconnect(spine)
			n.run(timing.MaxLinkGap + time.Second)
			n.disconnect(other)
			n.reconnectWithJump(spine, 0)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 5*time.Millisecond, 5*time.Millisecond)
			n.run(timing.LinkQuarantineTime)
			spine := n.spines[0]
			test.applyFault(n, spine, n.spines[1])
			require.Equal(t, !test.isQuarantined, n.relay.GetPeer(spine.id).Healthy)
			require.Equal(t, !test.isQuarantined, spine.GetPeer(n.relay.id).Healthy, "the neighbor must learn of the quarantine")
			require.True(t, n.relay.send(spine, wire.ClassControl, "control"))
			n.run(timing.LinkQuarantineTime - timing.FenceMargin)
			require.Equal(t, !test.isQuarantined, n.relay.send(spine, wire.ClassInvite, "invite"))

			n.run(timing.FenceMargin)
			require.True(t, n.relay.GetPeer(spine.id).Healthy && spine.GetPeer(n.relay.id).Healthy)
			require.True(t, n.relay.send(spine, wire.ClassInvite, "invite"))
		})
	}
}

func TestLaterClockShowsAStopUnlessTheBootIDHasChanged(t *testing.T) {
	for bootIDs, isQuarantined := range map[[2]uint32]bool{{1, 2}: false, {1, 1}: true, {0, 1}: true, {1, 0}: true} {
		n := newTestNetwork(t, 5*time.Millisecond)
		spine := n.spines[0]
		for index, bootID := range bootIDs {
			n.run(2 * timing.LinkQuarantineTime)
			n.reconnectWithBootID(spine, time.Duration(index)*time.Minute, bootID)
		}
		require.Equal(t, isQuarantined, n.relay.GetPeer(spine.id).IsQuarantined, "boot IDs %v", bootIDs)
	}
}

func TestOnlyTwoNeighborsCanProveAStopForAllLinks(t *testing.T) {
	n := newTestNetwork(t, 5*time.Millisecond, 5*time.Millisecond, 5*time.Millisecond)
	getStartTime := func() int64 { return int64(n.relay.GetPeer(n.spines[2].id).StartTime) }
	startTime := getStartTime()
	n.reconnectWithJump(n.spines[0], time.Second)
	n.reconnectWithJump(n.spines[0], time.Second)
	require.Equal(t, startTime, getStartTime())
	n.reconnectWithJump(n.spines[1], time.Second)
	require.Greater(t, getStartTime(), startTime)
}

func TestRegionalNeighborsProveNoStopToTheCore(t *testing.T) {
	n := newTestNetwork(t, 5*time.Millisecond, 5*time.Millisecond, 5*time.Millisecond)
	// The relay and its spines stand for a global spine and its lighthouses, which keeps the roles in each link's handshake.
	n.relay.self.Level, n.relay.peers[0].router.Home, n.relay.peers[1].router.Home = topology.Spine, 1, 1
	for _, p := range n.relay.peers {
		p.router.Level = topology.Lighthouse
		n.relay.groups[node.GetDestination(p.router)] = n.relay.groups[node.NewGroupDestination(topology.Spine, testGroup)]
	}
	startTime := n.relay.GetPeer(n.spines[2].id).StartTime
	n.reconnectWithJump(n.spines[0], time.Second)
	n.reconnectWithJump(n.spines[1], time.Second)
	require.Equal(t, startTime, n.relay.GetPeer(n.spines[2].id).StartTime)
	require.NotZero(t, n.relay.peers[1].quarantineEndTime, "the link itself is quarantined")

	for _, regional := range n.relay.peers[:2] {
		n.relay.countKeyReport(n.relay.self, n.relay.peers, regional, true, n.relay.metrics)
	}
	require.False(t, n.relay.HasStaleKeys())
}

func TestLinkThatOutlastedAStopConfirmsNothingDuringTheQuarantine(t *testing.T) {
	n := newTestNetwork(t, 5*time.Millisecond, 5*time.Millisecond, 5*time.Millisecond)
	n.reconnectWithJump(n.spines[0], time.Second)
	n.reconnectWithJump(n.spines[1], time.Second)
	isConfirmed := func() bool { return n.relay.getLinkConfirmationTime(n.relay.peers[2]) >= n.relay.provenStopTime }
	require.InDelta(t, timing.LinkQuarantineTime, n.runUntil(isConfirmed), float64(timing.FenceMargin))
}

func TestNeighborsThatMoveToOtherMachinesProveNoStop(t *testing.T) {
	n := newTestNetwork(t, 5*time.Millisecond, 5*time.Millisecond, 5*time.Millisecond)
	startTime := n.relay.GetPeer(n.spines[2].id).StartTime
	n.reconnectWithJump(n.spines[0], time.Hour)
	n.reconnectWithJump(n.spines[1], 2*time.Hour)
	require.Equal(t, startTime, n.relay.GetPeer(n.spines[2].id).StartTime)
}

func TestDownwardLinkToARebootedNeighborIsQuarantinedFromTheEndOfThePreviousOne(t *testing.T) {
	for _, downtime := range []time.Duration{0, timing.LinkQuarantineTime / 2, timing.LinkQuarantineTime} {
		n := newTestNetwork(t, 5*time.Millisecond)
		n.run(timing.LinkQuarantineTime)
		spine := n.spines[0]
		n.disconnect(spine)
		n.run(downtime)
		n.relay.clockOffset -= time.Minute
		n.relay.nextRefresh, n.relay.peers[0].clockHistory = n.relay.nextRefresh.Add(-time.Minute), clockHistory{}
		require.True(t, n.relay.Connect(spine.id, &Session{}) && spine.Connect(n.relay.id, &Session{}))
		n.run(100 * time.Millisecond)
		delay := n.runUntil(func() bool { return spine.GetPeer(n.relay.id).Healthy })
		require.InDelta(t, timing.LinkQuarantineTime-downtime, delay, float64(timing.FenceMargin))
	}
}
