package portal

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// clockEpoch is a period in which overlapping links show that the portal's clock has not stopped. A phone computes
// deadlines from a sample of that clock, so after a stop they are late on every link that has started since. An invite
// therefore names the epoch of its sample, and takes only a link of that epoch. The state depends on links alone, and
// so dates no call and no arrival. See journal/clocks.md.
type clockEpoch struct {
	number uint8
	// lastStartTime is the highest node.Peer.StartTime of the epoch's links.
	lastStartTime clock.Time
	// stopDetectionTime is that of the latest node.Peer.LocalStop, which precedes the epoch.
	stopDetectionTime clock.Time
}

// updateClockEpoch adds the links that a link of the epoch has confirmed. It starts the next epoch if new links exist, and
// no link of the current one is healthy. It also does so for a quarantined link, because the clock of the confirming relay
// may have stopped together with the portal's, and for a stop that a relay has reported.
func (p *Portal) updateClockEpoch() {
	epoch := &p.clockEpoch
	confirmationTime, hasHealthyLink := epoch.lastStartTime, false
	for index := range p.view.Neighbors {
		if peer := p.Network.GetPeer(p.view.Neighbors[index].ID); peer.Connected && peer.StartTime <= epoch.lastStartTime {
			confirmationTime, hasHealthyLink = max(confirmationTime, peer.ConfirmationTime), hasHealthyLink || peer.Healthy
		}
	}
	hasGap, previousStartTime := false, epoch.lastStartTime
	for index := range p.view.Neighbors {
		peer := p.Network.GetPeer(p.view.Neighbors[index].ID)
		if peer.LocalStop.DetectionTime > epoch.stopDetectionTime {
			epoch.stopDetectionTime, hasGap = peer.LocalStop.DetectionTime, true
		}
		isConfirmed, isDiscontinuous := peer.StartTime <= confirmationTime, peer.IsQuarantined && peer.StartTime > previousStartTime
		if peer.Connected && peer.StartTime != clock.Never && (isConfirmed || isDiscontinuous || !hasHealthyLink) {
			epoch.lastStartTime, hasGap = max(epoch.lastStartTime, peer.StartTime), hasGap || !isConfirmed || isDiscontinuous
		}
	}
	if hasGap {
		epoch.number++
	}
}

// selectConfirmedRelay returns preferred if its link belongs to the epoch, or else a healthy relay whose link does. It may
// start the next epoch.
func (p *Portal) selectConfirmedRelay(preferred topology.RouterID) (relay topology.RouterID, found bool) {
	startTime := p.Network.GetPeer(preferred).StartTime
	if startTime > p.clockEpoch.lastStartTime {
		p.updateClockEpoch()
	}
	if startTime <= p.clockEpoch.lastStartTime {
		return preferred, true
	}
	for index := range p.view.Neighbors {
		id := p.view.Neighbors[index].ID
		if peer := p.Network.GetPeer(id); peer.Healthy && peer.StartTime <= p.clockEpoch.lastStartTime && (!found || peer.Ready) {
			relay, found = id, true
		}
	}
	return relay, found
}
