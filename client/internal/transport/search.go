package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// portalsPerRound is the number of portals of a region that one round probes, so that one dead portal
// or lost packet does not hide the region.
const portalsPerRound = 2

// maxPendingReplyCount holds the replies of one round.
const maxPendingReplyCount = 256

// WebSocketProbeRoundTrips counts TCP, TLS, the upgrade and the probe itself.
const WebSocketProbeRoundTrips = 4

// ErrNoReply reports that no portal answered within the timeout of a search.
var ErrNoReply = errors.New("no portal answered over UDP or WebSocket: the connection is down, or the network runs another protocol version")

// ErrIsolated reports that portals answered a search, but only with refusals. It matches ErrNoReply.
var ErrIsolated error = isolatedError{}

type isolatedError struct{}

func (isolatedError) Error() string {
	return "portals answer, but their region is cut off from the rest of the network"
}

func (isolatedError) Unwrap() error { return ErrNoReply }

// noReplyError is ErrNoReply behind a proxy. It is comparable, so that a repeated failure is no change of a phone's status.
// It does not wrap the proxy's error, whose cause may hold a part of the password.
type noReplyError struct{ proxyFailure string }

func (e noReplyError) Error() string { return fmt.Sprintf("%v (%s)", ErrNoReply, e.proxyFailure) }
func (noReplyError) Unwrap() error   { return ErrNoReply }

// Route is a region and a way to reach its portals.
type Route struct {
	Region topology.GroupID
	Kind   Kind
	// Set is zero for the listed portals.
	Set portallink.SetID
}

// UnlistedSet is a region with the portals of one link.
type UnlistedSet struct {
	ID     portallink.SetID
	Region topology.Region
}

// Reply is the route over which a portal answered a probe.
type Reply struct {
	Route
	// RoundTrip includes the opening of a WebSocket.
	RoundTrip time.Duration
	// Portal has answered.
	Portal topology.RouterID
}

// Query describes a search for a Route.
type Query struct {
	Regions []topology.Region
	// Unlisted is probed in order, timing.UnlistedDelay after Regions. With PrefersUnlisted, the first set is probed that
	// long before all other portals.
	Unlisted        []UnlistedSet
	PrefersUnlisted bool
	// Home is the phone's. A region that is cut off serves only the members of its own.
	Home topology.Home
	// IsHomeRequired ignores the replies of every other region than that of Home.
	IsHomeRequired bool
	// Preferred is probed timing.ProbeHeadStart before the other regions. It must be zero unless these
	// Sockets have used that region.
	Preferred              topology.GroupID
	SkipUDP, SkipWebSocket bool
	// PreferredPortals are probed before the others of their regions.
	PreferredPortals []topology.RouterID
	// Known, if it has a region, is an earlier result. The opening of a WebSocket to that region confirms it, without a probe's round trip.
	Known Reply
	// Delay postpones the search.
	Delay time.Duration
	// MayBeSlow selects timing.SlowSearchTimeout in place of timing.SearchTimeout.
	MayBeSlow bool
}

// search is one run of FindRoute.
type search struct {
	sockets *Sockets
	query   Query
	// found receives the routes of the replies, in the order of their arrival.
	found chan Reply
	// refusals has each Route over which a portal has answered that its region is cut off.
	refusals   sync.Map
	hasRefusal atomic.Bool
	// followsIsolation is set if the previous search has ended with ErrIsolated.
	followsIsolation bool
	goroutines       sync.WaitGroup
}

