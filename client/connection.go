package client

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// connection is the part of a Phone that chooses and owns its way to the portals.
type connection struct {
	// sockets is nil while the phone is offline.
	sockets *transport.Sockets
	// pendingPackets holds what the core has sent in the current step.
	pendingPackets []pendingPacket
	// route is the route in use, or zero until the sockets have one.
	route transport.Route
	// routeTime is when a search last confirmed route.
	routeTime clock.Time
	// isRouteProvisional is the result of isProvisional when the phone took route.
	isRouteProvisional bool
	// answeringPortal has answered the search for route. It is zero once the phone has registered.
	answeringPortal topology.RouterID
	// cancelSearch ends the running search for a route. It is nil if none runs.
	cancelSearch context.CancelFunc
	// isSearchOptional reports that runOptionalSearch has started it.
	isSearchOptional bool
	// regionName and transportName describe the latest route for the Status, also while the phone looks for the next.
	regionName, transportName string
	// searchError is that of the latest search, until the phone has a route or is online.
	searchError error
	// failedRouteCount is the number of consecutive routes that answered probes but gave no attachment.
	failedRouteCount int
	// searchDelay postpones the next search, after one that got no reply.
	searchDelay time.Duration
	// roundTrip is that of the probe which found route.
	roundTrip time.Duration
	// stepTime is when the phone last ran.
	stepTime   clock.Time
	udpRetry   udpRetry
	homeSearch homeSearch
	// searchResult describes route for the next wake.
	searchResult *savedRoute
	// retiredRegion is nil unless the phone has been using Options.Region since before its retirement.
	retiredRegion *retiredRegion
}

type pendingPacket struct {
	kind   transport.Kind
	portal topology.PortalEntry
	data   []byte
}

// ReportNetworkChange tells the phone that its address changed, for example from Wi-Fi to mobile data.
// The phone moves to a fresh socket and fresh portals, so that no portal links the two addresses, and
// looks for a nearer region. Calls continue. [Phone.WaitOnline] waits for the new registration.
//
// The phone also detects a new source address, and a resume from suspend, by itself within seconds.
func (p *Phone) ReportNetworkChange() {
	_ = p.runStep(func(clock.Time) error {
		p.forgetRoute()
		p.changeNetwork()
		return nil
	})
	_ = p.store.flushState() // A suspended process may exit next.
}

// SetRegion replaces Options.Region, and then acts like [Phone.ReportNetworkChange].
func (p *Phone) SetRegion(name string) error {
	defer func() { _ = p.store.flushState() }()
	return p.runStep(func(clock.Time) error {
		if name != "" && p.store.isComplete() {
			if _, err := p.findRegion(name); err != nil {
				return err
			}
		}
		p.options.Region = name
		p.forgetRoute()
		p.changeNetwork()
		return nil
	})
}

// ListWebSocketURLs returns those of the portals of Status.Region. A browser stores them, to connect while the SDK next starts.
// The URLs of unlisted portals are as secret as their link.
func (p *Phone) ListWebSocketURLs() (urls []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, portal := range p.listRoutePortals() {
		if portal.WebSocketURL != "" {
			urls = append(urls, portal.WebSocketURL)
		}
	}
	return urls
}

// listRoutePortals returns the portals among which the phone chooses in Status.Region.
func (p *Phone) listRoutePortals() []topology.PortalEntry {
	if p.unlisted.current != nil && p.regionName != "" {
		return getLinkRegion(p.unlisted.current, p.store.directory).Portals
	}
	if region, err := p.findRegion(p.regionName); err == nil {
		return region.Portals
	}
	return nil
}

func (p *Phone) changeNetwork() {
	if p.sockets == nil {
		return
	}
	p.replaceSockets()
	p.failedRouteCount, p.searchDelay = 0, 0
	p.startSearch(false)
}

// checkSuspend treats a resume as a network change: the NAT and the portals may have forgotten the phone,
// and the device may have moved. Go's timers stop during a suspend, but clock.Now does not.
func (p *Phone) checkSuspend(now clock.Time) {
	if now.Sub(p.stepTime) >= timing.SuspendThreshold {
		p.changeNetwork()
	}
	p.stepTime = now
}

// replaceSockets forgets the route, because the new sockets may have a new address: a region that this
// address contacted first would learn that the phone has come from there.
func (p *Phone) replaceSockets() {
	p.stopSearch()
	p.closeSockets()
	p.core.LeaveNetwork()
	p.route, p.udpRetry, p.homeSearch, p.searchResult = transport.Route{}, udpRetry{}, homeSearch{}, nil
	p.sockets = transport.Open(transport.Config{
		ListenPacket: p.options.ListenPacket,
		DialContext:  p.options.DialContext,
		Resolver:     cmp.Or(p.options.Resolver, net.DefaultResolver),
		HandlePacket: func(packet []byte) {
			_ = p.runStep(func(now clock.Time) error { p.core.HandlePacket(now, packet); return nil })
		},
		HandleDisconnect: func(portal topology.RouterID) {
			_ = p.runStep(func(now clock.Time) error { p.core.ProbePortal(now, portal); return nil })
		},
		WatchedAddresses:    p.listWatchedAddresses(),
		HandleNetworkChange: p.ReportNetworkChange,
	})
}

// listWatchedAddresses returns the addresses of one portal. All portals share the default route.
func (p *Phone) listWatchedAddresses() []netip.AddrPort {
	for _, region := range p.store.directory.Regions {
		for _, portal := range region.Portals {
			if len(portal.Addresses) > 0 {
				return portal.Addresses
			}
		}
	}
	return nil
}

// closeSockets closes them in the background, because their handlers wait for the mutex.
func (p *Phone) closeSockets() {
	p.renewal.repeatRequest()
	if p.sockets != nil {
		p.flushPackets()
		p.goroutines.Go(p.sockets.Close)
		p.sockets = nil
	}
}

func (p *Phone) describeRoute() {
	p.regionName, p.transportName, p.searchError = "", p.route.Kind.String(), nil
	for _, region := range p.getPermittedDirectory().Regions {
		if region.ID == p.route.Region {
			p.regionName = region.Name
		}
	}
}

func (p *Phone) handleRegistered() {
	p.confirmDirectory()
	if p.getState() == lifecycle.StateOnline {
		p.failedRouteCount, p.searchDelay, p.answeringPortal, p.bootstrapFile.isPreferred = 0, 0, 0, false
		p.describeRoute() // A new directory may have renamed the region.
	}
}

func (p *Phone) handleUnreachable(now clock.Time) {
	if p.sockets == nil {
		return
	}
	if (p.cancelSearch == nil || p.isSearchOptional) && now.Sub(p.routeTime) >= timing.RouteTrialPeriod+2*p.roundTrip {
		p.failedRouteCount++
		p.startSearch(false)
	}
}
