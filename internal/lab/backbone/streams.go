package backbone

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"time"
)

const (
	proxyReadSize = 16 << 10
	// proxyQueueLength bounds the reads that one direction of a link holds. A full queue pushes back on
	// the sender, as a TCP window does.
	proxyQueueLength    = 256
	acceptRetryInterval = 50 * time.Millisecond
)

// listenForLinks passes each connection to carry, on a goroutine of its own.
func (p *Proxy) listenForLinks(ctx context.Context, address netip.AddrPort, carry func(*net.TCPConn)) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err == nil {
		p.workers.Go(func() { <-ctx.Done(); _ = listener.Close() })
		p.workers.Go(func() { p.acceptLinks(ctx, listener, carry) })
	}
	return err
}

func (p *Proxy) acceptLinks(ctx context.Context, listener *net.TCPListener, carry func(*net.TCPConn)) {
	for ctx.Err() == nil {
		inbound, err := listener.AcceptTCP()
		if err != nil {
			sleepUntil(ctx, time.Now().Add(acceptRetryInterval))
			continue
		}
		p.workers.Go(func() { carry(inbound) })
	}
}

func (p *Proxy) carryLink(ctx context.Context, inbound *net.TCPConn, target *Router) {
	defer inbound.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	source := p.routersByAddress[inbound.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()]
	if source == nil {
		return
	}
	if blocking := cmp.Or(p.findBlockingPartition(source, target), p.findBlockingPartition(target, source)); blocking != nil {
		// The dial would have gone unanswered: hold it until the dialer gives up or can succeed.
		p.workers.Go(func() { _, _ = io.Copy(io.Discard, inbound); cancel() })
		select {
		case <-blocking.healed:
		case <-ctx.Done():
		}
		return
	}
	outbound, err := p.dialTarget(ctx, source, target)
	if err != nil {
		return
	}
	defer outbound.Close()
	delay, _ := p.model.getPath(source, target)
	carryStream := func(input, output net.Conn, sender, receiver *Router) {
		queue := make(chan segment, proxyQueueLength)
		p.workers.Go(func() { readSegments(ctx, input, queue, delay) })
		p.workers.Go(func() { p.writeSegments(ctx, output, queue, sender, receiver); cancel() })
	}
	carryStream(inbound, outbound, source, target)
	carryStream(outbound, inbound, target, source)
	<-ctx.Done()
}

// segment is one read from a link. One with no bytes is the end of the stream, which is delayed and
// cut like any other.
type segment struct {
	bytes   []byte
	dueTime time.Time
}

func readSegments(ctx context.Context, connection net.Conn, queue chan<- segment, delay time.Duration) {
	buffer := make([]byte, proxyReadSize)
	for size := 1; size > 0; {
		size, _ = connection.Read(buffer) // A TCP read that fails returns no bytes.
		select {
		case queue <- segment{bytes.Clone(buffer[:size]), time.Now().Add(delay)}:
		case <-ctx.Done():
			return
		}
	}
}

func (p *Proxy) writeSegments(ctx context.Context, connection net.Conn, queue <-chan segment, source, destination *Router) {
	for {
		var next segment
		select {
		case next = <-queue:
		case <-ctx.Done():
			return
		}
		sleepUntil(ctx, next.dueTime)
		for blocking := p.findBlockingPartition(source, destination); blocking != nil; blocking = p.findBlockingPartition(source, destination) {
			select {
			case <-blocking.healed:
			case <-ctx.Done():
				return
			}
		}
		if _, err := connection.Write(next.bytes); err != nil || len(next.bytes) == 0 {
			return
		}
	}
}

func sleepUntil(ctx context.Context, dueTime time.Time) {
	if delay := time.Until(dueTime); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}
