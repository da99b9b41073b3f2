// Package mediarelay carries the RTP and RTCP of a softphone's call through a TURN server. The softphone
// learns only local ports of the gateway, and the peer only relayed addresses.
package mediarelay

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/turnclient"
)

const (
	// maxStreamCount bounds the streams of a call. Further ones are rejected.
	maxStreamCount = 8
	// maxListenCount bounds the search for a pair of ports.
	maxListenCount = 16
)

// Config configures a Relay.
type Config struct {
	Phone *client.Phone
	// ListenAddress faces the softphone. LocalAddress, if valid, faces the TURN server.
	ListenAddress, LocalAddress netip.Addr
	// Logger receives a warning if a TURN server refuses to relay to the peer.
	Logger *slog.Logger
}

type stream [componentCount]*component

// getRelayedEndpoints returns the zero value unless both allocations are open.
func (s *stream) getRelayedEndpoints() (relayed endpoints) {
	for index, c := range s {
		a := c.getRoute().allocation
		if a == nil || !a.IsOpen() {
			return endpoints{}
		}
		relayed[index] = a.GetAddress()
	}
	return relayed
}

// Relay is the media of one call. Its methods are safe for concurrent use.
type Relay struct {
	config Config
	// canonicalName replaces the softphone's RTCP CNAME (RFC 7022).
	canonicalName string
	losses        chan struct{}
	goroutines    sync.WaitGroup

	mutex    sync.Mutex
	isClosed bool
	// streams is indexed like the m= lines, whose order is fixed for a session (RFC 3264, 8).
	streams map[int]*stream
}

// New returns a Relay without sockets.
func New(config Config) *Relay {
	return &Relay{config: config, canonicalName: rand.Text(), losses: make(chan struct{}, 1), streams: map[int]*stream{}}
}

// TranslateForPeer returns the softphone's description with relayed addresses and without names. It waits
// for the TURN server if a stream has no allocations yet. Data that is not SDP is unchanged.
func (r *Relay) TranslateForPeer(ctx context.Context, text []byte) ([]byte, error) {
	if !sdpPattern.Match(text) {
		return text, nil
	}
	parsed := parseDescription(text)
	var relayed [maxStreamCount]endpoints
	var allocators errgroup.Group
	for index := range parsed.streams {
		if parsed.streams[index].isRelayed() {
			allocators.Go(func() (err error) {
				relayed[index], err = r.allocateStream(ctx, index)
				return err
			})
		}
	}
	if err := allocators.Wait(); err != nil {
		return nil, err
	}
	return parsed.formatDescription(func(index int) endpoints { return relayed[index] }), nil
}

// TranslateForSoftphone returns the peer's description with local addresses. It contacts no server. A
// stream for which no port is free is rejected.
func (r *Relay) TranslateForSoftphone(text []byte) []byte {
	if !sdpPattern.Match(text) {
		return text
	}
	parsed := parseDescription(text)
	return parsed.formatDescription(func(streamIndex int) (local endpoints) {
		if s, err := r.openStream(streamIndex); err == nil {
			for index, c := range s {
				local[index] = turnclient.ConvertAddress(c.socket.LocalAddr())
			}
		}
		return local
	})
}

// SetDescriptions directs the packets by the untranslated descriptions that are in effect. softphoneHost is the source
// of the softphone's SIP messages.
func (r *Relay) SetDescriptions(softphoneText, peerText []byte, softphoneHost netip.Addr) {
	softphone, peer := parseDescription(softphoneText), parseDescription(peerText)
	r.visitComponents(func(streamIndex, index int, c *component) {
		c.setDestinations(softphone.getEndpoint(streamIndex, index), peer.getEndpoint(streamIndex, index), softphoneHost)
	})
}

// CheckAllocations verifies at once that the servers still have the allocations, which a change of the
// phone's address ends.
func (r *Relay) CheckAllocations() {
	r.visitComponents(func(_, _ int, c *component) { sendSignal(c.checkRequests) })
}

// CountSoftphonePackets returns the number of packets that the softphone has sent to all RTP and RTCP ports.
func (r *Relay) CountSoftphonePackets() (packetCount uint64) {
	r.visitComponents(func(_, _ int, c *component) { packetCount += c.packetCount.Load() })
	return packetCount
}

