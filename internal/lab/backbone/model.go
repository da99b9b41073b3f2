package backbone

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// model decides the delay or loss of each packet. It is safe for concurrent use.
type model struct {
	workload.Backbone

	mutex        sync.Mutex
	uplinks      map[uplinkID]bottleneck.Queue
	degradations []*degradation
}

// uplinkID names one direction of the link that all routers of a region share.
type uplinkID struct {
	region   topology.GroupID
	isUpward bool
}

func newModel(conditions workload.Backbone) *model {
	return &model{Backbone: conditions, uplinks: map[uplinkID]bottleneck.Queue{}}
}

func (r *Router) getLocation() topology.GroupID {
	return (&topology.Router{Level: r.Level, Group: r.Group, Home: r.Home}).GetLocation()
}

// getPath returns the one-way propagation delay and the loss between two neighbors.
func (m *model) getPath(lower, upper *Router) (delay time.Duration, loss float64) {
	if upper.getLocation() != 0 {
		lower, upper = upper, lower
	}
	switch {
	case upper.getLocation() != 0:
		return m.RegionalDelay, m.RegionalLoss
	case lower.getLocation() != 0:
		return m.Delay + m.UplinkDelays[upper.Site], m.UplinkLoss
	case lower.Site == upper.Site:
		return m.Delay, 0
	default:
		return m.Delay + m.CoreDelays[lower.Site+upper.Site-1], m.CoreLoss
	}
}

// scheduleDatagram returns the delay of payloadSize bytes that are sent at now, or false if they are lost.
// A datagram that is lost at random has used its share of the uplink.
func (m *model) scheduleDatagram(now clock.Time, source, destination *Router, payloadSize int, random *rand.Rand) (time.Duration, bool) {
	delay, loss := m.getPath(source, destination)
	size := bottleneck.HeaderSize + payloadSize
	switch from, to := source.getLocation(), destination.getLocation(); {
	case from != 0 && to == 0:
		return m.scheduleUplink(now, uplinkID{from, true}, destination.Site, delay, size, random)
	case from == 0 && to != 0:
		return m.scheduleUplink(now, uplinkID{to, false}, source.Site, delay, size, random)
	default:
		return delay, random.Float64() >= loss
	}
}

func (m *model) scheduleUplink(now clock.Time, id uplinkID, site int, delay time.Duration, size int, random *rand.Rand) (time.Duration, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if d := m.findDegradation(id, site); d != nil {
		return m.scheduleDegraded(now, d, id, delay, size, random)
	}
	wait, isQueued := m.enterUplink(now, id, size)
	return wait + delay, isQueued && random.Float64() >= m.UplinkLoss
}

// enterUplink requires m.mutex.
func (m *model) enterUplink(now clock.Time, id uplinkID, size int) (wait time.Duration, isQueued bool) {
	queue, bitRate := m.uplinks[id], 1e6*m.UplinkMbit
	wait, isQueued = queue.Enqueue(time.Duration(now), size, int(m.UplinkBuffer.Seconds()*bitRate/8), bitRate)
	m.uplinks[id] = queue
	return wait, isQueued
}
