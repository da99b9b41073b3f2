package simnet

import (
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// MoveIdentities publishes a version in which the slots of members belong to group. Routers must Reload it.
func (n *Network) MoveIdentities(group topology.GroupID, members ...*Identity) {
	home := n.getGroupHome(group)
	slots := slices.Clone(n.deployment.GetHome(home).Slots)
	for _, member := range members {
		n.Logf(nil, "move the slot of %s to group %d", member.Name, group)
		slots[member.ID.GetSlot()] = group
	}
	n.publishSlots(home, slots)
}

// Rebalance publishes a version in which groups share all slots of their home.
func (n *Network) Rebalance(groups ...topology.GroupID) {
	n.Logf(nil, "share the slots among groups %v", groups)
	home := n.getGroupHome(groups[0])
	n.publishSlots(home, n.deployment.GetHome(home).Slots.Rebalance(groups))
}

func (n *Network) publishSlots(home topology.Home, slots topology.SlotMap) {
	n.deployment.GetHome(home).MoveSlots(slots, n.deployment.Version+1)
	n.deployment.publish()
	for _, member := range n.Identities {
		if group := slots[member.ID.GetSlot()]; member.Home == home && group != member.Group {
			member.earlierGroups, member.Group = append(member.earlierGroups, member.Group), group
		}
	}
}

// lacksLeader reports whether the group of member has no leader, or waits for the slot from a group that has none.
func (n *Network) lacksLeader(member *Identity) bool {
	leader := n.GetLeader(member.Group)
	if leader == nil {
		return true
	}
	_, isOwned := leader.GetReplica().FindOwner(member.ID.GetSlot())
	return !isOwned && slices.ContainsFunc(member.earlierGroups, func(group topology.GroupID) bool { return n.GetLeader(group) == nil })
}

// AddLighthouseGroup publishes a version with another group, which has no slot, and starts its members.
func (n *Network) AddLighthouseGroup() topology.GroupID {
	d := n.deployment
	d.LastGroupID[topology.Lighthouse]++
	id := d.LastGroupID[topology.Lighthouse]
	name := fmt.Sprintf("%s-%d", topology.Lighthouse, id)
	d.Groups = append(d.Groups, topologyfile.Group{Level: topology.Lighthouse, Name: name, Key: topology.GroupKey{ID: id}})
	d.replaceSecret(groupName{topology.Lighthouse, id})
	for index := range topology.LighthouseGroupSize {
		d.LastRouterID++
		router := topology.Router{ID: d.LastRouterID, Name: fmt.Sprintf("%s-%d", name, index+1), Level: topology.Lighthouse, Group: id, PublicKey: unusedPublicKey}
		d.Nodes = append(d.Nodes, topologyfile.Node{Router: router, Spec: topologyfile.RouterSpec{Group: name}})
	}
	d.publish()
	for index := len(n.Routers); index < len(d.Nodes); index++ {
		n.Routers = append(n.Routers, newRouter(n, &d.Nodes[index]))
	}
	for _, router := range n.GetGroup(topology.Lighthouse, id) {
		router.Restart()
	}
	return id
}

// HasFinishedMoves reports whether every running lighthouse has the latest slot map, and serves exactly its slots.
func (n *Network) HasFinishedMoves() bool {
	return !slices.ContainsFunc(n.Routers, func(router *Router) bool {
		move := n.deployment.GetHome(router.Home).Move
		if move == 0 || router.GetReplica() == nil {
			return false
		}
		progress := router.GetReplica().GetMoveProgress()
		return progress.Move != move || progress.MovingSlotCount > 0
	})
}
