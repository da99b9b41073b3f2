package cluster

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/udp"
)

// flowTimeout ends a flow that has had no reply.
const flowTimeout = time.Minute

// gatewayForwarder is a NAT between the lighthouses of one machine, which send from loopback addresses, and a push gateway.
type gatewayForwarder struct {
	listener *net.UDPConn
	gateway  netip.AddrPort
	// flows maps the address of each lighthouse's socket to its *net.UDPConn.
	flows              sync.Map
	requests, replying sync.WaitGroup
}

func (c *Cluster) startGatewayForwarders(gateways []PushGateway) error {
	if len(c.ListRouters(topology.Lighthouse)) == 0 {
		return nil
	}
	for _, gateway := range gateways {
		listener, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(gateway.EmulatedAddress))
		if err != nil {
			return err
		}
		_ = listener.SetReadBuffer(udp.KernelBufferSize) // The kernel limits the size, and does not refuse it.
		forwarder := &gatewayForwarder{listener: listener, gateway: gateway.Address}
		forwarder.requests.Go(forwarder.forwardRequests)
		c.resources = append(c.resources, forwarder)
	}
	return nil
}

// forwardRequests drops what it cannot send, as a network does.
func (f *gatewayForwarder) forwardRequests() {
	for buffer := make([]byte, udp.MaxPayload); ; {
		size, lighthouse, err := f.listener.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		value, _ := f.flows.Load(lighthouse)
		flow, exists := value.(*net.UDPConn)
		if !exists {
			flow, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(f.gateway))
			if err != nil {
				continue
			}
			_ = flow.SetReadBuffer(udp.KernelBufferSize)
			f.flows.Store(lighthouse, flow)
			f.replying.Go(func() { f.forwardReplies(flow, lighthouse) })
		}
		_, _ = flow.Write(buffer[:size])
	}
}

func (f *gatewayForwarder) forwardReplies(flow *net.UDPConn, lighthouse netip.AddrPort) {
	defer flow.Close()
	defer f.flows.Delete(lighthouse)
	for buffer := make([]byte, udp.MaxPayload); flow.SetReadDeadline(time.Now().Add(flowTimeout)) == nil; {
		if size, err := flow.Read(buffer); err == nil {
			_, _ = f.listener.WriteToUDPAddrPort(buffer[:size], lighthouse)
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

func (f *gatewayForwarder) Close() error {
	err := f.listener.Close()
	f.requests.Wait()
	for _, flow := range f.flows.Range {
		_ = flow.(*net.UDPConn).Close() //nolint:forcetypeassert // Only those are stored.
	}
	f.replying.Wait()
	return err
}
