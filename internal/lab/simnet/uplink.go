package simnet

import (
	"time"

	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// uplinkBufferTime is the longest that a datagram waits for an Uplink. One that would wait longer is lost.
const uplinkBufferTime = 200 * time.Millisecond

// Uplink is a bottleneck that all links between the routers of a region and the others share.
type Uplink struct {
	Outbound, Inbound UplinkDirection
	bitRate           float64
}

// UplinkDirection is one direction of an Uplink. Its counts include IP and UDP headers.
type UplinkDirection struct {
	CarriedBytes, LostBytes int
	queue                   bottleneck.Queue
}

// LimitUplink limits each direction of the uplink of region to bitRate bits per second, until Heal.
func (n *Network) LimitUplink(region topology.GroupID, bitRate float64) *Uplink {
	if n.uplinks == nil {
		n.uplinks = map[topology.GroupID]*Uplink{}
	}
	n.uplinks[region] = &Uplink{bitRate: bitRate}
	return n.uplinks[region]
}

// crossUplinks returns how long the uplinks between two routers delay a datagram of size bytes, or false if one has no room for it.
func (n *Network) crossUplinks(sender, receiver *Router, size int) (delay time.Duration, isCarried bool) {
	from, to := sender.GetLocation(), receiver.GetLocation()
	if uplink := n.uplinks[from]; uplink != nil && from != to {
		if delay, isCarried = uplink.Outbound.enqueue(n.now, size, uplink.bitRate); !isCarried {
			return 0, false
		}
	}
	if uplink := n.uplinks[to]; uplink != nil && from != to {
		wait, isCarried := uplink.Inbound.enqueue(n.now, size, uplink.bitRate)
		return delay + wait, isCarried
	}
	return delay, true
}

func (d *UplinkDirection) enqueue(now time.Duration, size int, bitRate float64) (time.Duration, bool) {
	size += bottleneck.HeaderSize
	wait, isQueued := d.queue.Enqueue(now, size, int(bitRate/8*uplinkBufferTime.Seconds()), bitRate)
	if isQueued {
		d.CarriedBytes += size
	} else {
		d.LostBytes += size
	}
	return wait, isQueued
}
