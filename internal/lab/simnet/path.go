package simnet

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// PathConditions is what a Degradation adds to each datagram between two routers.
type PathConditions struct {
	Loss float64
	// Delay is a longer route. Jitter is uniformly distributed, and reorders datagrams.
	Delay, Jitter time.Duration
}

// Degradation worsens some paths between routers until Heal.
type Degradation struct {
	network            *Network
	senders, receivers []*Router
	conditions         PathConditions
}

// Degrade applies conditions to the datagrams from each of senders to each of receivers, in that direction only.
func (n *Network) Degrade(senders, receivers []*Router, conditions PathConditions) *Degradation {
	n.Logf(nil, "degrade %v > %v by %+v", senders, receivers, conditions)
	d := &Degradation{n, senders, receivers, conditions}
	n.degradations = append(n.degradations, d)
	return d
}

// Heal ends the degradation. A second call does nothing.
func (d *Degradation) Heal() {
	d.network.Logf(nil, "restore %v > %v", d.senders, d.receivers)
	d.network.degradations = slices.DeleteFunc(d.network.degradations, func(other *Degradation) bool { return other == d })
}

// getPathConditions returns the network's Conditions combined with every degradation of one path.
func (n *Network) getPathConditions(sender, receiver *Router) PathConditions {
	total := PathConditions{n.Conditions.LinkLoss, n.Conditions.LinkDelay, n.Conditions.LinkJitter}
	for _, d := range n.degradations {
		if slices.Contains(d.senders, sender) && slices.Contains(d.receivers, receiver) {
			total = PathConditions{max(total.Loss, d.conditions.Loss), total.Delay + d.conditions.Delay, total.Jitter + d.conditions.Jitter}
		}
	}
	return total
}

// GetSite returns the member at index of every global spine and lighthouse group. A deployment puts those at one site.
func (n *Network) GetSite(index int) (members []*Router) {
	memberCounts := map[groupName]int{}
	for _, router := range n.Routers {
		name := groupName{router.Level, router.Group}
		if router.Level >= topology.Spine && !router.Home.IsRegional() && memberCounts[name] == index {
			members = append(members, router)
		}
		memberCounts[name]++
	}
	return members
}
