package link

import (
	"slices"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// keyMonitor detects that this router has missed a key rotation, or has joined its group during one. The neighbors of
// a group compare its members and tell the one that lacks a key. It then is not ready, and so is avoided.
type keyMonitor struct {
	hasStaleKeys bool
	// isRetirementPending and currentMembers are the latest arguments of SetRolloutState.
	isRetirementPending bool
	currentMembers      map[topology.RouterID]bool
	// joinedMembers holds the neighbors that have appeared without their group's outgoing key while isRetirementPending.
	joinedMembers map[topology.RouterID]bool
}

// HasStaleKeys implements node.KeyMonitor.
func (k *keyMonitor) HasStaleKeys() bool { return k.hasStaleKeys }

// SetRolloutState implements node.KeyMonitor.
func (m *Mesh) SetRolloutState(isRetirementPending bool, isCurrent func(topology.RouterID) bool) {
	if m.currentMembers == nil {
		m.currentMembers, m.joinedMembers = map[topology.RouterID]bool{}, map[topology.RouterID]bool{}
	}
	m.isRetirementPending = isRetirementPending
	for _, p := range m.peers {
		id := p.router.ID
		if m.currentMembers[id] != isCurrent(id) || m.joinedMembers[id] && !isRetirementPending {
			m.currentMembers[id], m.joinedMembers[id] = isCurrent(id), m.joinedMembers[id] && isRetirementPending
			m.judgeMember(m.groups[node.GetDestination(p.router)], p)
		}
	}
}

// compareKeys records the key generations of p, and judges each member of its group again.
func (m *Mesh) compareKeys(p *peer, keys handle.Generations) {
	previous, g := p.status.Keys, m.groups[node.GetDestination(p.router)]
	if previous == keys {
		return
	}
	p.status.Keys = keys
	if m.isRetirementPending {
		// A member may retire a key somewhat before this router's own rollout gets there.
		hasRetiredKey := previous != handle.Generations{} && previous.Active == keys.Oldest
		m.joinedMembers[p.router.ID] = !hasRetiredKey && g.hasOutgoingKeyBeyond(keys)
	}
	for _, member := range g.members {
		m.judgeMember(g, member)
	}
}

func (g *group) hasOutgoingKeyBeyond(keys handle.Generations) bool {
	return slices.ContainsFunc(g.members, func(other *peer) bool { return keys.LacksOutgoingKey(other.status.Keys) })
}

// judgeSiblings must follow each change of this router's keys. In a group of two, no other member shows that the sibling is behind.
func (m *Mesh) judgeSiblings() {
	for _, p := range m.peers {
		if m.self.IsSibling(p.router) {
			m.judgeMember(m.groups[node.GetDestination(p.router)], p)
		}
	}
}

// judgeMember probes member if its isBehind changes. One that has every update of this router has missed no rotation,
// whatever generations a seized sibling advertises.
func (m *Mesh) judgeMember(g *group, member *peer) {
	id, keys := member.router.ID, member.status.Keys
	isBehindSibling := m.self.IsSibling(member.router) && keys.IsBehind(m.status.Keys)
	isBehind := m.joinedMembers[id] && g.hasOutgoingKeyBeyond(keys) ||
		!m.currentMembers[id] && (isBehindSibling || slices.ContainsFunc(g.members, func(other *peer) bool { return keys.IsBehind(other.status.Keys) }))
	if isBehind != member.isBehind {
		member.isBehind = isBehind
		m.sendProbe(member)
	}
}

// countKeyReport records whether p reports that this router is behind, and returns true if hasStaleKeys
// changes. One neighbor's report is not enough, or a single portal could take all its relays out of service.
func (k *keyMonitor) countKeyReport(self *topology.Router, peers []*peer, p *peer, isBehind bool, counters *metrics.Set) bool {
	p.reportsBehind = isBehind
	if !isBehind && !k.hasStaleKeys {
		return false
	}
	margin := 0
	for _, neighbor := range peers {
		switch {
		case !self.Trusts(neighbor.router):
		case neighbor.reportsBehind:
			margin++
		case neighbor.connected:
			margin--
		}
	}
	if k.hasStaleKeys == (margin > 0) {
		return false
	}
	k.hasStaleKeys = margin > 0
	if k.hasStaleKeys {
		counters.GetEventCounter("stale_keys").Inc()
	}
	return true
}
