package distribution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// keepRouters stops all but the first count routers of level in the core or in region 1, and returns those.
func (n *network) keepRouters(level topology.Level, count int) (kept []*router) {
	for _, r := range n.listRouters(level) {
		if r.isInHomeRegion() || level == topology.Relay && r.Group != 1 {
			continue
		}
		if r.isCutOff = len(kept) == count; !r.isCutOff {
			kept = append(kept, r)
		}
	}
	return kept
}

func (n *network) disconnectRouters(faulty *router, isUnreachable func(*router) bool) {
	n.downLinks = map[[2]*router]bool{}
	for _, other := range n.routers {
		n.downLinks[[2]*router{faulty, other}] = isUnreachable(other)
	}
}

func TestListIsConfirmedBesideOneRouterThatLacksLinks(t *testing.T) {
	for name, testCase := range map[string]struct {
		level         topology.Level
		isUnreachable func(*router) bool
	}{
		"spine without lighthouses":     {topology.Spine, func(r *router) bool { return r.Level == topology.Lighthouse }},
		"spine without the global home": {topology.Spine, func(r *router) bool { return r.Level == topology.Lighthouse && !r.isInHomeRegion() }},
		"spine without a regional home": {topology.Spine, func(r *router) bool { return r.Level == topology.Lighthouse && r.isInHomeRegion() }},
		"spine without one group":       {topology.Spine, func(r *router) bool { return r.Level == topology.Lighthouse && r.Group == 2 }},
		"relay without spines":          {topology.Relay, func(r *router) bool { return r.Level == topology.Spine }},
	} {
		t.Run(name, func(t *testing.T) {
			for _, level := range []topology.Level{topology.Portal, topology.Relay, topology.Lighthouse} {
				n := newNetworkWithHome(t, 1)
				n.disconnectRouters(n.keepRouters(testCase.level, 2)[1], testCase.isUnreachable)
				holder := n.findRouter(level, level == topology.Lighthouse)
				holder.StoreDocument(n.signDocument(topology.KindRevocations, 1))
				n.runUntilAll(timing.ListCommitTimeout, func(r *router) bool { return r != holder || r.distributor.GetCommittedListVersion() == 1 })
			}
		})
	}
}

func TestSeizedSpineCannotConfirmAListForAHomeThatIsCutOff(t *testing.T) {
	n := newNetworkWithHome(t, 1)
	n.isCut = true
	seized, holder := n.keepRouters(topology.Spine, 3)[0], n.findRouter(topology.Relay, false)
	n.filter = func(from, _ *router, m *message) bool {
		m.State.IsListCommitted = m.State.IsListCommitted || from == seized
		return true
	}
	holder.StoreDocument(n.signDocument(topology.KindRevocations, 1))
	n.runFor(timing.ListCommitTimeout)
	require.EqualValues(t, 1, holder.distributor.GetReachableListVersion())
	require.Zero(t, holder.distributor.GetCommittedListVersion())
}
