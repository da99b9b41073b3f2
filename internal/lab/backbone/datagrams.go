package backbone

import (
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/lab/bottleneck"
	"github.com/vanterra/mist/internal/lab/sim/wheel"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/router/poll"
	"github.com/vanterra/mist/internal/router/udp"
)

const (
	// MaxLateness is the error in a datagram's delay beyond which it counts as late.
	MaxLateness = 20 * time.Millisecond
	// maxDelayedDatagrams bounds the datagrams that one forwarder holds.
	maxDelayedDatagrams = 1 << 16
)

// socket is a forwarder's socket. target is the router whose Address it has, or nil for the back socket and the tunnel's.
type socket struct {
	*udp.Socket
	target *Router
}

// route is the way in which a datagram leaves. It has no pointer, for the sake of package wheel.
type route struct {
	descriptor    int
	local, remote [4]byte
	remotePort    uint16
}

type delayedDatagram struct {
	route
	length  int
	payload [link.MaxPacketSize]byte
}

// forwarder is one goroutine that carries the datagrams between some routers and those that dial them.
type forwarder struct {
	*Proxy
	poller *poll.Poller
	random *rand.Rand
	// sockets is keyed by descriptor, and constant once the loop runs.
	sockets           map[int]socket
	targetDescriptors map[*Router]int
	// back exchanges datagrams with the targets under each dialer's IP address, so the destination of a
	// reply names the dialer. dialerPorts completes its address, by dialer and target.
	back        *udp.Socket
	dialerPorts map[[2]*Router]uint16

	// tunnelSocket is nil on one machine. pendingPeers holds those with a bundle, of which the first is due at bundleDeadline.
	tunnelSocket   *udp.Socket
	peers          map[netip.AddrPort]*peer
	pendingPeers   []*peer
	bundleDeadline clock.Time

	delayed      *wheel.Wheel[delayedDatagram]
	delayedCount int
}

func newForwarder(proxy *Proxy) (*forwarder, error) {
	poller, err := poll.New()
	if err != nil {
		return nil, err
	}
	f := &forwarder{
		Proxy: proxy, poller: poller, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		sockets: map[int]socket{}, targetDescriptors: map[*Router]int{}, dialerPorts: map[[2]*Router]uint16{},
		peers: map[netip.AddrPort]*peer{}, bundleDeadline: clock.Never, delayed: wheel.New[delayedDatagram](clock.Now()),
	}
	f.back, err = f.openSocket(netip.AddrPortFrom(netip.IPv4Unspecified(), 0), nil)
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *forwarder) addTarget(target *Router) error {
	front, err := f.openSocket(target.Address, target)
	if err == nil {
		f.targetDescriptors[target] = front.Descriptor
	}
	return err
}

func (f *forwarder) openSocket(address netip.AddrPort, target *Router) (*udp.Socket, error) {
	opened, err := udp.ListenSegmented(address)
	if err != nil {
		return nil, err
	}
	f.sockets[opened.Descriptor] = socket{opened, target}
	return opened, f.poller.Add(opened.Descriptor)
}

func (f *forwarder) close() {
	for _, socket := range f.sockets {
		socket.Close()
	}
	f.poller.Close()
}

// runLoop wakes once per tick while it holds datagrams, and otherwise for each one. A delay counts from
// the kernel's timestamp, so the wait for a tick lengthens only delays that are shorter than one.
func (f *forwarder) runLoop(ctx context.Context) {
	for ctx.Err() == nil {
		hasBacklog := false
		for _, descriptor := range f.poller.Wait(f.getNextRelease()) {
			hasBacklog = f.readDatagrams(f.sockets[descriptor]) || hasBacklog
		}
		now := clock.Now()
		f.releaseDatagrams(now)
		f.sendDueBundles(now)
		for _, socket := range f.sockets {
			socket.Flush()
		}
		if next := f.getNextRelease(); !hasBacklog && next <= now.Add(wheel.Tick) {
			f.poller.Sleep(next)
		}
	}
}

func (f *forwarder) getNextRelease() clock.Time {
	if f.delayedCount == 0 {
		return f.bundleDeadline
	}
	return f.delayed.GetNextExpiry(f.bundleDeadline)
}

