package distribution

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const homeRegion = 2

func (r *router) isInHomeRegion() bool {
	return r.Home == homeRegion || r.Level <= topology.Relay && r.Group == homeRegion
}

// newNetworkWithHome gives homeRegion more spines and lighthouses than the core has.
func newNetworkWithHome(t *testing.T, seed byte) *network {
	n := newNetwork(t, seed)
	for _, level := range []topology.Level{topology.Spine, topology.Lighthouse} {
		for index := range 3 * topology.LighthouseGroupSize {
			self := topology.Router{ID: topology.RouterID(len(n.routers) + 1), Level: level, Group: topology.GroupID(3 + index/3), Home: homeRegion, PublicKey: [32]byte{1}}
			n.routers = append(n.routers, &router{Router: self, network: n, stage: topology.StageComplete})
		}
	}
	for _, r := range n.routers {
		r.start()
	}
	return n
}

// findRouter returns the first router of level on one side of the cut.
func (n *network) findRouter(level topology.Level, isInHomeRegion bool) *router {
	return n.routers[slices.IndexFunc(n.routers, func(r *router) bool { return r.Level == level && r.isInHomeRegion() == isInHomeRegion })]
}

func TestUpdateFromAnyLevelReachesHomeAndCoreInOrder(t *testing.T) {
	for _, level := range topology.Levels {
		for _, isInside := range []bool{false, true} {
			n := newNetworkWithHome(t, byte(level))
			n.findRouter(level, isInside).StoreDocument(n.signDocument(topology.KindTopology, 2))
			n.checkInvariants = func() {
				if slices.ContainsFunc(n.listRouters(topology.Portal), func(r *router) bool { return r.getVersion() == 2 && r.stage >= topology.StageActive }) {
					require.False(t, slices.ContainsFunc(n.listRouters(topology.Lighthouse), func(r *router) bool { return r.getVersion() < 2 || r.stage < topology.StageActive }))
				}
			}
			n.runUntilAll(timing.KeyRetirementDelay+timing.RolloutTimeout, hasCompleted(2))
		}
	}
}

func TestEachSideOfACutCompletesAnUpdate(t *testing.T) {
	for _, isInside := range []bool{false, true} {
		n := newNetworkWithHome(t, 1)
		n.isCut = true
		n.findRouter(topology.Spine, isInside).StoreDocument(n.signDocument(topology.KindTopology, 2))
		n.runUntilAll(timing.KeyRetirementDelay+timing.RolloutTimeout, func(r *router) bool { return r.isInHomeRegion() != isInside || hasCompleted(2)(r) })
		n.isCut = false
		// The members of either side have used the old keys until now.
		n.runFor(timing.KeyRetirementDelay)
		for _, r := range n.routers {
			if r.isInHomeRegion() != isInside && r.Level != topology.Portal {
				require.Equal(t, topology.StageActive, r.stage, "%s %d", r.Level, r.ID)
			}
		}
		n.runUntilAll(timing.MaxRolloutTime, hasCompleted(2))
	}
}

func TestRegionCompletesAnUpdateWhileItsHomeIsDown(t *testing.T) {
	n := newNetworkWithHome(t, 1)
	for _, r := range n.routers {
		r.isCutOff = r.Home.IsRegional()
	}
	n.routers[0].StoreDocument(n.signDocument(topology.KindTopology, 2))
	n.runUntilAll(timing.KeyRetirementDelay+timing.RolloutTimeout, hasCompleted(2))
}

func TestSeizedHomeNeitherHastensNorBlocksTheOtherRouters(t *testing.T) {
	for _, claimedRound := range []round{0, finalRound} {
		n := newNetworkWithHome(t, 1)
		n.filter = func(from, _ *router, m *message) bool {
			if from.Home.IsRegional() {
				m.State.InstalledVersion, m.State.Round = 2, claimedRound
			}
			return true
		}
		n.routers[0].StoreDocument(n.signDocument(topology.KindTopology, 2))
		n.runFor(timing.KeyRetirementDelay)
		require.False(t, slices.ContainsFunc(n.routers, func(r *router) bool { return !r.Home.IsRegional() && r.Level != topology.Portal && hasCompleted(2)(r) }))
		n.runUntilAll(timing.MaxRolloutTime-timing.KeyRetirementDelay, func(r *router) bool { return r.Home.IsRegional() || hasCompleted(2)(r) })
	}
}

func TestCommitOfAListIsReportedForOneSideOfACut(t *testing.T) {
	const kind = topology.KindRevocations
	for _, level := range topology.Levels {
		for _, isInside := range []bool{false, true} {
			n := newNetworkWithHome(t, 1)
			n.isCut = true
			holder := n.findRouter(level, isInside)
			holder.StoreDocument(n.signDocument(kind, 1))
			n.runFor(timing.ListCommitTimeout)
			require.EqualValues(t, 1, holder.distributor.GetReachableListVersion(), level)
			require.Zero(t, holder.distributor.GetCommittedListVersion(), level)
			n.isCut = false
			n.checkInvariants = func() {
				require.False(t, holder.distributor.GetCommittedListVersion() == 1 && !slices.ContainsFunc(n.listRouters(topology.Lighthouse), func(r *router) bool {
					return r.isInHomeRegion() != isInside && r.documents[kind] != nil
				}))
			}
			n.runUntilAll(time.Minute, func(r *router) bool { return r != holder || r.distributor.GetCommittedListVersion() == 1 })
		}
	}
}

func TestDocumentCrossesTheUplinkAtItsRate(t *testing.T) {
	n := newNetworkWithHome(t, 1)
	for _, source := range n.routers {
		for _, destination := range n.routers {
			if source.IsNeighbor(&destination.Router) && source.isInHomeRegion() != destination.isInHomeRegion() {
				require.Contains(t, []direction{towardCore, intoRegion}, getDirection(&source.Router, &destination.Router))
			}
		}
	}
}
