package distribution

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestOneSeizedRouterCannotConfirmAList(t *testing.T) {
	const kind = topology.KindRevocations
	for _, holderLevel := range topology.Levels {
		for _, seizedLevel := range topology.Levels[1:] {
			n := newNetwork(t, 1)
			list := n.signDocument(kind, 1)
			holder, seized := n.listRouters(holderLevel)[0], n.listRouters(seizedLevel)[1]
			if seizedLevel == topology.Lighthouse {
				seized = n.listRouters(seizedLevel)[3]
			}
			// The second lighthouse group does not get the list.
			isDelivered := false
			n.filter = func(from, to *router, m *message) bool {
				if from == seized && (m.Type == typeAnnouncement || m.Type == typeQuery) {
					m.State.ListDigest, m.State.CommittedListVersion, m.State.IsListCommitted = list.ComputeDigest(), 1, true
				}
				return isDelivered || to.Level != topology.Lighthouse || to.Group != 2 || m.Type != typeChunk
			}
			holder.StoreDocument(list)
			n.runFor(timing.ListCommitTimeout)
			require.Zero(t, holder.distributor.GetReachableListVersion(), "a %s has believed a %s", holderLevel, seizedLevel)

			isDelivered = true
			n.runUntilAll(10*timing.ListCommitTimeout, func(r *router) bool { return r != holder || r.distributor.GetCommittedListVersion() == 1 })
		}
	}
}
