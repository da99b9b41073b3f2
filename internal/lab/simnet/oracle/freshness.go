package oracle

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// maxLinkRoundTrip exceeds the round trip of every simulated link. A longer stop of a clock closes the link.
const maxLinkRoundTrip = time.Second

// freshness holds the frames that the fence must outlast. An acknowledgment counts from the moment at
// which a lighthouse sends it, because it might arrive at once.
type freshness struct {
	invites, acknowledgments fenceRecord
	// firstVersion is that of the first reply to a registration.
	firstVersion uint64
}

// fenceRecord holds invites by version, or acknowledgments by tenure.
type fenceRecord struct {
	// floor is the highest acknowledged number.
	floor uint64
	// frames holds those that no acknowledgment has superseded yet.
	frames []numberedFrame
}

type numberedFrame struct {
	number  uint64
	message *simnet.Message
}

func (o *Oracle) checkDelivery(member *simnet.Identity, delivery *signaling.Delivery, message *simnet.Message) {
	f, reply := &o.getRecord(member).freshness, &delivery.Reply
	if reply.Status != signaling.StatusSuperseded { // After a loss of data, that reply may name a version which no replica has.
		f.firstVersion = cmp.Or(f.firstVersion, reply.Version)
	}
	switch {
	case delivery.Kind == signaling.KindInvite || isPermissionToRing(delivery) || isReport(delivery):
		f.invites.frames = append(f.invites.frames, numberedFrame{delivery.Version, message})
	case delivery.Kind == signaling.KindRegistration && reply.Status == signaling.StatusAcknowledged:
		f.acknowledgments.frames = append(f.acknowledgments.frames, numberedFrame{reply.Tenure, message})
		f.invites.floor, f.acknowledgments.floor = max(f.invites.floor, reply.Version), max(f.acknowledgments.floor, reply.Tenure)
	default:
		return
	}
	o.checkFence(RuleLiveInvite, member, &f.invites)
	o.checkFence(RuleLiveAcknowledgment, member, &f.acknowledgments)
	for _, replica := range o.network.GetLevel(topology.Lighthouse) {
		// The first version needs no fence: a replica that lacks it drops an invite, which is retransmitted.
		if replica.Home != member.Home || !replica.HasLeaderLease() || f.invites.floor == 0 || f.invites.floor == f.firstVersion && (f.firstVersion <= versionOffsetLimit || findVersionFloor(f.firstVersion) != 0) {
			continue
		}
		if _, isOwned := replica.GetReplica().FindOwner(member.ID.GetSlot()); !isOwned {
			continue
		}
		if binding, _ := replica.GetReplica().Lookup(&member.ID); binding.Version < f.invites.floor {
			o.network.AddViolation(RuleStaleLease, "%s has a lease and version %d of %s, but version %d is acknowledged",
				replica, binding.Version, member.Name, f.invites.floor)
		}
	}
}

// checkFence removes the superseded frames, which must have expired.
func (o *Oracle) checkFence(rule string, member *simnet.Identity, record *fenceRecord) {
	record.frames = slices.DeleteFunc(record.frames, func(frame numberedFrame) bool {
		if remaining := frame.message.Deadline - o.network.GetTime(); frame.number < record.floor && remaining > 0 {
			o.network.AddViolation(rule, "%s of %s, for version %d of %s, lives for another %s although version %d is acknowledged",
				frame.message, frame.message.From, frame.number, member.Name, remaining, record.floor)
		}
		return frame.number < record.floor
	})
}

// checkExpiry checks an invite or a grant that a core accepts now against the hops that it has taken since its caller or its
// callee's lighthouse sent it. checkLiveness joins those two parts.
func (o *Oracle) checkExpiry(message *simnet.Message) {
	// A router whose clock has stood still may accept an expired invite, but must not pass it on.
	if message.Class != wire.ClassInvite && message.GrantedCall == nil || message.To.HasClockStopped() {
		return
	}
	if message.GrantedCall != nil {
		o.checkLiveness(o.getCallRecord(message.GrantedCall), message, o.network.GetTime())
	}
	var tolerance time.Duration
	for hop := message; hop != nil; hop = hop.Cause {
		if hop.From.HasClockStopped() || hop.Via != nil && hop.Via.HasClockStopped() {
			tolerance = o.getStopTolerance()
		}
		if hop.GetHop() == simnet.PhoneToPortal && hop.Class == wire.ClassRegister && message.To.Level == topology.Lighthouse {
			return // A provisional invite has no deadline at the phone. It counts as no transmission, so checkLiveness refuses a ring for it.
		}
		deadline := cmp.Or(hop.Deadline, hop.Time+clock.Stretch(timing.MaxFrameLifetime))
		if lateness := o.network.GetTime() - deadline; lateness >= tolerance {
			o.network.AddViolation(RuleExpiredInvite, "%s is accepted %s after its deadline at %s", message, lateness, hop.From)
			return
		}
		if hop.GetHop() == simnet.LighthouseToSpine {
			return
		}
	}
}

// getStopTolerance bounds the extension of a deadline by the stops that no link could notice.
func (o *Oracle) getStopTolerance() (total time.Duration) {
	for _, duration := range o.network.ClockStops {
		if duration < maxLinkRoundTrip {
			total += duration
		}
	}
	return min(total, timing.FenceMargin/2)
}
