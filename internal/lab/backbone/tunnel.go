package backbone

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/udp"
)

// A datagram waits in a bundle for at most maxBundleDelay, and for at most its path's delay over bundleDelayDivisor. The wait
// counts toward that delay.
const (
	maxBundleDelay     = 10 * time.Millisecond
	bundleDelayDivisor = 4
)

// tunnelBufferSize holds a second of a busy machine's bundles. One socket receives them for all of its routers, so a router's buffer
// size would turn a short stall of the proxy into a loss on every link. The kernel limits it to net.core.rmem_max.
const tunnelBufferSize = 64 << 20

// Tunnel connects the proxies of a network on several machines. Its zero value describes a network on one machine.
type Tunnel struct {
	// Address is the Router.Host of this machine. The proxy binds ListenAddress, for UDP and TCP.
	Address, ListenAddress netip.AddrPort
	// UplinkHosts holds the machine through which each region's uplink passes, so that the region's routers share one queue.
	UplinkHosts map[topology.GroupID]netip.AddrPort
}

// peer is a forwarder's state for another machine.
type peer struct {
	address netip.AddrPort
	output  bundle
	// deadline is when output must be sent.
	deadline      clock.Time
	highestNumber uint32
}

func (p *Proxy) isLocal(router *Router) bool { return router.Host == p.tunnel.Address }

// getSchedulingHost returns the machine that applies the conditions to what source sends to destination.
func (p *Proxy) getSchedulingHost(source, destination *Router) netip.AddrPort {
	if from, to := source.getLocation(), destination.getLocation(); from != to {
		if host, exists := p.tunnel.UplinkHosts[max(from, to)]; exists {
			return host
		}
	}
	return source.Host
}

func (f *forwarder) openTunnel() (err error) {
	f.tunnelSocket, err = f.openSocket(f.tunnel.ListenAddress, nil)
	if err != nil {
		return err
	}
	for _, router := range f.routersByID {
		f.peers[router.Host] = &peer{address: router.Host}
	}
	for _, host := range f.tunnel.UplinkHosts {
		f.peers[host] = &peer{address: host}
	}
	if err := unix.SetsockoptInt(f.tunnelSocket.Descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, tunnelBufferSize); err != nil {
		return err
	}
	// A bundle may exceed the path's MTU.
	return unix.SetsockoptInt(f.tunnelSocket.Descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DONT)
}

func (f *forwarder) addToBundle(now clock.Time, host netip.AddrPort, pathDelay time.Duration, added *entry) {
	peer := f.peers[host]
	if peer.output.isEmpty() {
		peer.deadline, f.pendingPeers = clock.Never, append(f.pendingPeers, peer)
	} else if !peer.output.hasRoomFor(added) {
		f.sendBundle(now, peer)
		f.tunnelSocket.Flush() // The socket would merge it with the next one, and the kernel does not fragment merged packets.
		peer.deadline = clock.Never
	}
	peer.output.addEntry(now, added)
	peer.deadline = min(peer.deadline, now.Add(min(pathDelay/bundleDelayDivisor, maxBundleDelay)))
	f.bundleDeadline = min(f.bundleDeadline, peer.deadline)
}

func (f *forwarder) sendBundle(now clock.Time, peer *peer) {
	f.tunnelSocket.Send(udp.Datagram{Remote: peer.address, Payload: peer.output.finish(now)})
}

func (f *forwarder) sendDueBundles(now clock.Time) {
	f.bundleDeadline = clock.Never
	f.pendingPeers = slices.DeleteFunc(f.pendingPeers, func(peer *peer) bool {
		if peer.deadline > now {
			f.bundleDeadline = min(f.bundleDeadline, peer.deadline)
			return false
		}
		f.sendBundle(now, peer)
		return true
	})
}

// receiveBundle ignores what no other proxy of the network would send.
func (f *forwarder) receiveBundle(now, arrivalTime clock.Time, sender netip.AddrPort, packet []byte) {
	peer := f.peers[sender]
	number, entries := parseBundle(arrivalTime, packet)
	if peer == nil || number == 0 {
		return
	}
	if peer.highestNumber > 0 { // Earlier bundles may have preceded this proxy's start.
		f.lostBundleCount.Add(int64(max(number, peer.highestNumber)-peer.highestNumber) - 1)
	}
	peer.highestNumber = max(number, peer.highestNumber)
	for received := range entries {
		switch source, destination := f.routersByID[received.source], f.routersByID[received.destination]; {
		case source == nil || destination == nil:
		case received.isScheduled:
			f.deliverDatagram(now, source, destination, &received)
		default:
			f.scheduleDatagram(now, source, destination, &received)
		}
	}
}

// dialTarget connects to target's listener from source's IP address, through target's machine.
func (p *Proxy) dialTarget(ctx context.Context, source, target *Router) (*net.TCPConn, error) {
	if p.isLocal(target) {
		return new(net.Dialer).DialTCP(ctx, "tcp", netip.AddrPortFrom(source.Address.Addr(), 0), target.ListenAddress)
	}
	connection, err := new(net.Dialer).DialTCP(ctx, "tcp", netip.AddrPort{}, target.Host)
	if err == nil {
		_ = binary.Write(connection, binary.BigEndian, [...]topology.RouterID{source.ID, target.ID}) // The next read reports a failure.
	}
	return connection, err
}

// carryTunneledLink is the other end of dialTarget. The dialer's machine applies the conditions.
func (p *Proxy) carryTunneledLink(ctx context.Context, inbound *net.TCPConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.workers.Go(func() { <-ctx.Done(); _ = inbound.Close() })
	var ids [2]topology.RouterID
	err := binary.Read(inbound, binary.BigEndian, &ids)
	source, target := p.routersByID[ids[0]], p.routersByID[ids[1]]
	if err != nil || source == nil || target == nil || !p.isLocal(target) {
		return
	}
	outbound, err := p.dialTarget(ctx, source, target)
	if err != nil {
		return
	}
	defer outbound.Close()
	p.workers.Go(func() { _, _ = io.Copy(outbound, inbound); cancel() })
	p.workers.Go(func() { _, _ = io.Copy(inbound, outbound); cancel() })
	<-ctx.Done()
}