// FindRoute probes portals and returns the route of the first reply, which is the one with the shortest
// round trip. WebSocket probes start timing.WebSocketDelay after those over UDP. Close does not end it.
func (s *Sockets) FindRoute(ctx context.Context, query Query) (route Reply, err error) {
	if !sleep(ctx, query.Delay) {
		return Reply{}, ctx.Err()
	}
	timeout := timing.SearchTimeout
	if query.MayBeSlow {
		timeout = timing.SlowSearchTimeout + getProxyAllowance()
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, ErrNoReply)
	search := &search{sockets: s, query: query, found: make(chan Reply, maxPendingReplyCount), followsIsolation: s.isIsolated.Load()}
	defer func() {
		if !errors.Is(err, context.Canceled) {
			s.isIsolated.Store(errors.Is(err, ErrIsolated))
		}
		for _, region := range query.Regions {
			if route.Route != (Route{Region: region.ID, Kind: WebSocket}) {
				s.closeProbeWebSockets(&region)
			}
		}
		for _, set := range query.Unlisted {
			if set.ID != route.Set {
				s.closeProbeWebSockets(&set.Region)
			}
		}
	}()
	defer search.goroutines.Wait()
	defer cancel()

	search.scheduleUnlistedRounds(ctx)
	var delay time.Duration
	if query.PrefersUnlisted {
		delay = timing.UnlistedDelay
	}
	if s.udp != nil && !query.SkipUDP {
		search.scheduleRounds(ctx, delay, timing.ProbeHeadStart, timing.UDPProbeInterval, timing.MaxUDPProbeInterval, search.probeUDP)
		delay += timing.WebSocketDelay
	}
	if !query.SkipWebSocket {
		search.scheduleRounds(ctx, delay, WebSocketProbeRoundTrips*timing.ProbeHeadStart, timing.WebSocketProbeInterval, timing.SearchTimeout, search.probeWebSocket)
	}
	select {
	case route = <-search.found:
		return search.awaitRepairedRegion(ctx, route), nil
	case <-ctx.Done():
		err = context.Cause(ctx)
		if errors.Is(err, ErrNoReply) {
			if search.hasRefusal.Load() {
				return Reply{}, ErrIsolated
			}
			s.expirePrefix()
			if proxyErr := s.describeProxyFailure(); proxyErr != nil {
				err = noReplyError{proxyErr.Error()}
			}
		}
		if s.udpError != nil {
			return Reply{}, fmt.Errorf("%w (%w)", err, s.udpError)
		}
		return Reply{}, err
	}
}

// awaitRepairedRegion returns first, unless a region that has refused the phone serves it soon after. At the repair of a border, the
// other regions answer seconds before that region's links have returned, and its phones would all move to them.
func (s *search) awaitRepairedRegion(ctx context.Context, first Reply) Reply {
	if !s.followsIsolation || !s.hasRefusal.Load() {
		return first
	}
	timeout := time.After(timing.RepairDetectionTime + timing.MaxUDPProbeInterval)
	for reply := first; ; {
		if s.hasRefused(reply.Route, UDP4, UDP6, WebSocket) {
			return reply
		}
		select {
		case reply = <-s.found:
		case <-timeout:
			return first
		case <-ctx.Done():
			return first
		}
	}
}

// hasRefused reports whether a portal of the region and set of route has sent a refusal by one of kinds.
func (s *search) hasRefused(route Route, kinds ...Kind) bool {
	return slices.ContainsFunc(kinds, func(kind Kind) bool {
		_, isFound := s.refusals.Load(Route{route.Region, kind, route.Set})
		return isFound
	})
}

// probeFunc probes portal, and reports a reply that arrives before ctx ends. It supplies the Kind of route.
type probeFunc func(ctx context.Context, route Route, portal *topology.PortalEntry)

// scheduleRounds probes each region after delay, again after interval, and then at doubling intervals up to maxInterval.
func (s *search) scheduleRounds(ctx context.Context, delay, headStart, interval, maxInterval time.Duration, probe probeFunc) {
	hasPreferred := slices.ContainsFunc(s.query.Regions, func(region topology.Region) bool { return region.ID == s.query.Preferred })
	for _, region := range s.query.Regions {
		wait := delay
		if hasPreferred && region.ID != s.query.Preferred {
			wait += headStart
		}
		s.goroutines.Go(func() { s.runRounds(ctx, Route{Region: region.ID}, &region, wait, interval, maxInterval, probe) })
	}
}

func (s *search) scheduleUnlistedRounds(ctx context.Context) {
	for index, set := range s.query.Unlisted {
		wait := timing.UnlistedDelay + time.Duration(index)*timing.UnlistedSetDelay
		if index == 0 && s.query.PrefersUnlisted {
			wait = 0
		}
		route := Route{Region: set.Region.ID, Set: set.ID}
		s.goroutines.Go(func() {
			s.runRounds(ctx, route, &set.Region, wait, timing.WebSocketProbeInterval, timing.SearchTimeout, s.probeWebSocket)
		})
	}
}

