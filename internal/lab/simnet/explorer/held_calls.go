package explorer

import (
	"bytes"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// inviteCopyMarker starts the frame by which a lighthouse shares an invite that it holds.
	inviteCopyMarker = 0x20
	// maxReportTime bounds the time from a wake's registration to the report of a held invite.
	maxReportTime = timing.FencedMissedCallDelay + 2*timing.CoreLifetime
	// heldCallCount counts the attempts that a lighthouse has held, and unshownCallCount those that needed the final wake.
	heldCallCount, unshownCallCount = "held calls", "held calls before the final wake"
)

// heldCalls observes which attempts the lighthouses hold. A simulated history has no push events, and the faults
// that it omits may delay a report until the phone next wakes.
type heldCalls struct {
	network *simnet.Network
	// holders lists the processes that have held each attempt. A restart replaces a router's replica.
	holders map[*simnet.Call][]*registry.Replica
	// mayBeRefused holds the attempts during which an invite reached their callee in another call.
	mayBeRefused map[*simnet.Call]bool
	// mayBeEarly lists, by callee, the attempts during which an invite has arrived before the reply to a login.
	mayBeEarly map[*simnet.Phone][]*simnet.Call
}

func attachHeldCalls(network *simnet.Network) *heldCalls {
	h := &heldCalls{
		network: network, holders: map[*simnet.Call][]*registry.Replica{}, mayBeRefused: map[*simnet.Call]bool{},
		mayBeEarly: map[*simnet.Phone][]*simnet.Call{},
	}
	network.AddObserver(h)
	return h
}

// ObserveSend implements simnet.Observer.
func (h *heldCalls) ObserveSend(message *simnet.Message) {
	if message.Class != node.ClassInvite || message.From.Level != topology.Lighthouse || message.To.Level != topology.Lighthouse ||
		!bytes.HasPrefix(codec.SkipOptions(message.Data), []byte{inviteCopyMarker}) {
		return
	}
	for _, c := range h.network.Calls {
		// The fragment's index follows the ID. Only the first names the caller.
		if id := c.GetID(); bytes.Contains(message.Data, append(id[:], 0)) {
			for _, member := range h.network.GetGroup(topology.Lighthouse, message.From.Group) {
				if &member.Machine == message.From {
					h.holders[c] = append(h.holders[c], member.GetReplica())
				}
			}
		}
	}
}

// ObserveDelivery implements simnet.Observer.
func (h *heldCalls) ObserveDelivery(message *simnet.Message) {
	if message.Class != node.ClassInvite || message.To.Level != simnet.PhoneLevel {
		return
	}
	for _, c := range h.network.Calls {
		switch callee := c.Callee.Phones[0]; {
		case &callee.Machine != message.To:
		case !callee.IsIdle():
			h.mayBeRefused[c] = true
		case callee.GetState() == phone.StateLoggingIn:
			h.mayBeEarly[callee] = append(h.mayBeEarly[callee], c)
		}
	}
}

// ObserveEvent implements simnet.Observer. A phone handles its early invites together at the reply, before it emits
// phone.EventRecord. If one of them rings, it refuses the others.
func (h *heldCalls) ObserveEvent(event *simnet.Event) {
	if event.Kind == phone.EventRing {
		for _, c := range h.mayBeEarly[event.Phone] {
			h.mayBeRefused[c] = true
		}
	}
	if event.Kind == phone.EventRecord {
		delete(h.mayBeEarly, event.Phone)
	}
}

// Finish implements simnet.Observer.
func (h *heldCalls) Finish() {}

// isUnshown reports whether c still has to ring or be shown as missed. Its callee must have one device, because a phone
// shows no attempt that may have rung at another. A lighthouse that held it must have kept its memory and its clock.
func (h *heldCalls) isUnshown(c *simnet.Call) bool {
	if c.HasRung() || len(c.Misses) > 0 || h.mayBeRefused[c] || len(c.Callee.Phones) > 1 {
		return false
	}
	return !hasLostBinding(c.Callee.Phones[0], c.StartTime-timing.ReadLease-timing.MaxFrameLifetime) && slices.ContainsFunc(h.network.GetGroup(topology.Lighthouse, c.Callee.Group), func(member *simnet.Router) bool {
		return member.IsRunning() && slices.Contains(h.holders[c], member.GetReplica()) && canConfirmClock(member)
	})
}

// canConfirmClock is false if the clocks of two neighbors have stopped or jumped ahead. The member must then assume that its own has stopped.
func canConfirmClock(member *simnet.Router) bool {
	stoppedNeighbors := slices.DeleteFunc(member.ListNeighbors(), func(neighbor *simnet.Router) bool { return !neighbor.HasClockStopped() })
	return !member.HasClockStopped() && len(stoppedNeighbors) < 2 && member.GetEventCount("link_quarantined") < 2
}

// hasLostBinding reports whether p has logged out since startTime, or has skipped as many versions as another device would.
func hasLostBinding(p *simnet.Phone, startTime time.Duration) bool {
	var version uint64
	for _, event := range p.Events {
		if event.Time >= startTime && (event.Kind == phone.EventLoggedOut || version != 0 && event.Version > version+signaling.DeviceVersionGap) {
			return true
		}
		version = max(version, event.Version)
	}
	return false
}

// checkHeldCalls ends the faults, wakes the callee of each held attempt that has not been shown, and requires its report.
func (r *run) checkHeldCalls(h *heldCalls) {
	n := r.network
	r.counts[heldCallCount] += len(h.holders)
	if !slices.ContainsFunc(n.Calls, h.isUnshown) {
		return
	}
	n.Heal()
	n.RunUntil(n.IsReady, simnet.RecoveryTimeout)
	for _, c := range n.Calls {
		callee := c.Callee.Phones[0]
		if !h.isUnshown(c) || callee.GetState() == phone.StateLoggingOut {
			continue
		}
		callee.Wake()
		if !n.RunUntil(callee.IsRegistered, simnet.RecoveryTimeout) || n.GetTime()-c.StartTime > timing.InviteHoldTime-2*timing.CoreLifetime {
			continue
		}
		r.counts[unshownCallCount]++
		if !n.RunUntil(func() bool { return !h.isUnshown(c) }, maxReportTime) {
			n.AddViolation(checker.RuleLostCall.Name, "a lighthouse has held %s, which has neither rung nor been shown as missed after a wake of %s", c, callee)
		}
	}
}
