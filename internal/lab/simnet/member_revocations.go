package simnet

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// RevokeMember adds member to the revocations in the view of each lighthouse of group, until that lighthouse installs another version.
func (n *Network) RevokeMember(member *Identity, group topology.GroupID) {
	for _, router := range n.GetGroup(topology.Lighthouse, group) {
		view := *router.view
		view.RevokedMembers = append(slices.Clone(view.RevokedMembers), member.ID.Hash())
		router.view = &view
		router.applyBundle("revoke a member in")
	}
}
