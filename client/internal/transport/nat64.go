package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/vanterra/mist/internal/protocol/nat64"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// nat64State is what a phone knows about its network's translator. Sockets.mutex guards it.
type nat64State struct {
	prefix netip.Prefix
	// lookupDone is closed when the running lookup ends, and is nil if none runs.
	lookupDone     chan struct{}
	nextLookupTime time.Time
}

// requestPrefix returns the known prefix, which may be invalid, and the end of any running lookup. It
// starts one if it is due.
func (s *Sockets) requestPrefix() (prefix netip.Prefix, lookupDone <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nat64.lookupDone == nil && s.config.Resolver != nil && s.ctx.Err() == nil && !time.Now().Before(s.nat64.nextLookupTime) {
		s.nat64.lookupDone = make(chan struct{})
		s.goroutines.Go(s.lookUpPrefix)
	}
	return s.nat64.prefix, s.nat64.lookupDone
}

// expirePrefix makes the next requestPrefix start a lookup, because the network may have a new prefix.
func (s *Sockets) expirePrefix() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nat64.prefix.IsValid() {
		s.nat64.nextLookupTime = time.Time{}
	}
}

// lookUpPrefix keeps the previous prefix if it finds none.
func (s *Sockets) lookUpPrefix() {
	ctx, cancel := context.WithTimeout(s.ctx, timing.SearchTimeout)
	defer cancel()
	prefix, found := nat64.LookUpPrefix(ctx, s.config.Resolver)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.nat64.lookupDone)
	s.nat64.lookupDone, s.nat64.nextLookupTime = nil, time.Now().Add(timing.NAT64RetryInterval)
	if found {
		s.nat64.prefix, s.nat64.nextLookupTime = prefix, time.Now().Add(timing.NAT64RefreshInterval)
	}
}

// dialTCP connects to a portal or proxy, through NAT64 if address needs it. DNS64 covers host names.
func (s *Sockets) dialTCP(ctx context.Context, network, address string) (connection net.Conn, err error) {
	defer func() {
		if err == nil {
			s.trackConnection(connection)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, timing.WebSocketDialTimeout)
	defer cancel()
	dial := s.config.DialContext
	if dial == nil {
		dial = s.dialSystemSocket
	}
	connection, err = dial(ctx, network, address)
	destination, _ := netip.ParseAddrPort(address)
	if !nat64.IsNeeded(destination.Addr(), err) {
		return connection, err
	}
	prefix, lookupDone := s.requestPrefix()
	if !prefix.IsValid() && lookupDone != nil {
		select {
		case <-lookupDone:
			prefix, _ = s.requestPrefix()
		case <-ctx.Done():
		}
	}
	if !prefix.IsValid() {
		return nil, err
	}
	return dial(ctx, network, nat64.EmbedAddress(prefix, destination).String())
}