// readDatagrams handles one batch, and reports whether more may be waiting.
func (f *forwarder) readDatagrams(input socket) bool {
	datagrams, _ := input.Receive()
	now := clock.Now()
	for index := range datagrams {
		datagram := &datagrams[index]
		for payload := range slices.Chunk(datagram.Payload, datagram.SegmentSize) {
			if input.Socket == f.tunnelSocket {
				f.receiveBundle(now, now.Add(-datagram.Wait), datagram.Remote, payload)
			} else {
				f.acceptDatagram(now, input.target, datagram, payload)
			}
		}
	}
	return len(datagrams) == udp.SegmentedBatchSize
}

// acceptDatagram takes a segment of what a router of this machine has sent to target, or to the back socket if that is nil.
func (f *forwarder) acceptDatagram(now clock.Time, target *Router, datagram *udp.Datagram, payload []byte) {
	source, destination := f.routersByAddress[datagram.Remote.Addr()], target
	if target == nil {
		destination = f.routersByAddress[datagram.Local]
	}
	if source == nil || destination == nil || !f.isLocal(source) {
		return
	}
	if target != nil {
		f.dialerPorts[[...]*Router{source, target}] = datagram.Remote.Port()
	}
	accepted := entry{source: source.ID, destination: destination.ID, isReply: target == nil, time: now.Add(-datagram.Wait), payload: payload}
	if host := f.getSchedulingHost(source, destination); host != f.tunnel.Address {
		delay, _ := f.model.getPath(source, destination)
		f.addToBundle(now, host, delay, &accepted)
	} else {
		f.scheduleDatagram(now, source, destination, &accepted)
	}
}

// scheduleDatagram applies the partitions and the conditions.
func (f *forwarder) scheduleDatagram(now clock.Time, source, destination *Router, e *entry) {
	if source.getLocation() != destination.getLocation() {
		f.uplinkByteCount.Add(int64(bottleneck.HeaderSize + len(e.payload)))
	}
	delay, isDelivered := time.Duration(0), false
	if f.findBlockingPartition(source, destination) == nil {
		delay, isDelivered = f.model.scheduleDatagram(e.time, source, destination, len(e.payload), f.random)
	}
	e.isScheduled, e.time = true, e.time.Add(delay)
	switch {
	case !isDelivered:
		f.datagramCount.Add(1)
	case f.isLocal(destination):
		f.deliverDatagram(now, source, destination, e)
	default:
		f.addToBundle(now, destination.Host, e.time.Sub(now), e)
	}
}

// deliverDatagram passes a scheduled datagram to a router of this machine, at its time.
func (f *forwarder) deliverDatagram(now clock.Time, source, destination *Router, e *entry) {
	defer f.datagramCount.Add(1)
	switch output, exists := f.findRoute(source, destination, e.isReply); {
	case !exists:
	case e.time <= now:
		f.sendDatagram(clock.Now().Sub(e.time), output, e.payload)
	case f.delayedCount == maxDelayedDatagrams:
		f.overflowCount.Add(1)
	default:
		f.delayedCount++
		delayed := f.delayed.Add(e.time)
		delayed.route, delayed.length = output, copy(delayed.payload[:], e.payload)
	}
}

func (f *forwarder) findRoute(source, destination *Router, isReply bool) (_ route, exists bool) {
	output, remote := route{descriptor: f.back.Descriptor, local: source.Address.Addr().As4()}, destination.ListenAddress
	exists = remote.IsValid()
	if isReply {
		output.descriptor, exists = f.targetDescriptors[source]
		remote = netip.AddrPortFrom(destination.Address.Addr(), f.dialerPorts[[...]*Router{destination, source}])
	}
	if exists {
		output.remote, output.remotePort = remote.Addr().As4(), remote.Port()
	}
	return output, exists
}

func (f *forwarder) releaseDatagrams(now clock.Time) {
	f.delayed.Expire(now, math.MaxInt, func(due clock.Time, delayed *delayedDatagram) {
		f.delayedCount--
		f.sendDatagram(now.Sub(due), delayed.route, delayed.payload[:delayed.length])
	})
}

func (f *forwarder) sendDatagram(lateness time.Duration, output route, payload []byte) {
	if lateness > MaxLateness {
		f.lateCount.Add(1)
	}
	f.sockets[output.descriptor].Send(udp.Datagram{
		Local: netip.AddrFrom4(output.local), Remote: netip.AddrPortFrom(netip.AddrFrom4(output.remote), output.remotePort), Payload: payload,
	})
}
