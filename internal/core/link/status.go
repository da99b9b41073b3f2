package link

import (
	"time"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// negligibleDelay is the largest advertised delay that is not worth a packet of its own to correct.
const negligibleDelay = 4 * time.Millisecond

// delays is what a header says about its sender's load.
type delays [3]time.Duration

// The indexes of delays.
const (
	// delayQueue is the sender's GetQueueDelay.
	delayQueue = iota
	// delaySend is how long frames wait at the sender for this link.
	delaySend
	// delayStall is the sender's stallMeter.getDelay.
	delayStall
)

// advertiser holds what every header says about this router.
type advertiser struct {
	status node.Status
	// draining and hasStaleKeys override status.Ready.
	draining bool
	keyMonitor
	loadMeter
}

// SetStatus implements node.Network. A change is written to every neighbor at once.
func (m *Mesh) SetStatus(status node.Status) {
	if status != m.status {
		hasNewKeys := status.Keys != m.status.Keys
		m.status = status
		if hasNewKeys {
			m.judgeSiblings()
		}
		m.probeAllLinks()
	}
}

// SetDegraded implements node.Network.
func (m *Mesh) SetDegraded(id topology.RouterID, isDegraded bool) {
	if p := m.peersByID[id]; p != nil && p.isDegraded != isDegraded {
		p.isDegraded, m.hasPeerChanged = isDegraded, true
	}
}

// GetStatus returns the status that neighbors are told.
func (a *advertiser) GetStatus() node.Status {
	status := a.status
	status.Ready = status.Ready && !a.draining && !a.hasStaleKeys
	return status
}

// Drain advertises that the router is not ready from now on, whatever its core says.
func (m *Mesh) Drain() {
	m.draining = true
	m.probeAllLinks()
}

// getDelays returns zeros, which take no space in a header, unless a delay is high enough to advertise.
func (a *advertiser) getDelays(now clock.Time, p *peer) delays {
	queue, send, stall := a.GetQueueDelay(), p.getSendDelay(now), a.stalls.getDelay()
	if max(queue, send, stall) < time.Millisecond {
		return delays{}
	}
	return delays{delayQueue: queue, delaySend: send, delayStall: stall}
}

func (s *session) handleAdvertisement(h *header) {
	s.status.Ready, s.status.Leader, s.delays = h.flags.has(flagReady), h.flags.has(flagLeader), h.delays
}

// correctDelays probes p if a delay has fallen substantially since it was advertised. A rising delay
// travels with acknowledgments to the neighbors that cause it, but one that has stopped sending gets none.
func (a *advertiser) correctDelays(now clock.Time, p *peer) {
	for index, sent := range p.sentDelays[:delayStall] {
		if sent > negligibleDelay && a.getDelays(now, p)[index] < sent*3/4 {
			p.probePending = true
		}
	}
}

// getCorrectionTime returns when a delay that is now high must next be looked at.
func getCorrectionTime(now clock.Time, delay time.Duration) clock.Time {
	if delay <= negligibleDelay {
		return clock.Never
	}
	return roundUp(now+1, timing.LinkCorrectionInterval)
}
