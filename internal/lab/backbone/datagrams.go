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

// socket is a forwarder's socket. target is the router whose Address it has, or nil for the back socket.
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
	// reply names the dialer. dialerPorts completes its address.
	back        *udp.Socket
	dialerPorts map[*Router]uint16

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
		sockets: map[int]socket{}, targetDescriptors: map[*Router]int{}, dialerPorts: map[*Router]uint16{},
		delayed: wheel.New[delayedDatagram](clock.Now()),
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
		return clock.Never
	}
	return f.delayed.GetNextExpiry(clock.Never)
}

// readDatagrams handles one batch, and reports whether more may be waiting.
func (f *forwarder) readDatagrams(input socket) bool {
	datagrams, _ := input.Receive()
	now := clock.Now()
	for index := range datagrams {
		datagram := &datagrams[index]
		if source, destination, output := f.routeDatagram(input, datagram); source != nil && destination != nil {
			for payload := range slices.Chunk(datagram.Payload, datagram.SegmentSize) {
				f.forwardDatagram(now.Add(-datagram.Wait), source, destination, output, payload)
			}
		}
	}
	return len(datagrams) == udp.SegmentedBatchSize
}

// routeDatagram returns a nil source or destination for an address that is no router's.
func (f *forwarder) routeDatagram(input socket, datagram *udp.Datagram) (source, destination *Router, output route) {
	source = f.routersByAddress[datagram.Remote.Addr()]
	if input.target != nil {
		f.dialerPorts[source] = datagram.Remote.Port()
		listener := input.target.ListenAddress
		return source, input.target, route{f.back.Descriptor, datagram.Remote.Addr().As4(), listener.Addr().As4(), listener.Port()}
	}
	descriptor, isTarget := f.targetDescriptors[source]
	if !isTarget {
		return nil, nil, route{}
	}
	destination = f.routersByAddress[datagram.Local]
	return source, destination, route{descriptor, datagram.Remote.Addr().As4(), datagram.Local.As4(), f.dialerPorts[destination]}
}

func (f *forwarder) forwardDatagram(sendTime clock.Time, source, destination *Router, output route, payload []byte) {
	defer f.datagramCount.Add(1)
	if source.getLocation() != destination.getLocation() {
		f.uplinkByteCount.Add(int64(bottleneck.HeaderSize + len(payload)))
	}
	if f.findBlockingPartition(source, destination) != nil {
		return
	}
	switch delay, isDelivered := f.model.scheduleDatagram(sendTime, source, destination, len(payload), f.random); {
	case !isDelivered:
	case delay == 0:
		f.sendDatagram(clock.Now().Sub(sendTime), output, payload)
	case f.delayedCount == maxDelayedDatagrams:
		f.overflowCount.Add(1)
	default:
		f.delayedCount++
		delayed := f.delayed.Add(sendTime.Add(delay))
		delayed.route, delayed.length = output, copy(delayed.payload[:], payload)
	}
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
