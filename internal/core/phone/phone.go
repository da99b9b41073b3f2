package phone

import (
	"errors"

	"github.com/vanterra/mist/internal/core/phone/incoming"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// The errors of Phone's methods. A method that returns one has had no effect.
var (
	ErrUnknownRegion       = errors.New("the directory lists no portal in the region")
	ErrNotRegistered       = errors.New("the phone is not registered")
	ErrTooManyCalls        = errors.New("the phone has reached its limit of concurrent calls")
	ErrInvalidCallee       = errors.New("the callee's address is not a valid public key")
	ErrDescriptionTooLarge = errors.New("the session description is too large")
	ErrUnknownCall         = errors.New("the call has ended or never existed")
	ErrCallState           = errors.New("the call's state does not permit the operation")
	ErrUpdatePending       = errors.New("an earlier description update is still pending")
)

// Config describes one incarnation of a device.
type Config struct {
	PrivateKey  identity.PrivateKey
	Certificate identity.Certificate
	// Device is random, never zero, and the same after a restart.
	Device uint64
	// VersionHint is the last version that the device had acknowledged before this incarnation. If it is
	// still current, the first login needs one request in place of two. A group that has lost it continues from it.
	VersionHint uint64
	// IsOnlyRun guarantees that every other incarnation on the device has ended.
	IsOnlyRun bool
	// isSuperseded is set from EventSuperseded to the next commit.
	isSuperseded bool
	// MaxCalls bounds the calls and attempts in progress. Zero means one.
	MaxCalls uint16
	// Index is for the driver's own use.
	Index uint32
}

// State is the state of a phone's registration.
type State uint8

// The states.
const (
	// StateOffline is the state before Login, and after EventSuperseded, EventDenied or EventLoggedOut.
	StateOffline State = iota
	// StateLoggingIn lasts from Login to EventRegistered or EventResumed.
	StateLoggingIn
	// StateRegistered permits calls. It continues during a roam.
	StateRegistered
	// StateLoggingOut lasts from Logout to EventLoggedOut.
	StateLoggingOut
	// StateSuspending lasts from Suspend to EventSuspended, after which the phone is offline.
	StateSuspending
)

// Phone is one incarnation: three state machines, and the methods by which a driver reaches them. It
// must not be copied after Initialize. An idle phone owns no heap memory but the IDs of its recent calls.
type Phone struct {
	host   *Host
	config Config
	// directory is the one to which the phone has reacted.
	directory *topology.Directory

	visit        portalConnections
	registration registration
	calls        callTable
	// renewal is nil unless one is in progress.
	renewal *renewal
	// outbox outlives the tenure, and PowerOff.
	outbox outbox
	// logoutDeadline is zero unless a logout waits for the peers of its calls, and clock.Never until the phone can reach them.
	logoutDeadline clock.Time
}

// Initialize makes p an offline phone with a fresh incarnation ID. It works in place, so that a
// simulator can keep millions of phones in one slice.
func (p *Phone) Initialize(host *Host, config Config) {
	config.MaxCalls = max(config.MaxCalls, 1)
	*p = Phone{
		host: host, config: config, visit: portalConnections{phone: p}, calls: callTable{phone: p},
		registration: registration{phone: p, heldVersion: config.VersionHint, incarnation: drawNonzero[uint64](host.config.Random)},
	}
	p.calls.incoming = incoming.NewTable[incomingInvite](signaling.ClaimNonce(drawNonzero[uint64](host.config.Random)))
}

// GetIndex returns Config.Index.
func (p *Phone) GetIndex() uint32 { return p.config.Index }

// GetHeldVersion returns the value for the next Config.VersionHint. It includes a commit that no event has reported.
func (p *Phone) GetHeldVersion() uint64 { return p.registration.heldVersion }

// GetAcknowledgedVersion returns the device's newest acknowledged version, or zero after the phone has gone offline.
func (p *Phone) GetAcknowledgedVersion() uint64 { return p.registration.acknowledgedVersion }

// RestoreAcknowledgedVersion gives a new phone the result of GetAcknowledgedVersion in the device's previous process. Its Login then rings
// at the commit, as the Wake of a killed phone does, unless another device has held the identity since.
func (p *Phone) RestoreAcknowledgedVersion(version uint64) {
	if !p.config.isSuperseded {
		p.registration.acknowledgedVersion = version
	}
}

// GetState returns the state of the registration.
func (p *Phone) GetState() State {
	if p.isLogoutDeferred() {
		return StateLoggingOut
	}
	return p.registration.state
}

// IsRegistering reports whether a request awaits its acknowledgment.
func (p *Phone) IsRegistering() bool { return p.registration.request != nil }

// Login attaches to portals of region and registers, until EventRegistered, EventSuperseded or
// EventDenied. Only takeover displaces another device. It is valid in every state.
func (p *Phone) Login(now clock.Time, region topology.GroupID, takeover bool) error {
	if len(getPortals(p.host.config.Directory, region)) == 0 {
		return ErrUnknownRegion
	}
	p.startLogin(now, region, takeover)
	p.Advance(now)
	return nil
}

func (p *Phone) startLogin(now clock.Time, region topology.GroupID, takeover bool) {
	p.recordResume(now)
	wasAttached := p.registration.state != StateOffline && p.visit.region == region
	p.registration.refusalCount = 0
	p.registration.expediteWake(now)
	p.registration.state, p.registration.login = StateLoggingIn, login{startTime: now, takeover: takeover, followsOtherDevice: takeover && p.config.isSuperseded}
	p.logoutDeadline = 0
	p.registration.restartRequest(now)
	if p.isDeparting() {
		p.cancelDeparture(now, region)
	} else if !wasAttached {
		p.visit.start(now, region)
	}
}

// CancelLogin returns to the acknowledged tenure from which Login was called. It returns false, and has
// no effect, if the phone does not hold one.
func (p *Phone) CancelLogin(now clock.Time) bool {
	g := &p.registration
	if g.state == StateLoggingIn && g.expectsCalls() {
		g.state, g.login.isCommitted = StateRegistered, true
		g.restartRequest(now)
	}
	return p.GetState() == StateRegistered
}

// ChangeNetwork reports that the phone's old address is dead. The phone attaches to fresh portals of
// region and registers again. Calls continue.
func (p *Phone) ChangeNetwork(now clock.Time, region topology.GroupID) error {
	if p.registration.state == StateOffline {
		return ErrNotRegistered
	}
	if len(getPortals(p.host.config.Directory, region)) == 0 {
		return ErrUnknownRegion
	}
	if p.isDeparting() {
		p.completeSuspension() // A detach from the new address would link it to the old one.
		return nil
	}
	p.visit.start(now, region)
	p.Advance(now)
	return nil
}

// LeaveNetwork reports that the phone's old address is dead, before the driver has chosen a region. The
// phone sends nothing until ChangeNetwork or Login. Calls continue.
func (p *Phone) LeaveNetwork() { p.visit.closeAttachments() }

// LeavePortals is LeaveNetwork for a phone that keeps its address, and so can tell its portals to erase the attachments.
func (p *Phone) LeavePortals() {
	p.visit.sendDetaches()
	p.LeaveNetwork()
}

// PowerOff ends all calls with ReasonPowerOff, closes the attachments and erases the keys, without
// sending anything. The binding stays. A later Login starts a new tenure, by which the peers of those
// calls learn that they have ended.
func (p *Phone) PowerOff() {
	if p.registration.tenure != 0 || p.registration.state == StateSuspending {
		p.registration.incarnation = drawNonzero[uint64](p.host.config.Random)
	}
	p.registration.endTenure(ReasonPowerOff)
	p.registration.acknowledgedVersion = 0
	for _, attempt := range p.calls.incoming.ListUndecided() {
		p.calls.incoming.RemoveUndecided(attempt)
	}
	for _, e := range p.outbox.entries {
		e.roundDeadline, e.isFirstRound = 0, false
		p.markEndAsSaved(e)
	}
	p.visit.closeAttachments()
	if h := p.registration.pushState; h != nil {
		h.detachTimer = 0
		clear(h.closedAttachments[:]) // The next incarnation has its predecessors from a record.
	}
	p.logoutDeadline, p.registration.login.isShuttingDown = 0, false
	p.registration.request, p.registration.resumption, p.registration.state = nil, resumption{}, StateOffline
}

// goOffline ends the registration for reason, and reports it with an event of kind.
func (p *Phone) goOffline(kind EventKind, reason Reason) {
	if kind == EventSuperseded && p.isLogoutDeferred() {
		kind = EventLoggedOut // No route leads to this device any more.
	}
	p.registration.hasLoggedOut = p.registration.hasLoggedOut || kind == EventLoggedOut
	p.emitEvent(Event{Kind: kind})
	p.registration.endTenure(reason)
	p.registration.pushState, p.outbox = nil, outbox{} // The lighthouses answer the peers with wire.ReasonGone.
	p.detach()
}

// detach is PowerOff, after telling the portals.
func (p *Phone) detach() {
	p.LeavePortals()
	p.PowerOff()
}

// Advance runs the timers that are due. An early call is harmless.
func (p *Phone) Advance(now clock.Time) {
	if p.registration.state == StateOffline {
		return
	}
	if p.isDeparting() {
		if now >= p.registration.pushState.detachTimer {
			p.advanceDeparture(now)
		}
		return
	}
	if p.directory != p.host.config.Directory {
		p.adoptDirectory(now)
	}
	p.visit.advance(now)
	p.visit.advanceDownload(now)
	p.advanceLogout(now)
	p.registration.advance(now)
	p.advanceRenewal(now)
	p.calls.advance(now)
	p.advanceOutbox(now)
}

// GetNextTimer returns when Advance is next due, or clock.Never. Every other method may change it.
func (p *Phone) GetNextTimer() clock.Time {
	if p.registration.state == StateOffline {
		return clock.Never
	}
	if p.isDeparting() {
		return p.registration.pushState.detachTimer
	}
	return min(p.visit.getNextTimer(), p.registration.getNextTimer(), p.calls.getNextTimer(), p.outbox.getNextTimer(), p.getLogoutTimer(), p.getRenewalTimer())
}

func (p *Phone) emitEvent(event Event) {
	event.Phone = p
	p.host.events = append(p.host.events, event)
}
