// Package backbone emulates the links between the routers of one machine, without privileges: delay,
// loss, a shared rate for each region's uplink, degraded uplinks, and partitions.
//
// A proxy listens on the address that a router's neighbors dial, and recognizes each dialer by its source
// address. The conditions apply to each datagram. A link's TCP connection, which carries only its
// handshake and its end, is delayed and cut, but has no loss or rate.
package backbone

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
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
}

// Subtract returns the counts since earlier.
func (c Counts) Subtract(earlier Counts) Counts {
	return Counts{c.Datagrams - earlier.Datagrams, c.Late - earlier.Late, c.Overflows - earlier.Overflows, c.UplinkBytes - earlier.UplinkBytes}
}

// Proxy carries links. It is safe for concurrent use.
type Proxy struct {
	model            *model
	routersByAddress map[netip.Addr]*Router
	forwarders       []*forwarder
	cancel           context.CancelFunc
	workers          sync.WaitGroup

	datagramCount, lateCount, overflowCount, uplinkByteCount atomic.Int64

	mutex      sync.RWMutex
	partitions []*partition
}

// Start listens on the Address of each router that has a ListenAddress, until Close.
func Start(ctx context.Context, routers []Router, conditions workload.Backbone) (*Proxy, error) {
	if err := checkFileLimit(routers); err != nil {
		return nil, err
	}
	p := &Proxy{model: newModel(conditions), routersByAddress: map[netip.Addr]*Router{}}
	ctx, p.cancel = context.WithCancel(context.WithoutCancel(ctx))
	var targets []*Router
	for _, router := range routers {
		p.routersByAddress[router.Address.Addr()] = &router
		if router.ListenAddress.IsValid() {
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
	for range max(1, runtime.GOMAXPROCS(0)/cpusPerForwarder) {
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
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(target.Address))
		if err != nil {
			return err
		}
		p.workers.Go(func() { <-ctx.Done(); _ = listener.Close() })
		p.workers.Go(func() { p.acceptLinks(ctx, listener, target) })
	}
	return nil
}

func checkFileLimit(routers []Router) error {
	fileCount := uint64(spareFileCount + 3*len(routers))
	for _, dialer := range routers {
		self := topology.Router{ID: dialer.ID, Level: dialer.Level, Group: dialer.Group, Home: dialer.Home}
		for _, target := range routers {
			isDialed := target.Level > dialer.Level || target.Level == dialer.Level && target.ID > dialer.ID
			if isDialed && target.ListenAddress.IsValid() && self.IsNeighbor(&topology.Router{ID: target.ID, Level: target.Level, Group: target.Group, Home: target.Home}) {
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
	counts := Counts{p.datagramCount.Load(), p.lateCount.Load(), p.overflowCount.Load(), p.uplinkByteCount.Load()}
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
