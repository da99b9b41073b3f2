package distribution

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// awaitingCore is the core of a lighthouse, which serves while it has a lease and awaits no list.
type awaitingCore struct {
	*router
	isAwaiting     bool
	leaseStartTime clock.Time
}

func (c *awaitingCore) SetAwaitingRevocations(isAwaiting bool) { c.isAwaiting = isAwaiting }

func (c *awaitingCore) HasLease(now clock.Time) bool {
	return now >= c.leaseStartTime && c.isReachable() && c.router.HasLease(now)
}

func (c *awaitingCore) isServing() bool { return c.HasLease(c.network.now) && !c.isAwaiting }

func (c *awaitingCore) restart() {
	c.start()
	c.distributor = New(c.distributor.environment, c.getView(), c, c.router)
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

func TestReturningLighthouseServesOnlyWithTheListThatItHasMissed(t *testing.T) {
	for _, isRestarted := range []bool{true, false} {
		n, core := startAwaitingCore(t)
		holder := n.listRouters(topology.Lighthouse)[4]
		n.checkInvariants = func() { require.True(t, core.isServing(), "a new list interrupted a running lighthouse") }
		n.submitList(holder, 1)

		core.isCutOff = true
		n.checkInvariants = func() {
			require.False(t, core.isServing() && core.documents[topology.KindRevocations].Version < 2, "the lighthouse served with an outdated list")
		}
		n.submitList(holder, 2)
		if core.isCutOff = false; isRestarted {
			core.restart()
		}
		core.waitUntilServing(5 * time.Second)
	}
}

// reconnectPairFirst lets two members miss a list. They connect to each other 500 ms before they reach any other router.
func reconnectPairFirst(t *testing.T, isPaused, isLinkKept bool) {
	const kind = topology.KindRevocations
	n, core := startAwaitingCore(t)
	n.runFor(time.Minute)
	lighthouses := n.listRouters(topology.Lighthouse)
	sibling, distributor := lighthouses[1], core.distributor
	core.isCutOff, sibling.isCutOff = true, true
	if isPaused {
		core.distributor = nil
	}
	n.submitList(lighthouses[4], 1)
	n.runFor(5 * time.Second)
	core.distributor, core.leaseStartTime = distributor, n.now.Add(100*time.Millisecond)
	n.checkInvariants = func() {
		require.False(t, core.isServing() && core.documents[kind] == nil, "the lighthouse served without the list")
	}
	if !isLinkKept {
		n.runTick()
	}
	for _, r := range n.routers {
		r.isCutOff = r != core.router && r != sibling
	}
	n.runFor(500 * time.Millisecond)
	for _, r := range n.routers {
		r.isCutOff = false
	}
	core.waitUntilServing(5 * time.Second)
}

func TestPausedPairServesOnlyWithTheListThatItHasMissed(t *testing.T) {
	for _, isLinkKept := range []bool{true, false} {
		t.Run(fmt.Sprint("isLinkKept=", isLinkKept), func(t *testing.T) {
			knownissue.ExpectFailure(t, "the lighthouse served without the list", func(t *testing.T) { reconnectPairFirst(t, true, isLinkKept) })
		})
	}
}

func TestPartitionedPairServesOnlyWithTheListThatItHasMissed(t *testing.T) {
	knownissue.ExpectFailure(t, "the lighthouse served without the list", func(t *testing.T) { reconnectPairFirst(t, false, false) })
}

func TestReturningLighthouseDoesNotAwaitAListThatItHasRefused(t *testing.T) {
	const kind = topology.KindRevocations
	n, core := startAwaitingCore(t)
	core.diskTime = clock.Never
	downloadList := func(holder *router, version uint64) {
		holder.distributor.SetDocument(n.signDocument(kind, version))
		n.runUntilAll(time.Minute, func(r *router) bool {
			return r.Level != topology.Lighthouse || r.distributor.downloads[kind].completedVersion == version
		})
	}
	rejoinGroup := func() {
		core.isCutOff = true
		n.runFor(5 * time.Second)
		core.isCutOff = false
	}
	// The other lighthouses accept each list, and announce it.
	for version := uint64(1); version <= 2; version++ {
		downloadList(n.listRouters(topology.Spine)[0], version)
		rejoinGroup()
		n.runFor(5 * time.Second)
		require.False(t, core.isServing(), "the lighthouse served during the installation of list %d", version)
		core.distributor.RecordRefusedList(version)
		core.waitUntilServing(time.Second)
		rejoinGroup()
		core.waitUntilServing(time.Second)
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
		}, missedListTimeout},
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
