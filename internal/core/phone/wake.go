package phone

import (
	"errors"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The errors of Wake and RestoreRecord.
var (
	ErrNotOffline        = errors.New("the phone is not offline")
	ErrInvalidSuspension = errors.New("the saved record is malformed or belongs to another device")
)

// maxEarlyInvites bounds the fragments that wait for the reply to a login's request.
const maxEarlyInvites = 64

// Wake is Login without takeover, from the latest record of EventRecord or EventSuspended. recordAge is the approximate time
// since that event. The registration claims the attempts that are waiting, so they ring at its commit.
//
// Only the record of EventSuspended continues its tenure. The lighthouses pass a tenure only to the one incarnation that
// replaces the record's version. A record that was used before, such as one from a backup, therefore meets a conflict and
// starts a new tenure.
func (p *Phone) Wake(now clock.Time, region topology.GroupID, record []byte, recordAge time.Duration) error {
	err := p.startWake(now, region, record, recordAge)
	if err == nil {
		p.Advance(now)
	}
	return err
}

// WakeToCall is Wake for an outgoing call, which overloaded portals refuse before the wake of a callee. The phone sends
// nothing until the next Call or Advance, which is due at once.
func (p *Phone) WakeToCall(now clock.Time, region topology.GroupID, record []byte, recordAge time.Duration) error {
	err := p.startWake(now, region, record, recordAge)
	if err == nil {
		p.registration.login.isForCall = true
	}
	return err
}

// WakeWithoutRegion is WakeToCall for a driver that still looks for a region. The phone holds its attempts, and sends nothing until
// ChangeNetwork or Login.
func (p *Phone) WakeWithoutRegion(now clock.Time, record []byte, recordAge time.Duration) error {
	err := p.restoreTenure(now, 0, record, recordAge)
	if err == nil {
		p.registration.login.isForCall = true
		p.LeaveNetwork()
	}
	return err
}

func (p *Phone) startWake(now clock.Time, region topology.GroupID, record []byte, recordAge time.Duration) error {
	if len(getPortals(p.host.config.Directory, region)) == 0 {
		return ErrUnknownRegion
	}
	return p.restoreTenure(now, region, record, recordAge)
}

// restoreTenure starts the login that continues record.
func (p *Phone) restoreTenure(now clock.Time, region topology.GroupID, record []byte, recordAge time.Duration) error {
	saved, err := p.loadRecord(record)
	if err != nil {
		return err
	}
	g := &p.registration
	g.incarnation = drawNonzero[uint64](p.host.config.Random)
	if !p.config.isSuperseded {
		g.acknowledgedVersion = saved.acknowledgedVersion
	}
	if saved.tenure != 0 && !p.config.isSuperseded {
		g.version, g.heldVersion, p.config.VersionHint = saved.version, saved.version, 0
		g.tenure, g.isTenureAcknowledged = saved.tenure, true
	}
	// An older handle may have expired, and its refusal would cost a round trip.
	if epoch := p.host.config.Directory.HandleEpoch; epoch == 0 || recordAge < epoch {
		g.resumption = saved.resumption
	}
	p.startLogin(now, region, false)
	p.visit.restoreRoundTrip(saved.roundTripMilliseconds)
	p.restorePredecessors(now, &saved, recordAge)
	return nil
}

// RestoreRecord gives an offline phone the version and subscription of a record for Wake, but neither its tenure nor
// its keys. A Login may follow.
func (p *Phone) RestoreRecord(record []byte) error {
	_, err := p.loadRecord(record)
	return err
}

func (p *Phone) loadRecord(record []byte) (saved savedState, err error) {
	switch {
	case p.registration.state != StateOffline:
		return saved, ErrNotOffline
	case !saved.parse(record) || saved.device != p.config.Device:
		return saved, ErrInvalidSuspension
	}
	if saved.region != 0 {
		p.visit.failures = &portalFailures{region: saved.region, lost: saved.lostPortals}
	}
	g := &p.registration
	g.heldVersion = max(g.heldVersion, saved.version)
	p.config.VersionHint = g.heldVersion
	if g.getTokenUpload() == nil {
		previous := g.pushState
		g.pushState = &pushState{digest: saved.digest, tokenID: saved.tokenID}
		if previous != nil && previous.digest == saved.digest {
			g.pushState.subscription = previous.subscription
		}
	}
	return saved, nil
}

// mayCall reports whether the state of the registration permits Call. A wake does from its start, also after a kill.
func (p *Phone) mayCall() bool {
	g := &p.registration
	if p.isLogoutDeferred() {
		return false
	}
	if g.isWaking() && g.binding.attachments != 0 {
		return true // A registered phone logs in again, as it does for a push message.
	}
	if g.state == StateLoggingIn && g.renewsTenure {
		return !g.login.isShuttingDown // The attempt is held until the new tenure.
	}
	isWake := g.state == StateLoggingIn && g.pushState != nil && !g.login.takeover && !g.isLeavingTenure()
	return p.GetState() == StateRegistered || isWake && !isBootstrap(p.host.config.Directory)
}

// HandlePush reacts to a push message that reaches a running phone. The leader holds an invite that the
// phone may have missed, and delivers it again at its next registration.
func (p *Phone) HandlePush(now clock.Time) {
	p.recordResume(now)
	p.registration.login.isForCall, p.registration.refusalCount = false, 0
	p.registration.expediteWake(now)
	p.registration.resumeRequest(now)
	switch g := &p.registration; {
	case g.state == StateSuspending:
		g.abandonSuspension(now)
	case g.request == nil && g.state == StateRegistered || g.request != nil && g.request.isCommitted:
		// Replacing a committed request would restart its fence.
		g.scheduleRequest(now)
	}
	p.Advance(now)
}

// advanceWakeTimer repeats a wake's request sooner than the path timeout would. The push has used up most of the
// time to ring, and what remains must cover an election. A slower or throttled path keeps its timer.
func (g *registration) advanceWakeTimer(now clock.Time) {
	r, v := g.request, &g.phone.visit
	if index := int(r.transmissionCount) - 1; index < len(timing.WakeSchedule) && v.estimate.getPathTimeout() <= time.Second && v.getThrottle(now) == 0 {
		r.timer = min(r.timer, now.Add(timing.WakeSchedule[index]))
	}
}

// earlyInvite is a fragment that has overtaken the reply to a login's request.
type earlyInvite struct {
	delivery signaling.Delivery
	via      path
	// deadline is in the clock of the portal of via.
	deadline clock.Time
}

// deferInvite keeps a fragment until the reply, without whose handles the phone could not respond. The leader delivers
// a waiting invite when it applies the commit, which can be before it has replied.
func (r *request) deferInvite(now clock.Time, invite earlyInvite) {
	if len(r.earlyInvites) < maxEarlyInvites {
		invite.delivery.Body = slices.Clone(invite.delivery.Body)
		r.earlyInvites = append(r.earlyInvites, invite)
	}
	r.recordCommitted(now.Add(timing.EarlyInviteDelay))
}

// handleEarlyInvites treats each fragment as if it arrived now, and so discards those that have expired.
func (p *Phone) handleEarlyInvites(now clock.Time, invites []earlyInvite, attachments attachmentSet) {
	for index := range invites {
		invite := &invites[index]
		attachmentIndex := invite.via.attachmentIndex
		if attachments.contains(attachmentIndex) && !p.visit.attachments[attachmentIndex].isExpired(now, invite.deadline) {
			p.calls.handleBody(now, invite.via, &invite.delivery)
		}
	}
}
