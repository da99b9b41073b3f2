package distribution

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestCommitOfAnotherListDoesNotConfirmTheHeldOne(t *testing.T) {
	for _, level := range []topology.Level{topology.Portal, topology.Relay} {
		for _, committedVersion := range []uint64{1, 2} {
			n := newNetwork(t, 1)
			n.submitList(n.listRouters(topology.Lighthouse)[0], committedVersion)
			n.runFor(timing.ListCommitTimeout)
			holder := n.listRouters(level)[0]
			holder.StoreDocument(n.signDocument(topology.KindRevocations, 1))
			n.checkInvariants = func() { require.Zero(t, holder.distributor.GetReachableListVersion(), level) }
			n.runFor(timing.ListCommitTimeout)
			require.Equal(t, committedVersion == 1, holder.distributor.IsListUncommitted(), "only a list that is not outdated raises the alert")
		}
	}
}

func TestListsOfOneVersionOnBothSidesOfACutAreNotConfirmed(t *testing.T) {
	const kind = topology.KindRevocations
	n := newNetworkWithHome(t, 1)
	n.isCut = true
	for _, isInside := range []bool{false, true} {
		n.findRouter(topology.Lighthouse, isInside).StoreDocument(n.signDocument(kind, 1))
	}
	n.runFor(timing.ListCommitTimeout)
	n.isCut = false
	n.runFor(timing.ListCommitTimeout)
	for _, r := range n.routers {
		require.Zero(t, r.distributor.GetCommittedListVersion(), r.Level)
	}
	holder := n.findRouter(topology.Lighthouse, false)
	require.Zero(t, holder.distributor.GetReachableListVersion())

	holder.StoreDocument(n.signDocument(kind, 2))
	n.runUntilAll(time.Minute, func(r *router) bool { return r != holder || r.distributor.GetCommittedListVersion() == 2 })
	n.runUntilAll(time.Minute, func(r *router) bool { return !r.distributor.IsListUncommitted() })
}
