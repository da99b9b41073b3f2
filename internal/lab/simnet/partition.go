package simnet

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// Partition blocks traffic until Heal. Packets of phones are lost. Of the datagrams between routers, some
// are lost, and the others arrive after Heal unless the receiver has closed their link.
type Partition struct {
	network *Network
	// blocks holds the blocked directions: pairs of a sender and a receiver.
	blocks    map[[2]*Machine]bool
	heldInput []func()
}

// Block cuts the traffic from each of senders to each of receivers, in that direction only.
func (n *Network) Block(senders, receivers []Node) *Partition {
	p := &Partition{network: n, blocks: map[[2]*Machine]bool{}}
	p.block(senders, receivers)
	n.partitions = append(n.partitions, p)
	return p
}

// Separate cuts the traffic between the two sides, in both directions.
func (n *Network) Separate(left, right []Node) *Partition {
	p := n.Block(left, right)
	p.block(right, left)
	return p
}

// Isolate separates nodes from every other router and phone that exists now.
func (n *Network) Isolate(nodes ...Node) *Partition {
	return n.Separate(nodes, n.GetOtherNodes(nodes...))
}

// GetOtherNodes returns every router and phone but excluded.
func (n *Network) GetOtherNodes(excluded ...Node) []Node {
	return slices.DeleteFunc(append(ToNodes(n.Routers...), ToNodes(n.Phones...)...), func(node Node) bool {
		return slices.Contains(excluded, node)
	})
}

// ToNodes converts routers or phones to a side of a partition.
func ToNodes[N Node](nodes ...N) []Node {
	converted := make([]Node, len(nodes))
	for index, node := range nodes {
		converted[index] = node
	}
	return converted
}

func (p *Partition) block(senders, receivers []Node) {
	p.network.Logf(nil, "block %v > %v", senders, receivers)
	for _, sender := range senders {
		for _, receiver := range receivers {
			p.blocks[[2]*Machine{sender.getMachine(), receiver.getMachine()}] = true
		}
	}
}

// Heal ends the partition. A second call does nothing.
func (p *Partition) Heal() {
	n := p.network
	index := slices.Index(n.partitions, p)
	if index < 0 {
		return
	}
	n.Logf(nil, "heal partition %d of %d", index+1, len(n.partitions))
	n.partitions = slices.Delete(n.partitions, index, index+1)
	for _, arrive := range p.heldInput {
		n.Schedule(drawDelay(n.routerRandom, 0, n.Conditions.LinkDelay+10*n.Conditions.LinkJitter), arrive)
	}
}

func (n *Network) findPartition(sender, receiver Node) *Partition {
	for _, p := range n.partitions {
		if p.blocks[[2]*Machine{sender.getMachine(), receiver.getMachine()}] {
			return p
		}
	}
	return nil
}

// IsLighthouseGroupPartitioned reports whether partitions block all output or all input of group, so that no detour exists either.
func (n *Network) IsLighthouseGroupPartitioned(group topology.GroupID) bool {
	members, hasOutput, hasInput := n.GetGroup(topology.Lighthouse, group), false, false
	for _, other := range slices.Concat(n.GetLevel(topology.Spine), n.GetLevel(topology.Lighthouse)) {
		if slices.Contains(members, other) {
			continue
		}
		for _, member := range members {
			hasOutput, hasInput = hasOutput || !n.isBlocked(member, other), hasInput || !n.isBlocked(other, member)
		}
	}
	return len(members) > 0 && (!hasOutput || !hasInput)
}

func (n *Network) isBlocked(sender, receiver Node) bool {
	return n.findPartition(sender, receiver) != nil || len(n.cuts) > 0 && n.isCutBetween(sender.getMachine().GetLocation(), receiver.getMachine().GetLocation())
}
