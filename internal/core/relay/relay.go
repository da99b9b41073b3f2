// Package relay is the core of a relay, which connects a region's portals to the spines. It knows
// portals and spine groups, and never an identity, a phone address or a lighthouse group. It needs
// no state to reach a phone: a relay handle holds the phone's two portal tokens.
package relay

import (
	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/health"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Relay implements node.Core.
type Relay struct {
	node.Environment
	view      *topology.View
	keyring   *handle.Keyring
	readiness node.Readiness
	buffers   buffers
	redirects redirectTable
	// redirectCopies has an element for each sibling.
	redirectCopies []redirectCopy
	health         health.Monitor
	homeReports    health.HomeReports
	homeReporter   health.HomeReporter
	// siblingReports and siblingReporter carry what the spines report to a relay that reaches them only by a detour.
	siblingReports  health.HomeReports
	siblingReporter health.HomeReporter
	// hasReachedCore is set once a global spine group has been without a fault.
	hasReachedCore bool
	// hasGroupReturn is set from a spine's wire.ControlGroupReturn until the next report.
	hasGroupReturn bool
	// splitMonitor only debounces the fault of reportSplit.
	splitMonitor       health.Monitor
	lostPortalReporter health.LostPortalReporter
	// uplinkGates refuse what the uplink cannot carry. Portals refuse for the CPUs above, except as homeDelays says.
	uplinkGates admission.UplinkGates
	homeDelays  homeDelays
	repairPacer repairPacer
	// regionBacklog is what the portals report, and is passed up. networkBacklog is what the spines report.
	regionBacklog, networkBacklog admission.BacklogReport

	directoryFrame   []byte
	directoryVersion uint64
}

// buffers holds what a relay copies from a frame. Advance erases it.
type buffers struct {
	handle  handle.Relay
	tokens  [2 * wire.TokenSize]byte
	refusal [wire.RefusalSize]byte
	output  [wire.MaxFrameSize]byte
	// listTargets appends unlikelyTokens to likelyTokens.
	likelyTokens, unlikelyTokens [4]wire.Token
}

// New returns a relay core. The driver may reload keyring between calls.
func New(environment node.Environment, view *topology.View, keyring *handle.Keyring) *Relay {
	relay := &Relay{Environment: environment, keyring: keyring}
	relay.SetView(0, view)
	return relay
}

// SetView implements node.Core.
func (r *Relay) SetView(_ clock.Time, view *topology.View) {
	r.view, r.redirectCopies = view, listRedirectCopies(view)
	r.homeDelays.setView(view)
	r.uplinkGates = admission.NewUplinkGates(r.Network, view).InheritLimits(r.uplinkGates)
}

// Advance implements node.Core.
func (r *Relay) Advance(now clock.Time) (clock.Time, error) {
	r.requestRedirects(now)
	r.buffers = buffers{}
	ready, next := r.readiness.Check(now, r.Network, r.view)
	r.Network.SetStatus(node.Status{Ready: ready, Keys: r.keyring.GetGenerations()})
	if r.health.Check(now) {
		r.reportHealth(now)
		r.reportSplit(now)
	}
	next = min(next, r.redirects.advance(now))
	return min(next, r.health.Timer, r.uplinkGates.Advance(now), r.homeDelays.advance(now), r.regionBacklog.Advance(now), r.networkBacklog.Advance(now)), nil
}

// HasLoginBacklog implements node.BacklogObserver.
func (r *Relay) HasLoginBacklog(now clock.Time) bool { return r.networkBacklog.IsActive(now) }

// HandleFrame implements node.Core.
func (r *Relay) HandleFrame(now clock.Time, frame node.Frame) {
	var up wire.Up
	var down wire.Down
	switch {
	case frame.Class == wire.ClassControl:
		r.handleControl(now, &frame)
	case frame.From.Level == topology.Portal && up.Parse(frame.Payload, topology.Portal):
		r.forwardUp(now, &frame, &up)
	case frame.From.Level == topology.Spine && down.Parse(frame.Payload, topology.Relay):
		r.networkBacklog.Record(now, down.Flags)
		down.Delay = r.homeDelays.recordReport(now, frame.From.Group, down.Delay)
		r.forwardDown(&frame, &down)
	default:
		r.Metrics.CountDrop("malformed_frame")
	}
}

// frameCosts holds what work takes of the uplink. An invite stands for the three frames of its call
// in each direction, and for those of a call into the region, which the spines admit at the same share.
var frameCosts = admission.FrameCosts{
	Registrations: [...]float64{wire.PriorityBackground: 1.0 / 6, wire.PriorityNewCall: 1, wire.PriorityAdmittedCall: 1.0 / 6}, Refresh: 1.0 / 16,
}

// loginShare is the share of the uplink's new work that logins get although calls could use it. journal/stalls.md has the measurements.
const loginShare = 0.3

func (r *Relay) forwardUp(now clock.Time, frame *node.Frame, up *wire.Up) {
	r.regionBacklog.Record(now, up.Flags)
	if up.IsStandby && isDependable(new(r.Network.GetPeer((*wire.Token)(up.Route[wire.TokenSize:]).GetPortal()))) {
		return
	}
	route, found := r.Network.SelectRoute(node.NewGroupDestination(topology.Spine, up.SpineGroup), node.SelectPolicy(up.Flags, node.SelectUniform))
	if !found {
		r.refuse(frame, up, wire.Refusal{Reason: wire.ReasonNoSpine}, "no_spine")
		return
	}
	// The phone would take a handle under an earlier key for a current one, and keep it after that key is retired.
	if frame.Class == wire.ClassRegister && r.keyring.GetGenerations().Precedes(up.RelayGeneration) {
		r.refuse(frame, up, wire.Refusal{Reason: wire.ReasonNoRelay}, "missing_relay_key")
		return
	}
	gate := r.uplinkGates[up.SpineGroup]
	if up.Flags.IsSpeculative() {
		if gate.GetQueueDelay() > timing.MaxSpeculativeQueueDelay {
			r.Metrics.CountDrop("speculative_retransmission")
			return
		}
		up.Flags &^= wire.FlagBothPortals // It would show a lighthouse whom the region has refused.
	}
	if frame.Class != wire.ClassInCall {
		request := frameCosts.NewRequest(frame.Class, up.Priority, up.Tag, len(up.Payload))
		if refusal, isAdmitted := r.homeDelays.admit(now, up.SpineGroup, request); !isAdmitted {
			r.refuse(frame, up, refusal, "home_overload")
			return
		}
		if refusal, isAdmitted := r.admitAfterRepair(now, up.SpineGroup, request); !isAdmitted {
			r.refuse(frame, up, refusal, "uplink_overload")
			return
		}
		request.BackgroundShare, request.Cost = loginShare, admission.UplinkCostScale*request.Cost
		if refusal, isAdmitted := gate.Admit(now, request); !isAdmitted {
			r.refuse(frame, up, refusal, "uplink_overload")
			return
		}
	}
	up.OmitsRoute = up.MayOmitRoute(frame.Class)
	if !up.OmitsRoute {
		r.keyring.SealForGeneration(up.RelayGeneration, r.buffers.handle[:], handle.KindRelay, up.Route)
	}
	up.Flags, up.Route = up.Flags.With(wire.FlagLoginBacklog, r.regionBacklog.IsActive(now)), r.buffers.handle[:]
	route.IsRetransmission = up.Flags.Has(wire.FlagRetransmission)
	route.IsAdmitted, route.IsDeferrable = admission.ContinuesCall(frame.Class, up.Priority, len(up.Payload)), up.Flags.IsDeferrable(frame.Class)
	r.Network.Forward(route, frame.Class, frame.Deadline, up.Append(r.buffers.output[:0], topology.Relay))
}

func (r *Relay) refuse(frame *node.Frame, up *wire.Up, refusal wire.Refusal, metricReason string) {
	r.Metrics.CountRefusal(metricReason)
	refusal.Tag = up.Tag
	down := wire.Down{Flags: wire.FlagRefusal, Route: up.Route[:wire.TokenSize], Payload: refusal.Append(r.buffers.refusal[:0])}
	// A wake retransmits for as long as a cut lasts, and the portal's repair of each refusal would name its attachment.
	isFutile := refusal.Reason == wire.ReasonNoSpine && frame.Class != wire.ClassInvite && up.Flags.Has(wire.FlagRetransmission)
	down.Flags = down.Flags.With(wire.FlagBestEffort, isFutile)
	r.Network.Send(frame.From.ID, wire.ClassInCall, frame.Deadline, down.Append(r.buffers.output[:0], topology.Portal))
}

func isDependable(portal *node.Peer) bool {
	return portal.Healthy && portal.Ready && !portal.Stalling && !portal.IsTooNarrow && portal.LossRate <= node.LossyRate
}

// forwardDown delivers through the first portal that is dependable and likely to have the phone. If
// there is none, or the frame's flags ask for it, it uses all.
func (r *Relay) forwardDown(frame *node.Frame, down *wire.Down) {
	tokens, opened := r.keyring.Open(r.buffers.tokens[:0], handle.KindRelay, down.Route)
	if !opened {
		r.Metrics.CountDrop("invalid_relay_handle")
		return
	}
	if !r.recordRedirect(frame, down, wire.Token(tokens)) {
		r.Metrics.CountDrop("redirect_refused")
		return
	}
	sent := false
	targets, likelyCount := r.listTargets(tokens)
	for index := range targets {
		token := &targets[index]
		portal := r.Network.GetPeer(token.GetPortal())
		route, found := r.Network.SelectRoute(node.NewPortalDestination(token.GetPortal()), node.SelectNearest)
		if !found {
			continue
		}
		down.Route = token[:]
		queued := r.Network.Forward(route, frame.Class, frame.Deadline, down.Append(r.buffers.output[:0], topology.Portal))
		switch {
		case !queued || index >= likelyCount || !isDependable(&portal) || down.Flags.Has(wire.FlagRetransmission):
		case down.Flags.Has(wire.FlagBothPortals):
			down.Flags |= wire.FlagBestEffort
		case !down.Flags.Has(wire.FlagRegistered):
			return
		}
		sent = true
	}
	if !sent {
		r.Metrics.CountDrop("no_portal")
	}
}
