package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// A message between different homes passes through a transit group: a global one that is neither party's. If that does not
// respond, the phone draws another. In a network with regional homes it then does so between two global members too, since
// their lighthouses would otherwise recognize a regional peer by the change. See journal/regional-homes.md.

// minUnansweredCount keeps the loss of single receipts from changing a route.
const minUnansweredCount = 2

// peerRoute addresses a peer by its identity.
type peerRoute struct {
	// box names the peer to the group with destinationKey. It goes to the one with groupKey, which differs for a transit.
	box                      signaling.Box
	groupKey, destinationKey topology.GroupKey
	// attempt is from a receipt since the last transmission of box, or zero.
	attempt handle.Attempt
}

// updateRoute seals r again unless it fits the directory. It reports false, and leaves r unchanged, if that lacks a valid key.
func (p *Phone) updateRoute(r *peerRoute, peer *Caller) bool {
	if peer.Withheld { // The route is that of a referral.
		return r.groupKey.ID != 0
	}
	destination := getLighthouseKey(p.directory, peer.GetAddress())
	isListed := r.groupKey == destination || slices.Contains(p.directory.Lighthouses, r.groupKey) && !p.isOwnGroup(r.groupKey.ID)
	switch {
	case destination.ID == 0:
		return false
	case r.destinationKey == destination && isListed:
		return true
	default:
		return p.sealRoute(r, peer, p.getDefaultFirstGroup(peer))
	}
}

// getDefaultFirstGroup returns the first group of a route to peer that the phone has not changed.
func (p *Phone) getDefaultFirstGroup(peer *Caller) topology.GroupKey {
	destination := getLighthouseKey(p.directory, peer.GetAddress())
	if peer.Home == p.GetHome() {
		return destination
	}
	return p.selectFirstGroup(p.getTransitPosition(peer), destination.ID)
}

// mayChangeRoute reports whether messages to peer may take a transit group. Those within a regional home never leave it.
func (p *Phone) mayChangeRoute(peer *Caller) bool {
	return len(p.directory.Homes) > 0 && !peer.Withheld && (!peer.Home.IsRegional() || peer.Home != p.GetHome())
}

// changeRoute replaces the first group of r, which has not responded, if there is another. A zero r stands for the route of the peer's handle.
func (p *Phone) changeRoute(now clock.Time, r *peerRoute, peer *Caller) {
	failed := r.groupKey.ID
	if failed == 0 {
		failed = p.getDefaultFirstGroup(peer).ID
	}
	p.drawRoute(now, r, peer, failed)
}

// drawRoute seals r for a random first group that is not excluded. It leaves r unchanged if there is none.
func (p *Phone) drawRoute(now clock.Time, r *peerRoute, peer *Caller, excluded ...topology.GroupID) {
	destination := getLighthouseKey(p.directory, peer.GetAddress())
	if !p.mayChangeRoute(peer) || p.isOwnGroup(destination.ID) {
		return
	}
	if peer.Home != p.GetHome() {
		excluded = append(excluded, destination.ID)
	}
	if !p.sealRoute(r, peer, p.selectFirstGroup(p.host.config.Random.Float64(), excluded...)) {
		p.refreshMovedBinding(now)
	}
}

func (p *Phone) sealRoute(r *peerRoute, peer *Caller, first topology.GroupKey) bool {
	destination := getLighthouseKey(p.directory, peer.GetAddress())
	box, err := signaling.SealTransitBox(first, destination, peer.ID, p.host.config.Random)
	if err == nil {
		*r = peerRoute{box: box, groupKey: first, destinationKey: destination}
	}
	return err == nil
}

// isOwnGroup reports whether group serves the phone, by the directory or by a binding from before a move of slots.
func (p *Phone) isOwnGroup(group topology.GroupID) bool {
	return group == p.registration.binding.lighthouseGroup || group == p.getOwnLighthouseKey().ID
}

