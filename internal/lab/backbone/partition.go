package backbone

import (
	"slices"
	"sync"

	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
)

type partition struct {
	// blocksPath reports whether the partition loses what source sends to destination.
	blocksPath func(source, destination *Router) bool
	routers    map[topology.RouterID]bool
	// healed is closed when the partition ends.
	healed chan struct{}
}

// Partition silently cuts the links of routers that cut selects, until heal is called. Partitions may overlap.
func (p *Proxy) Partition(routers []topology.RouterID, cut workload.Cut) (heal func()) {
	isSelected := map[topology.RouterID]bool{}
	for _, id := range routers {
		isSelected[id] = true
	}
	isCutFrom := func(router, neighbor *Router) bool {
		return isSelected[router.ID] && (len(cut.From) == 0 || slices.Contains(cut.From, neighbor.Level)) &&
			(cut.Site == 0 || neighbor.getLocation() == 0 && neighbor.Site+1 == cut.Site)
	}
	return p.addPartition(&partition{routers: isSelected, blocksPath: func(source, destination *Router) bool {
		return cut.Direction != workload.DirectionInbound && isCutFrom(source, destination) ||
			cut.Direction != workload.DirectionOutbound && isCutFrom(destination, source)
	}})
}

// IsolateRegion silently cuts every link that leaves region and its home, until heal is called.
func (p *Proxy) IsolateRegion(region topology.GroupID) (heal func()) {
	isInside := func(router *Router) bool { return router.getLocation() == region }
	return p.addPartition(&partition{blocksPath: func(source, destination *Router) bool { return isInside(source) != isInside(destination) }})
}

func (p *Proxy) addPartition(added *partition) (heal func()) {
	added.healed = make(chan struct{})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.partitions = append(p.partitions, added)
	return sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.partitions = slices.DeleteFunc(p.partitions, func(other *partition) bool { return other == added })
		close(added.healed)
	})
}

// IsPartitioned reports whether the router is among those of a current Partition.
func (p *Proxy) IsPartitioned(id topology.RouterID) bool {
	return p.findPartition(func(candidate *partition) bool { return candidate.routers[id] }) != nil
}

// findBlockingPartition returns nil if packets pass from source to destination.
func (p *Proxy) findBlockingPartition(source, destination *Router) *partition {
	return p.findPartition(func(candidate *partition) bool { return candidate.blocksPath(source, destination) })
}

func (p *Proxy) findPartition(matches func(*partition) bool) *partition {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if index := slices.IndexFunc(p.partitions, matches); index >= 0 {
		return p.partitions[index]
	}
	return nil
}