// runRounds probes the portals of region after wait, until ctx ends.
func (s *search) runRounds(ctx context.Context, route Route, region *topology.Region, wait, interval, maxInterval time.Duration, probe probeFunc) {
	order := drawProbeOrder(region, s.query.PreferredPortals)
	for round, next := 0, 0; sleep(ctx, wait); round++ {
		wait = min(interval<<round, maxInterval)
		if s.hasRefused(route, WebSocket) {
			next = max(next-portalsPerRound, 0) // Each further portal would cost the region a TLS handshake.
		}
		for range min(portalsPerRound, len(order)) {
			portal := &region.Portals[order[next%len(order)]]
			next++
			s.goroutines.Go(func() { probe(ctx, route, portal) })
		}
	}
}

// drawProbeOrder returns the indexes of region's portals in random order, the preferred ones and those with a preconnection first.
func drawProbeOrder(region *topology.Region, preferred []topology.RouterID) []int {
	var first, rest []int
	for _, index := range crypt.NewRandom().Perm(len(region.Portals)) {
		if portal := &region.Portals[index]; hasPreconnection(portal.WebSocketURL) || slices.Contains(preferred, portal.ID) {
			first = append(first, index)
		} else {
			rest = append(rest, index)
		}
	}
	return append(first, rest...)
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (s *search) handleReply(route Reply, reply *access.Packet) {
	if reply.IsOfferTo(s.query.Home, route.Region) {
		s.reportRoute(route)
	} else {
		s.refusals.Store(route.Route, true)
		s.hasRefusal.Store(true)
	}
}

func (s *search) reportRoute(route Reply) {
	if s.query.IsHomeRequired && route.Region != s.query.Home.GetRegion() {
		return
	}
	select {
	case s.found <- route:
	default:
	}
}

func newProbe() access.Packet {
	return access.Packet{Kind: access.PacketProbe, ID: access.AttachmentID(crypt.NewRandom().Uint64())}
}

func (s *search) probeUDP(ctx context.Context, route Route, portal *topology.PortalEntry) {
	if s.sockets.hasNewSourceAddress() {
		return // The source port would link the two addresses.
	}
	for _, address := range portal.Addresses {
		probe, sendTime := newProbe(), time.Now()
		s.sockets.trackProbe(ctx, probe.ID, func(reply *access.Packet) {
			s.handleReply(Reply{Route{route.Region, getKind(address), route.Set}, time.Since(sendTime), portal.ID}, reply)
		})
		s.sockets.sendDatagram(s.sockets.udp, address, probe.Append(nil))
	}
}

func (s *search) probeWebSocket(ctx context.Context, route Route, portal *topology.PortalEntry) {
	// A region that refuses over UDP would give the same answer after a TLS handshake.
	if portal.WebSocketURL == "" || len(portal.Addresses) > 0 && s.hasRefused(route, UDP4, UDP6) {
		return
	}
	route.Kind = WebSocket
	probe, sendTime, replies := newProbe(), time.Now(), make(chan access.Packet, 1)
	s.sockets.trackProbe(ctx, probe.ID, func(reply *access.Packet) {
		select {
		case replies <- *reply:
		default:
		}
	})
	socket := s.sockets.sendMessage(portal, probe.Append(nil), true)
	if socket == nil {
		return
	}
	defer s.sockets.endProbe(socket)
	var opened <-chan struct{}
	if route == s.query.Known.Route {
		opened = socket.opened
	}
	select {
	case <-opened:
		s.reportRoute(s.query.Known)
	case reply := <-replies:
		roundTrip := time.Since(sendTime)
		if socket.preconnection != nil { // The measurement lacks the opening, or a part of it.
			roundTrip = WebSocketProbeRoundTrips * min(roundTrip, time.Since(socket.openTime))
		}
		s.handleReply(Reply{route, roundTrip, portal.ID}, &reply)
	case <-ctx.Done():
	}
}

// trackProbe calls handleReply for each reply with id, until ctx ends.
func (s *Sockets) trackProbe(ctx context.Context, id access.AttachmentID, handleReply func(reply *access.Packet)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.probes[id] = handleReply
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.probes, id)
	})
}

// completeProbe passes a reply that no search awaits to Config.HandlePacket, because the phone also probes portals by itself.
func (s *Sockets) completeProbe(packet *access.Packet, data []byte) {
	if !s.completeSearchProbe(packet) && s.config.HandlePacket != nil {
		s.config.HandlePacket(data)
	}
}

func (s *Sockets) completeSearchProbe(packet *access.Packet) (isTracked bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	handleReply, isTracked := s.probes[packet.ID]
	if isTracked {
		handleReply(packet)
	}
	return isTracked
}
