package client

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/vanterra/mist/client/internal/transport"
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
	// cancelSearch ends the running search for a route. It is nil if none runs.
	cancelSearch context.CancelFunc
	// isLoginPending means that the core logs in, with takeover, once a search has found a route.
	isLoginPending, takeover bool
	// failedRouteCount is the number of consecutive routes that answered probes but gave no attachment.
	failedRouteCount int
	// searchDelay postpones the next search, after one that got no reply.
	searchDelay time.Duration
	// roundTrip is that of the probe which found route.
	roundTrip time.Duration
	// stepTime is when the phone last ran.
	stepTime clock.Time
	udpRetry udpRetry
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

func (p *Phone) startLogin(takeover bool) { p.startRegistration(StateLoggingIn, takeover) }

// startRegistration finds a portal, at which logInCore then logs in, or out if state is StateLoggingOut.
func (p *Phone) startRegistration(state State, takeover bool) {
	if p.status.State != StateLoggingIn {
		p.loginOrigin, p.offlineCause = p.getLoginOrigin(), nil
	}
	if p.sockets == nil {
		p.replaceSockets()
	}
	p.isLoginPending, p.takeover = true, takeover
	p.failedRouteCount, p.searchDelay = 0, 0
	p.setState(state, nil)
	if !p.reuseRoute() {
		p.startSearch(false)
	}
}

func (p *Phone) goOffline(cause error) {
	p.core.PowerOff()
	p.stopSearch()
	p.closeSockets()
	p.isLoginPending = false
	p.setState(StateOffline, cause)
}

func (p *Phone) handleSuperseded() {
	if p.store.state.HasLostDevice {
		p.handleTenureEnd(ErrDeviceIDLost)
	} else {
		p.handleTenureEnd(ErrSuperseded)
	}
}

// handleTenureEnd lets a pending login continue: the core has not started it, so the event concerns an
// earlier one.
func (p *Phone) handleTenureEnd(cause error) {
	p.discardSuspension()
	p.loginOrigin, p.offlineCause = originOffline, cause
	if !p.isLoginPending {
		p.goOffline(cause)
	}
}

// replaceSockets forgets the route, because the new sockets may have a new address: a region that this
// address contacted first would learn that the phone has come from there.
func (p *Phone) replaceSockets() {
	p.stopSearch()
	p.closeSockets()
	p.core.LeaveNetwork()
	p.route, p.udpRetry, p.searchResult = transport.Route{}, udpRetry{}, nil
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
	p.renewal.stopRequest()
	if p.sockets != nil {
		p.flushPackets()
		p.goroutines.Go(p.sockets.Close)
		p.sockets = nil
	}
}

func (p *Phone) publishRoute(state State) {
	status := Status{State: state, Transport: p.route.Kind.String()}
	for _, region := range p.getPermittedDirectory().Regions {
		if region.ID == p.route.Region {
			status.Region = region.Name
		}
	}
	p.setStatus(status)
}

func (p *Phone) handleRegistered(version uint64) {
	if p.isLoginPending || p.status.State == StateLoggingOut || p.status.State == StateSuspending {
		return
	}
	p.failedRouteCount, p.searchDelay = 0, 0
	if p.store.state.Suspension == nil { // Otherwise the next record holds the version.
		p.store.saveRegistration(version)
	}
	p.registrationCount++
	p.publishRoute(StateOnline)
}

func (p *Phone) handleUnreachable(now clock.Time) {
	if p.sockets == nil {
		return
	}
	if p.cancelSearch == nil && now.Sub(p.routeTime) >= timing.RouteTrialPeriod+2*p.roundTrip {
		p.failedRouteCount++
		p.startSearch(false)
	}
}

func (p *Phone) handleDirectory(now clock.Time, signed []byte) {
	wasComplete := p.store.isComplete()
	chosenRegion, _ := p.findRegion(p.options.Region) // It is nil if the user has chosen none.
	if err := p.store.acceptDirectory(signed); err != nil {
		p.options.Logger.Warn("rejected a directory from a portal", "error", err)
		return
	}
	p.store.saveDirectory(signed)
	if wasComplete {
		p.retainRegion(now, chosenRegion)
	}
	p.host.SetDirectory(p.getPermittedDirectory())
	p.renewal.stopRequest() // It starts again with the new keys.
	if !wasComplete && p.status.State == StateLoggingIn {
		// The bootstrap file listed only some regions. Choose among all before the first registration.
		// The transport is known by now, and waiting for UDP again would double the time to log in.
		p.core.PowerOff()
		p.route.Region, p.isLoginPending = 0, true
		p.startSearch(p.route.Kind == transport.WebSocket)
	}
	p.core.Advance(now)
}
