package mediarelay

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/app/turnclient"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxPacketSize holds 80 ms of L16 in stereo at 48 kHz, and fits coturn's buffer of 16 KiB with the TURN header. A longer packet is dropped.
const maxPacketSize = 16000

// route is where a component's packets go.
type route struct {
	allocation *turnclient.Allocation
	// softphone and peer are the addresses in their descriptions.
	softphone, peer netip.AddrPort
	// source replaces softphone for one that describes one address and sends from another.
	source netip.AddrPort
	// formerSoftphone is the address in the previous description. As source, it is either a softphone that now describes
	// its NAT, or a PBX that has moved the media, so softphone gets the packets too.
	formerSoftphone netip.AddrPort
	// refusedPeer has no permission. It gets no packets, because each would make the TURN client ask again.
	refusedPeer netip.AddrPort
}

// listSoftphoneDestinations returns where the peer's packets go. An unused element is invalid.
func (r route) listSoftphoneDestinations() [2]netip.AddrPort {
	switch {
	case !r.source.IsValid():
		return [2]netip.AddrPort{r.softphone}
	case r.source == r.formerSoftphone:
		return [2]netip.AddrPort{r.source, r.softphone}
	default:
		return [2]netip.AddrPort{r.source}
	}
}

// component forwards the RTP or the RTCP of one stream, between a local socket and an allocation.
type component struct {
	socket *net.UDPConn
	// checkRequests wakes maintainAllocation.
	checkRequests chan struct{}
	// packetCount is the number of packets received from the softphone.
	packetCount atomic.Uint64

	mutex sync.Mutex
	route route
	// mappedHost is the source of the softphone's SIP messages if route.softphone is an address of a NAT, as after STUN.
	mappedHost netip.Addr
	// formerSource is the source under the previous description. Its packets may still be in flight.
	formerSource netip.AddrPort
}

func isDestination(address netip.AddrPort) bool {
	return address.IsValid() && !address.Addr().IsUnspecified() && address.Port() != 0
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (c *component) getRoute() route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.route
}

// isLocalAddress reports whether address belongs to this host.
func isLocalAddress(address netip.Addr) bool {
	return endpoint.ProbeUDPPort(netip.AddrPortFrom(address, 0)) == nil
}

// setDestinations takes the described addresses, and the source of the softphone's SIP messages.
func (c *component) setDestinations(softphone, peer netip.AddrPort, softphoneHost netip.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if softphone != c.route.softphone {
		c.formerSource, c.mappedHost = cmp.Or(c.route.source, c.route.softphone), netip.Addr{}
		c.route.formerSoftphone, c.route.softphone, c.route.source = c.route.softphone, softphone, netip.AddrPort{}
		if softphone.Addr() != softphoneHost && !isLocalAddress(softphone.Addr()) {
			c.mappedHost = softphoneHost
		}
	}
	if peer != c.route.peer {
		c.route.peer = peer
		sendSignal(c.checkRequests)
	}
}

func (c *component) replaceAllocation(next *turnclient.Allocation) {
	c.mutex.Lock()
	previous := c.route.allocation
	c.route.allocation = next
	c.mutex.Unlock()
	if previous != nil {
		previous.Close()
	}
}

// admitSource reports whether a packet from source is the softphone's, and records where it came from.
func (c *component) admitSource(source netip.AddrPort) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.mappedHost.IsValid() && source.Addr() == c.route.softphone.Addr() { // The described address is not that of a NAT.
		c.mappedHost, c.route.source = netip.Addr{}, netip.AddrPort{}
	}
	isMapped := source.Addr() == c.mappedHost || source.Addr().IsLoopback() && c.mappedHost.IsLoopback()
	hasDescribedPort := source.Addr().IsLoopback() && source.Port() == c.route.softphone.Port()
	if (isMapped || hasDescribedPort) && (!c.route.source.IsValid() || isMapped && c.route.source == c.formerSource) {
		c.route.source = source
	}
	return source == c.route.source || source.Addr() == c.route.softphone.Addr()
}

func (c *component) forwardToPeer(canonicalName string) {
	for buffer := make([]byte, maxPacketSize+1); ; {
		size, source, err := c.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(timing.SIPSocketRetryInterval)
			continue
		}
		if size > maxPacketSize || !c.admitSource(source) {
			continue
		}
		c.packetCount.Add(1)
		if current := c.getRoute(); current.allocation != nil && isDestination(current.peer) && current.peer != current.refusedPeer {
			if packet := filterPacket(buffer[:size], canonicalName); packet != nil {
				_, _ = current.allocation.Relayed.WriteTo(packet, net.UDPAddrFromAddrPort(current.peer)) // A failure is a loss.
			}
		}
	}
}

// forwardToSoftphone checks the source's port too, because a permission admits all users of the peer's server.
func (c *component) forwardToSoftphone(a *turnclient.Allocation) {
	for buffer := make([]byte, 1<<16); ; {
		size, source, err := a.Relayed.ReadFrom(buffer)
		if err != nil {
			return
		}
		current := c.getRoute()
		if turnclient.ConvertAddress(source) != current.peer || !isMedia(buffer[:size]) {
			continue
		}
		for _, destination := range current.listSoftphoneDestinations() {
			if isDestination(destination) {
				_, _ = c.socket.WriteToUDPAddrPort(buffer[:size], destination) // A failure is a loss.
			}
		}
	}
}

// setRefusedPeer reports whether peer differs from the previous value.
func (c *component) setRefusedPeer(peer netip.AddrPort) (isChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isChanged, c.route.refusedPeer = peer != c.route.refusedPeer, peer
	return isChanged
}

// maintainAllocation keeps the permission for the peer while the softphone sends nothing, and returns when
// the allocation is closed or lost.
func (c *component) maintainAllocation(a *turnclient.Allocation, reportRefusal func(peer netip.Addr, err error)) {
	for {
		peer := c.getRoute().peer
		target := peer
		if !isDestination(peer) {
			target = a.GetAddress() // Any request shows whether the server still has the allocation.
		}
		switch err := a.CreatePermission(target); {
		case err == nil:
			c.setRefusedPeer(netip.AddrPort{})
		case !turnclient.IsForbiddenPeer(err):
			return
		case target == peer && c.setRefusedPeer(peer):
			reportRefusal(peer.Addr(), err)
		}
		select {
		case <-c.checkRequests:
		case <-time.After(timing.TURNKeepaliveInterval):
		case <-a.Done():
			return
		}
	}
}
