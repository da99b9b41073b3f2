package distribution

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func (r *router) HasLease(clock.Time) bool {
	return slices.ContainsFunc(r.network.listRouters(r.Level), func(other *router) bool {
		return other != r && other.Group == r.Group && other.isReachable()
	})
}

func TestLighthouseWithoutAListWaitsForItsGroup(t *testing.T) {
	const kind = topology.KindRevocations
	for hasPeerList, expectedVersion := range map[bool]uint64{true: 1, false: 2} {
		n := newNetwork(t, 1)
		lighthouses, spine := n.listRouters(topology.Lighthouse), n.listRouters(topology.Spine)[0]
		first, peer := lighthouses[0], lighthouses[1]
		for _, r := range lighthouses[1:] {
			r.distributor = nil
		}
		spine.documents[kind] = n.signDocument(kind, 2)
		spine.start()
		n.runFor(3 * earlierListTimeout)
		require.Zero(t, first.documents[kind].GetVersion())

		if hasPeerList {
			peer.documents[kind] = n.signDocument(kind, 1)
		}
		n.filter = func(from, to *router, _ *message) bool { return to != peer || from == first } // The peer never installs version 2.
		peer.start()
		n.runUntilAll(time.Minute, func(r *router) bool { return r != first || r.documents[kind] != nil })
		require.Equal(t, expectedVersion, first.documents[kind].Version)
	}
}

// enforcingCore is the core of a lighthouse whose topology needs a revocation list.
type enforcingCore struct{ *router }

func (c enforcingCore) LacksRevocations() bool { return c.documents[topology.KindRevocations] == nil }

// offerListDuringGroupOutage stops the second lighthouse group, and lets a spine offer version 2. The first group's topology
// needs neededVersion, or no list if that is zero.
func offerListDuringGroupOutage(t *testing.T, neededVersion uint64) (*network, []*router) {
	n := newNetwork(t, 1)
	lighthouses, spine := n.listRouters(topology.Lighthouse), n.listRouters(topology.Spine)[0]
	for index, r := range lighthouses {
		if index >= 3 {
			r.distributor = nil
		} else if neededVersion != 0 {
			r.distributor.levelCore, r.distributor.view.Revocations.ListVersion = enforcingCore{r}, neededVersion
		}
	}
	spine.documents[topology.KindRevocations] = n.signDocument(topology.KindRevocations, 2)
	spine.start()
	n.runFor(3 * earlierListTimeout)
	return n, lighthouses
}

func TestGroupThatNeedsAListWaitsForAGroupThatMayHoldOne(t *testing.T) {
	const kind = topology.KindRevocations
	for hasPeerList, expectedVersion := range map[bool]uint64{true: 1, false: 2} {
		n, lighthouses := offerListDuringGroupOutage(t, 1)
		first, peer := lighthouses[0], lighthouses[3]
		require.Zero(t, first.documents[kind].GetVersion(), "the later list was installed first")
		if hasPeerList {
			peer.documents[kind] = n.signDocument(kind, 1)
		}
		n.filter = func(from, to *router, _ *message) bool { return to != peer || from.Level == topology.Lighthouse }
		peer.start()
		n.runUntilAll(time.Minute, func(r *router) bool { return r != first || r.documents[kind] != nil })
		require.Equal(t, expectedVersion, first.documents[kind].Version)
	}
}

func TestGroupOutageDelaysNoListOfAServingGroupNorOneThatTheTopologyNames(t *testing.T) {
	for _, neededVersion := range []uint64{0, 2} {
		_, lighthouses := offerListDuringGroupOutage(t, neededVersion)
		require.EqualValues(t, 2, lighthouses[0].documents[topology.KindRevocations].GetVersion())
	}
}

func TestGroupWithoutAListWaitsForAGroupThatHoldsOne(t *testing.T) {
	knownissue.ExpectFailure(t, "the later list was installed first", func(t *testing.T) {
		const kind = topology.KindRevocations
		n := newNetwork(t, 1)
		lighthouses, spine := n.listRouters(topology.Lighthouse), n.listRouters(topology.Spine)[0]
		for _, r := range lighthouses[3:] {
			r.distributor, r.documents[kind] = nil, n.signDocument(kind, 1)
		}
		spine.documents[kind] = n.signDocument(kind, 2)
		spine.start()
		n.runFor(3 * earlierListTimeout)
		require.Zero(t, lighthouses[0].documents[kind].GetVersion(), "the later list was installed first")
	})
}
