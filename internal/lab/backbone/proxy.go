// Package backbone emulates the links between routers, without privileges: delay,
// loss, a shared rate for each region's uplink, degraded uplinks, and partitions.
//
// A proxy listens on the address that a router's neighbors dial, and recognizes each dialer by its source
// address. The conditions apply to each datagram. A link's TCP connection, which carries only its
// handshake and its end, is delayed and cut, but has no loss or rate.
//
// On several machines, links still use loopback addresses. Each machine's proxy also listens for the routers of
// the others, and passes their traffic through a [Tunnel]. The real network's delay adds to the emulated one.
package backbone

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// spareFileCount is the descriptors that the process needs for other purposes.
	spareFileCount = 1000
	// cpusPerForwarder leaves most CPUs to the routers, which spend several times as long on a datagram.
	cpusPerForwarder = 4
)

// Router is one end of links.
type Router struct {
	ID    topology.RouterID
	Level topology.Level
	Group topology.GroupID
	Home  topology.Home
	// Address is the one that neighbors dial. The router dials from the same IP address.
	Address netip.AddrPort
	// ListenAddress is where the router listens instead. If it is zero, neighbors reach the router directly.
	ListenAddress netip.AddrPort
	// Site is the core site of a spine or lighthouse, below workload.SiteCount.
	Site int
	// Host is the Tunnel.Address of the router's machine.
	Host netip.AddrPort
}

func (r *Router) dials(target *Router) bool {
	self := topology.Router{ID: r.ID, Level: r.Level, Group: r.Group, Home: r.Home}
	return target.Level >= r.Level && target.ListenAddress.IsValid() &&
		self.IsNeighbor(&topology.Router{ID: target.ID, Level: target.Level, Group: target.Group, Home: target.Home})
}

// Counts is a Proxy's cumulative record of its traffic and of its own accuracy.
type Counts struct {
	Datagrams int64
	// Late counts the datagrams that left more than MaxLateness after the time that the conditions gave.
	Late int64
	// Overflows counts those that were lost in the proxy's own buffers.
	Overflows int64
	// UplinkBytes is what routers have sent between the regions and the core, with headers. Unlike their own counters, it is exact.
	UplinkBytes int64
	// LostBundles counts the packets of a Tunnel that the real network lost.
	LostBundles int64
}

// Subtract returns the counts since earlier.
func (c Counts) Subtract(earlier Counts) Counts {
	return Counts{
		c.Datagrams - earlier.Datagrams, c.Late - earlier.Late, c.Overflows - earlier.Overflows, c.UplinkBytes - earlier.UplinkBytes, c.LostBundles - earlier.LostBundles,
	}
}

// Proxy carries links. It is safe for concurrent use.
type Proxy struct {
	model            *model
	routersByAddress map[netip.Addr]*Router
	routersByID      map[topology.RouterID]*Router
	tunnel           Tunnel
	forwarders       []*forwarder
	cancel           context.CancelFunc
	workers          sync.WaitGroup

	datagramCount, lateCount, overflowCount, uplinkByteCount, lostBundleCount atomic.Int64

	mutex      sync.RWMutex
	partitions []*partition
}

// Start listens, until Close, on the Address of each router that has a ListenAddress and that one of this machine may dial.
func Start(ctx context.Context, routers []Router, conditions workload.Backbone, tunnel Tunnel) (*Proxy, error) {
	p := &Proxy{model: newModel(conditions), routersByAddress: map[netip.Addr]*Router{}, routersByID: map[topology.RouterID]*Router{}, tunnel: tunnel}
	if err := p.checkFileLimit(routers); err != nil {
		return nil, err
	}
	ctx, p.cancel = context.WithCancel(context.WithoutCancel(ctx))
	var targets []*Router
	for _, router := range routers {
		p.routersByAddress[router.Address.Addr()], p.routersByID[router.ID] = &router, &router
		if router.ListenAddress.IsValid() && p.isLocal(&router) || slices.ContainsFunc(routers, func(dialer Router) bool { return p.isLocal(&dialer) && dialer.dials(&router) }) {
			targets = append(targets, &router)
		}
	}
	if err := p.openSockets(ctx, targets); err != nil {
		_ = p.Close()
		return nil, fmt.Errorf("start the link emulator: %w", err)
	}
	for _, forwarder := range p.forwarders {
		p.workers.Go(func() { forwarder.runLoop(ctx) })
	}
	return p, nil
}

func (p *Proxy) openSockets(ctx context.Context, targets []*Router) error {
	forwarderCount := max(1, runtime.GOMAXPROCS(0)/cpusPerForwarder)
	if p.tunnel.Address.IsValid() {
		forwarderCount = 1 // It reads the tunnel, whose datagrams are for every target.
	}
	for range forwarderCount {
		forwarder, err := newForwarder(p)
		if err != nil {
			return err
		}
		p.forwarders = append(p.forwarders, forwarder)
	}
	for index, target := range targets {
		if err := p.forwarders[index%len(p.forwarders)].addTarget(target); err != nil {
			return err
		}
		if err := p.listenForLinks(ctx, target.Address, func(inbound *net.TCPConn) { p.carryLink(ctx, inbound, target) }); err != nil {
			return err
		}
	}
	if !p.tunnel.Address.IsValid() {
		return nil
	}
	if err := p.forwarders[0].openTunnel(); err != nil {
		return err
	}
	return p.listenForLinks(ctx, p.tunnel.ListenAddress, func(inbound *net.TCPConn) { p.carryTunneledLink(ctx, inbound) })
}

func (p *Proxy) checkFileLimit(routers []Router) error {
	fileCount := uint64(spareFileCount + 3*len(routers))
	for _, dialer := range routers {
		for _, target := range routers {
			if (p.isLocal(&dialer) || p.isLocal(&target)) && (target.Level > dialer.Level || target.ID > dialer.ID) && dialer.dials(&target) {
				fileCount += 2
			}
		}
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if fileCount > limit.Cur {
		return fmt.Errorf("partitions or [backbone] on this topology need %d open files, and the limit (ulimit -Hn) is %d", fileCount, limit.Cur)
	}
	return nil
}

// GetCounts must not be called after Close.
func (p *Proxy) GetCounts() Counts {
	counts := Counts{p.datagramCount.Load(), p.lateCount.Load(), p.overflowCount.Load(), p.uplinkByteCount.Load(), p.lostBundleCount.Load()}
	for _, forwarder := range p.forwarders {
		for _, socket := range forwarder.sockets {
			dropCount := int64(socket.GetReceiveDrops())
			counts.Datagrams, counts.Overflows = counts.Datagrams+dropCount, counts.Overflows+dropCount
		}
	}
	return counts
}

// Close ends every link and waits for the proxy's goroutines.
func (p *Proxy) Close() error {
	p.cancel()
	for _, forwarder := range p.forwarders {
		forwarder.poller.Wake()
	}
	p.workers.Wait()
	for _, forwarder := range p.forwarders {
		forwarder.close()
	}
	return nil
}