// Losses returns a channel that receives a value when an allocation is lost. The peer then needs another
// result of TranslateForPeer.
func (r *Relay) Losses() <-chan struct{} { return r.losses }

// Close releases the sockets and allocations.
func (r *Relay) Close() {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	r.visitComponents(func(_, _ int, c *component) {
		_ = c.socket.Close()
		c.replaceAllocation(nil)
	})
	r.goroutines.Wait()
}

func (r *Relay) visitComponents(visit func(streamIndex, index int, c *component)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for streamIndex, s := range r.streams {
		for index, c := range s {
			visit(streamIndex, index, c)
		}
	}
}

func (r *Relay) openStream(streamIndex int) (*stream, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil, client.ErrCallEnded
	}
	if s := r.streams[streamIndex]; s != nil {
		return s, nil
	}
	sockets, err := listenOnPortPair(r.config.ListenAddress)
	if err != nil {
		return nil, err
	}
	s := new(stream)
	for index, socket := range sockets {
		s[index] = &component{socket: socket, checkRequests: make(chan struct{}, 1)}
		r.goroutines.Go(func() { s[index].forwardToPeer(r.canonicalName) })
	}
	r.streams[streamIndex] = s
	return s, nil
}

// listenOnPortPair binds an even port and the next, for softphones that ignore a=rtcp.
func listenOnPortPair(address netip.Addr) (sockets [componentCount]*net.UDPConn, err error) {
	listen := func(port uint16) (*net.UDPConn, error) {
		return net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, port)))
	}
	for range maxListenCount {
		first, err := listen(0)
		if err != nil {
			return sockets, err
		}
		port := turnclient.ConvertAddress(first.LocalAddr()).Port()
		if second, err := listen(port ^ 1); err == nil {
			sockets[port%2], sockets[1-port%2] = first, second
			return sockets, nil
		}
		_ = first.Close()
	}
	return sockets, errors.New("no pair of UDP ports is free for RTP and RTCP")
}

// allocateStream returns the relayed addresses of a stream, and first allocates them unless they are open.
func (r *Relay) allocateStream(ctx context.Context, streamIndex int) (endpoints, error) {
	s, err := r.openStream(streamIndex)
	if err != nil {
		return endpoints{}, err
	}
	if relayed := s.getRelayedEndpoints(); relayed != (endpoints{}) {
		return relayed, nil
	}
	dialer := turnclient.NewPhoneDialer(r.config.LocalAddress)
	dialer.RoundTrip = r.config.Phone.GetRoundTrip()
	search := serverSearch{dialer: dialer, reportFailure: r.config.Phone.ReportICEServerFailure, allocate: allocateAtServer}
	search.getServer = func(ctx context.Context) ([]client.ICEServer, error) {
		if _, err := r.openStream(streamIndex); err != nil {
			return nil, err // The call has ended.
		}
		return r.config.Phone.GetICEServers(ctx)
	}
	allocations, err := search.allocateAtAnyServer(ctx)
	if err != nil {
		return endpoints{}, err
	}
	return r.installAllocations(s, allocations)
}

func (r *Relay) installAllocations(s *stream, allocations streamAllocations) (relayed endpoints, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		allocations.closeAll()
		return endpoints{}, client.ErrCallEnded
	}
	for index, a := range allocations {
		relayed[index] = a.GetAddress()
		r.startForwarding(s[index], a)
	}
	return relayed, nil
}

func (r *Relay) startForwarding(c *component, a *turnclient.Allocation) {
	c.replaceAllocation(a)
	r.goroutines.Go(func() { c.forwardToSoftphone(a) })
	r.goroutines.Go(func() {
		c.maintainAllocation(a, func(peer netip.Addr, err error) {
			r.config.Logger.Warn("the call has no media: the TURN server refuses the permission for the peer's relay address; "+
				"its operator must check allowed-peer-ip and external-ip", "relay", a.GetAddress().Addr(), "peer_relay", peer, "error", err)
		})
		isInUse := c.getRoute().allocation == a
		a.Close()
		if isInUse {
			sendSignal(r.losses)
		}
	})
}
