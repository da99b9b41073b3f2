package distribution

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// awaitingCore is the core of a lighthouse, which serves while it has a lease and awaits no list.
type awaitingCore struct {
	*router
	isAwaiting bool
	// isLeader makes the core commit its list while it has a lease.
	isLeader bool
}

func (c *awaitingCore) SetAwaitingRevocations(isAwaiting bool) { c.isAwaiting = isAwaiting }

func (c *awaitingCore) HasLease(clock.Time) bool {
	return c.isReachable() && slices.ContainsFunc(c.network.routers, func(other *router) bool {
		return other != c.router && other.IsSibling(&c.Router) && other.isReachable()
	})
}

func (c *awaitingCore) GetCommittedListVersion() uint64 {
	if !c.isLeader || !c.HasLease(c.network.now) {
		return 0
	}
	return c.documents[topology.KindRevocations].GetVersion()
}

func (c *awaitingCore) isServing() bool { return c.HasLease(c.network.now) && !c.isAwaiting }

func (c *awaitingCore) restart() {
	c.start()
	c.distributor = New(c.distributor.environment, c.getView(), c, c, c.router)
	c.distributor.SetStage(c.stage)
	if stored := c.documents[topology.KindRevocations]; stored != nil {
		c.distributor.SetDocument(stored)
	}
}

func (c *awaitingCore) waitUntilServing(timeout time.Duration) {
	c.network.tb.Helper()
	c.network.runTick()
	c.network.runUntilAll(timeout, func(*router) bool { return c.isServing() })
}

func startAwaitingCore(t *testing.T) (*network, *awaitingCore) {
	n := newNetwork(t, 1)
	core := &awaitingCore{router: n.listRouters(topology.Lighthouse)[0]}
	core.restart()
	core.waitUntilServing(time.Second)
	return n, core
}

func (n *network) submitList(holder *router, version uint64) {
	const kind = topology.KindRevocations
	holder.documents[kind] = n.signDocument(kind, version)
	holder.distributor.SetDocument(holder.documents[kind])
	n.runUntilAll(time.Minute, func(r *router) bool {
		return r.Level != topology.Lighthouse || r.documents[kind].GetVersion() == version
	})
}

func TestLighthouseThatStartsWithoutAListServesOnlyWithOne(t *testing.T) {
	n, core := startAwaitingCore(t)
	n.checkInvariants = func() { require.True(t, core.isServing(), "a new list interrupted a running lighthouse") }
	n.submitList(n.listRouters(topology.Lighthouse)[4], 1)

	core.documents[topology.KindRevocations] = nil
	n.checkInvariants = func() {
		require.False(t, core.isServing() && core.documents[topology.KindRevocations] == nil, "the lighthouse served without a list")
	}
	core.restart()
	core.waitUntilServing(5 * time.Second)
}

func TestListIsReportedAsCommittedOnlyAfterEveryGroupHasCommittedIt(t *testing.T) {
	const kind = topology.KindRevocations
	for _, level := range topology.Levels {
		n := newNetwork(t, 1)
		lighthouses, holder := n.listRouters(topology.Lighthouse), n.listRouters(level)[1]
		for index, r := range lighthouses {
			(&awaitingCore{router: r, isLeader: index%topology.LighthouseGroupSize == 0}).restart()
		}
		n.runFor(time.Minute)
		// The leader of the second group gets the list, but the majority of its group misses it.
		lighthouses[4].isCutOff, lighthouses[5].isCutOff = true, true
		holder.documents[kind] = n.signDocument(kind, 1)
		holder.distributor.SetDocument(holder.documents[kind])
		n.runFor(time.Minute)
		require.NotNil(t, lighthouses[3].documents[kind])
		for _, r := range n.routers {
			require.Zero(t, r.distributor.GetCommittedListVersion())
		}

		// The first announcements of the commit are lost.
		lossEnd := n.now.Add(10 * time.Second)
		n.filter = func(_, _ *router, m *message) bool { return m.State.CommittedListVersion == 0 || n.now >= lossEnd }
		lighthouses[4].isCutOff = false
		n.runUntilAll(time.Minute, func(r *router) bool { return !r.distributor.IsListUncommitted() })
		require.EqualValues(t, 1, holder.distributor.GetCommittedListVersion())
	}
}

func TestNeighborCannotKeepAReturningLighthouseOutOfService(t *testing.T) {
	for name, testCase := range map[string]struct {
		filter  func(n *network, m *message) bool
		timeout time.Duration
	}{
		"silence": {func(*network, *message) bool { return false }, firstReportTimeout},
		"rising versions": {func(n *network, m *message) bool {
			announced := &m.State.Documents[topology.KindRevocations]
			announced.Version, announced.IsOffered = uint64(n.now), true
			return true
		}, firstListTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			n, core := startAwaitingCore(t)
			neighbor := n.listRouters(topology.Lighthouse)[1]
			n.filter = func(from, _ *router, m *message) bool { return from != neighbor || testCase.filter(n, m) }
			core.restart()
			n.runFor(testCase.timeout - time.Second)
			require.False(t, core.isServing())
			core.waitUntilServing(time.Second + timing.DistributionPollInterval)
			n.checkInvariants = func() { require.True(t, core.isServing()) }
			n.runFor(time.Minute)
		})
	}
}
