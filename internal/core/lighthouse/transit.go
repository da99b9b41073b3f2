package lighthouse

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Any global group carries calls between other groups. It takes the next group from the box or the reply handle, wraps the sender's
// reply handle, and keeps nothing. Each party's group then sees an ordinary call with the transit group. See journal/regional-homes.md.

// maxRegionalShare is the share of a global group's capacity that one region can take by a false priority.
const maxRegionalShare = 0.25

// isRegionalNeighbor reports whether this group is global, and group is regional. All that passes between the two is in transit,
// because an exchange on behalf of a global member would show the other party's region.
func (l *Lighthouse) isRegionalNeighbor(group topology.GroupID) bool {
	return !l.view.Self.Home.IsRegional() && l.groupHomes[group].IsRegional()
}

// isOutsideRegion reports whether this group is regional, and a frame to group crosses its region's uplink.
func (l *Lighthouse) isOutsideRegion(group topology.GroupID) bool {
	return l.view.Self.Home.IsRegional() && l.groupHomes[group] != l.view.Self.Home
}

// getForwardLifetime returns the longest lifetime of a frame to group. The transit group cuts it to that of any other forward,
// which removes the trace of the region's distance.
func (l *Lighthouse) getForwardLifetime(group topology.GroupID) time.Duration {
	switch home := l.view.Self.Home; {
	case l.isOutsideRegion(group):
		return timing.RegionalLifetime
	case home.IsRegional() || group == l.view.Self.Group:
		return timing.CoreLifetime
	default:
		return timing.ForwardLifetime
	}
}

// getMaxLifetime returns the longest lifetime of a frame from sender. sendForward shortens one that stays in the home.
func (l *Lighthouse) getMaxLifetime(sender *topology.Router) time.Duration {
	if l.view.Self.Home.IsRegional() && sender.Level == topology.Spine {
		return timing.RegionalLifetime
	}
	return timing.CoreLifetime
}

// handleRegionalForward serves a forward of a regional group at any member.
func (l *Lighthouse) handleRegionalForward(now clock.Time, forward *signaling.Forward, source forwardSource) {
	if forward.IsShortRefresh() {
		l.transitShortRefresh(now, forward, source)
	} else if !forward.Kind.IsAddressedByIdentity() {
		if !l.transitByHandle(now, forward, source) {
			l.rejectReplyHandle(now, forward, source)
		}
	} else if key, isOpened := l.openBoxKey(now, forward, source); isOpened {
		l.transitInvite(now, forward, &key, source)
	}
}

// transitInvite passes on a forward whose box names no callee of this group.
func (l *Lighthouse) transitInvite(now clock.Time, forward *signaling.Forward, key *signaling.BoxKey, source forwardSource) {
	group, box := forward.Callee.Unwrap(key)
	switch gate := l.groupGates[group]; {
	case !l.mayTransitTo(group):
		l.Metrics.CountDrop("invalid_box")
	case group != l.view.Self.Group && !gate.Admit(now, l.newBoxRequest(forward, source)):
		l.refuseForward(now, forward, source.group, wire.ReasonOverload, "lighthouse_group_overload")
	default:
		next := *forward
		next.Callee = box
		l.sendTransit(now, &next, group, source)
	}
}

// transitByHandle reports whether this group has wrapped the To of forward, and then passes that on.
func (l *Lighthouse) transitByHandle(now clock.Time, forward *signaling.Forward, source forwardSource) bool {
	group, original, isCurrent := l.keyring.UnwrapReply(&forward.To)
	if !isCurrent || !l.mayTransitTo(group) {
		return false
	}
	next := *forward
	next.To = original
	if next.Attempt != (handle.Attempt{}) {
		next.Attempt = l.keyring.WrapAttempt(source.group, &forward.Attempt)
	}
	l.sendTransit(now, &next, group, source)
	return true
}

// mayTransitTo includes this group, to which a party's slot may move during a call.
func (l *Lighthouse) mayTransitTo(group topology.GroupID) bool {
	_, exists := l.groupHomes[group]
	return exists && !l.view.Self.Home.IsRegional()
}

func (l *Lighthouse) sendTransit(now clock.Time, forward *signaling.Forward, group topology.GroupID, source forwardSource) {
	if forward.From != (handle.Reply{}) {
		forward.From = l.keyring.WrapReply(source.group, &forward.From)
	}
	l.Metrics.GetEventCounter("transit_forwarded").Inc()
	l.sendForward(now, forward, group, source.deadline)
}
