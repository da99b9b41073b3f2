package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// manyLinkCount is about the number of links that a regional lighthouse has across its uplink. Most of them are idle.
const manyLinkCount = 96

// countUpwardPackets returns the mean number of packets that the relay sends to each of spines while action runs.
func (u *testUplink) countUpwardPackets(spines []*testRouter, action func()) (mean float64) {
	u.updatePipes(func(pipe *testPipe) { pipe.packetCount = 0 })
	action()
	for _, spine := range spines {
		mean += float64(u.relay.outputs[spine.id].packetCount) / float64(len(spines))
	}
	return mean
}

func TestNewLinksToAReachableGroupCauseNoProbes(t *testing.T) {
	t.Parallel()
	u := newTestUplink(t, manyLinkCount, 50*megabit)
	u.updatePipes(func(pipe *testPipe) { pipe.loss = 0 })
	returning, others := u.spines[:manyLinkCount/3], u.spines[manyLinkCount/3:]
	packetCount := u.countUpwardPackets(others, func() {
		for _, spine := range returning {
			u.reconnect(spine)
			u.run(10 * time.Millisecond)
		}
		u.run(time.Second)
	})
	require.InDelta(t, 0, packetCount, 1.01, "only a refresh may send a packet")
}

func TestNewLinkIsConfirmedOnceItsGroupHasNoOther(t *testing.T) {
	t.Parallel()
	const delay = 10 * time.Millisecond
	for name, remove := range map[string]func(*testNetwork){
		"disconnection": func(n *testNetwork) { n.relay.Disconnect(n.spines[0].id) },
		"drain":         func(n *testNetwork) { n.spines[0].Drain() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, delay, delay, delay)
			n.spines[2].Drain()
			n.runUntil(func() bool { return n.relay.nextRefresh.Sub(n.relay.readClock()) > timing.LinkRefreshInterval*9/10 })
			n.run(5 * delay)
			n.reconnect(n.spines[1])
			n.run(timing.LinkCostInterval + 5*delay)
			renewed, source := n.relay.peers[1], n.relay.peers[2]
			require.False(t, renewed.isConfirmedBy(source))
			remove(n)
			n.relay.nextStep = 0
			require.Less(t, n.runUntil(func() bool { return renewed.isConfirmedBy(source) }), timing.LinkCostInterval+5*delay)
		})
	}
}

func TestLossyLinksTakeTurnsInBeingProbed(t *testing.T) {
	t.Parallel()
	const lossRate, duration = 0.5, 2 * time.Second
	u := newTestUplink(t, manyLinkCount, 50*megabit)
	u.updatePipes(func(pipe *testPipe) { pipe.loss = 0 })
	for _, p := range u.relay.peers {
		p.lossRate, p.hasRecentLoss = lossRate, true
	}
	u.relay.nextStep = 0
	require.Less(t, u.countUpwardPackets(u.spines, func() { u.run(duration) }), 3.0, "each link may have a refresh and two turns")
	for _, p := range u.relay.peers {
		require.Less(t, p.getLossRate(), lossRate*0.95, "link %d has had only its refresh", p.router.ID)
	}
}