// getTransitPosition returns the regional party's slot as a fraction of all slots. All calls of a global member with one peer therefore pass
// through one group, whichever home the peer has. Groups own ranges of slots, so each regional group uses only a few transit groups, and
// the frames on its links share packets. See journal/uplink-ledger.md.
func (p *Phone) getTransitPosition(peer *Caller) float64 {
	id := peer.ID
	if !peer.Home.IsRegional() {
		id = p.config.PrivateKey.GetID()
	}
	return float64(id.GetSlot()) / topology.SlotCount
}

// selectFirstGroup returns a global group that is neither the phone's nor excluded, or the zero key. position, in [0, 1), selects a slot, so
// the result is distributed like the group of a random global member. A group without slots is the last resort.
func (p *Phone) selectFirstGroup(position float64, excluded ...topology.GroupID) topology.GroupKey {
	excluded = append(excluded, p.registration.binding.lighthouseGroup, p.getOwnLighthouseKey().ID)
	groups := slices.Clone(p.directory.Slots)
	groups = slices.DeleteFunc(groups, func(group topology.GroupID) bool { return slices.Contains(excluded, group) })
	if len(groups) == 0 {
		for _, key := range p.directory.Lighthouses {
			if !slices.Contains(excluded, key.ID) {
				groups = append(groups, key.ID)
			}
		}
	}
	if len(groups) == 0 {
		return topology.GroupKey{}
	}
	key, _ := findGroupKey(p.directory.Lighthouses, groups[int(position*float64(len(groups)))])
	return key
}

// inviteRoute is the peerRoute of an attempt, and its transmissions since the last receipt or change of route.
type inviteRoute struct {
	peerRoute
	// transitRoutes holds those of a referral from another home, until selectTransitRoute sets peerRoute.
	transitRoutes       []peerRoute
	firstUnansweredTime clock.Time
	unansweredCount     uint8
}

// routeInvite precedes each transmission by identity, and reports whether the attempt has a route.
func (c *call) routeInvite(now clock.Time) bool {
	p, r := c.phone, &c.invite.inviteRoute
	timeout := max(timing.RouteTimeout, 2*p.visit.estimate.getPathTimeout())
	if r.unansweredCount >= minUnansweredCount && now.Sub(r.firstUnansweredTime) >= timeout && !c.session.isEstablished() && !c.invite.isRefused {
		r.unansweredCount = 0
		p.changeRoute(now, &r.peerRoute, &c.peer)
	}
	if r.unansweredCount == 0 {
		r.firstUnansweredTime = now
	}
	r.unansweredCount = incrementSaturating(r.unansweredCount)
	return p.updateRoute(&r.peerRoute, &c.peer)
}

// requestMissingRoute follows a failure of routeInvite. Unless the binding is the cause, the directory lacks the callee's home or a
// valid key, which a newer one may list.
func (p *Phone) requestMissingRoute(now clock.Time) {
	if !p.refreshMovedBinding(now) {
		p.visit.probeDirectory(now)
	}
}

// refreshMovedBinding follows a failure to find a first group, and reports whether it has scheduled a request. A binding from before
// a move of slots excludes a second group from transit, which may have been the last one.
func (p *Phone) refreshMovedBinding(now clock.Time) bool {
	return p.registration.binding.lighthouseGroup != p.getOwnLighthouseKey().ID && p.registration.expediteRefresh(now)
}

// expediteRefresh schedules a request at now, and reports true, if the phone is registered and has none in progress.
func (g *registration) expediteRefresh(now clock.Time) bool {
	isIdle := g.state == StateRegistered && g.request == nil
	if isIdle {
		g.scheduleRequest(now)
	}
	return isIdle
}

// shouldChangeEndRoute reports whether a transmission of e goes by identity through another group. Every second one keeps
// the peer's handle, whose end record has more room than one by identity.
func (p *Phone) shouldChangeEndRoute(now clock.Time, e *outgoingEnd) bool {
	// A closing phone has no time for a fourth transmission if its new tenure has restarted e.
	isOverdue := now.Sub(e.startTime) >= timing.RouteTimeout && e.transmissionCount > minUnansweredCount || p.registration.login.isShuttingDown
	return isOverdue && !e.hasReceipt && e.transmissionCount%2 == 0 && e.peer.ID != identity.ID{} && p.mayChangeRoute(&e.peer) && !p.visit.isCutOffFrom(e.peer.Home)
}
