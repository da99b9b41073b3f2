package phone

import (
	"slices"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// renewal is a request for a new certificate. A caller's push can start it, so it uses the attachments of the binding and ends within
// seconds. It has its own route, because only the core reaches the issuer, and an issuer that is down must delay no roam.
type renewal struct {
	retransmitter
	route route
	// payload is the wire.SpineEnvelope.
	payload  []byte
	deadline clock.Time
	// isAcknowledged is set once a portal has acknowledged a transmission.
	isAcknowledged bool
}

// StartRenewal requests the successor of Config.Certificate, and replaces any earlier request. EventCertified reports a success.
func (p *Phone) StartRenewal(now clock.Time) error {
	v := &p.visit
	spines := slices.DeleteFunc(slices.Clone(p.directory.Spines), func(spine topology.GroupKey) bool { return v.isSpineGroupUnreachable(spine.ID) })
	if p.GetState() != StateRegistered || p.registration.binding.attachments == 0 || len(spines) == 0 {
		return ErrNotRegistered
	}
	r := &renewal{deadline: now.Add(timing.SuspendRenewalTimeout)}
	r.route.attachments, r.timer, r.leavesHome = p.registration.binding.attachments, now, v.isAtHome()
	lighthouse := getLighthouseKey(p.directory, identity.Address{ID: p.config.PrivateKey.GetID(), Home: topology.GlobalHome})
	request := enrollment.Request{IsRenewal: true, Certificate: p.config.Certificate, NewMember: p.config.Certificate.GetAddress()}
	sealed, err := p.sealEnrollmentRequest(&r.route, lighthouse, &request)
	if err != nil {
		return err
	}
	if err := v.completeRoute(&r.route, spines[p.host.config.Random.IntN(len(spines))], lighthouse); err != nil {
		return err
	}
	r.payload, p.renewal = p.registration.sealForSpine(&r.route, sealed, false), r
	p.advanceRenewal(now)
	return nil
}

// IsRenewing reports whether the request of StartRenewal awaits its reply. A denial, a timeout or the loss of its attachments ends it.
func (p *Phone) IsRenewing() bool { return p.renewal != nil }

func (p *Phone) getRenewalTimer() clock.Time {
	if p.renewal == nil {
		return clock.Never
	}
	return min(p.renewal.timer, p.renewal.deadline)
}

func (p *Phone) advanceRenewal(now clock.Time) {
	switch r := p.renewal; {
	case now < p.getRenewalTimer():
	case now >= r.deadline:
		p.renewal = nil
	default:
		via := p.visit.startTransmission(now, &r.retransmitter, r.route.attachments, timing.RegistrationSchedule)
		p.visit.sendFrame(now, via, &r.route, wire.ClassRegister, r.payload)
	}
}

// startRenewalTimeout must follow the acknowledgment of all frames of the attachment at index. Until then, the request may wait in the queue of a thin link.
func (p *Phone) startRenewalTimeout(now clock.Time, index int) {
	if r, e := p.renewal, &p.visit.estimate; r != nil && !r.isAcknowledged && int(r.attachmentIndex) == index {
		r.isAcknowledged = true
		r.deadline = min(r.deadline, now.Add(max(timing.RenewalTimeout, e.getPathTimeout()-e.getMinRoundTrip())))
	}
}

// removeRenewalAttachment must accompany the closing of the attachment at index.
func (p *Phone) removeRenewalAttachment(index int) {
	if r := p.renewal; r != nil {
		r.route.removeAttachment(index)
		if r.route.attachments == 0 {
			p.renewal = nil
		}
	}
}

// handleRenewalDownlink ignores a refusal, because the request ends after a few transmissions anyway.
func (p *Phone) handleRenewalDownlink(downlink *wire.SpineDownlink) {
	reply, isValid := p.openEnrollmentReply(&p.renewal.route, downlink.Payload, p.config.Certificate.GetAddress())
	if !isValid {
		return
	}
	p.renewal = nil
	if reply.IsGranted {
		p.emitEvent(Event{Kind: EventCertified, Data: reply.Certificate[:]})
	}
}
