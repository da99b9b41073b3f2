package link

import (
	"time"

	"github.com/vanterra/mist/internal/node"
)

// negligibleDelay is the largest advertised delay that is not worth a batch of its own to correct.
const negligibleDelay = 4 * time.Millisecond

// SetStatus implements node.Network. A change of Ready, Leader or Boot is written to every neighbor at
// once. A rising delay travels with acknowledgments, so it reaches the neighbors that cause it.
func (m *Mesh) SetStatus(status node.Status) {
	m.status.UpstreamDelay = status.UpstreamDelay
	if status != m.status {
		m.status = status
		m.advertiseToAll()
	}
}

// GetStatus returns the status that neighbors are told.
func (m *Mesh) GetStatus() node.Status {
	status := m.status
	status.Ready = status.Ready && !m.draining
	return status
}

// Drain advertises that the router is not ready from now on, whatever its core says.
func (m *Mesh) Drain() {
	m.draining = true
	m.advertiseToAll()
}

func (m *Mesh) advertiseToAll() {
	for _, p := range m.peers {
		m.scheduleFlush(p)
	}
}

func (m *Mesh) getAdvertisement() advertisement {
	return advertisement{m.GetStatus(), m.GetQueueDelay()}
}

// hasDelay reports whether the advertisement may later need a correction.
func (a advertisement) hasDelay() bool {
	return max(a.queueDelay, a.status.UpstreamDelay) > negligibleDelay
}

// overstates reports whether a delay has fallen substantially. A neighbor that stopped sending because
// of the delay gets no acknowledgments, so it must be told.
func (a advertisement) overstates(current advertisement) bool {
	hasFallen := func(sent, current time.Duration) bool { return sent > negligibleDelay && current < sent*3/4 }
	return hasFallen(a.queueDelay, current.queueDelay) || hasFallen(a.status.UpstreamDelay, current.status.UpstreamDelay)
}
