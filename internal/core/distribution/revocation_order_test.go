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
