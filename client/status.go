package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/core/phone/lifecycle"
)

// State is the state of a phone's registration.
type State string

// The states.
const (
	// StateOffline is the state before a login, after a logout, and after ErrSuperseded or ErrDenied.
	StateOffline State = "offline"
	// StateLoggingIn lasts until the first registration is acknowledged.
	StateLoggingIn State = "logging_in"
	// StateOnline means that the identity is reachable at this phone.
	StateOnline State = "online"
	// StateReconnecting lasts from a network change or outage until the phone can be called again.
	// Calls continue, and new ones may start.
	StateReconnecting State = "reconnecting"
	// StateLoggingOut lasts until the network has acknowledged the logout.
	StateLoggingOut State = "logging_out"
	// StateSuspending lasts until the network has confirmed the suspension.
	StateSuspending State = "suspending"
	// StateSuspended means that the phone sends nothing, and that a call causes a push message.
	StateSuspended State = "suspended"
)

// Status describes a phone's connection to the network.
type Status struct {
	State State
	// Err is ErrSuperseded, ErrDenied, ErrUnknownRegion, ErrProfileChanged or ErrClosed if that ended the
	// login. While the phone keeps trying, it is ErrUnreachable if no portal serves it, ErrUpgradeRequired
	// if portals refuse this version, ErrOverloaded after the refusal of its wake for a call, and ErrUnknownHome while the network
	// lacks its regional home. Otherwise it is nil. ErrRegionIsolated, ErrRegionPortalsUnknown, ErrBootstrapPortalsUnreachable and
	// ErrDeviceIDLost name a more exact cause.
	Err error
	// Region is the name of the region whose portals the phone uses. It is empty until one answers.
	Region string
	// Transport is "udp4", "udp6" or "websocket". It is empty until a portal answers.
	Transport string
	// UsesUnlistedPortals is set while those portals are from a portal link.
	UsesUnlistedPortals bool
	// Home is the name of the region that runs the identity's home. It is empty for the global home.
	Home string
	// Cut is not CutNone while the phone's region or home is cut off from the rest of the network.
	Cut Cut
	// IsLinkTooSlow is set while a round trip to the portals takes more than 3.5 s. Calls may then fail.
	IsLinkTooSlow bool
	// IsWakeDelayed is set while a wake waits because of a cut or an overload. [Phone.Resume] and [Phone.Dial] end that wait.
	IsWakeDelayed bool
	// IsSubscriptionPending is set until the network holds the latest push subscription.
	IsSubscriptionPending bool
	// IsSubscriptionGone is set if the push service has ended the subscription, or the network has lost one that an
	// earlier process set. Subscribe again then.
	IsSubscriptionGone bool
	// IsTraceable is set while the phone uses a WebSocket whose traces its portal cannot erase: the operator has declared
	// that, the phone has detected a proxy, or it runs in a browser.
	// Whoever calls the phone and seizes the portal within 5 minutes can then find its address.
	IsTraceable bool
	// MembershipExpiry is set while the membership ends within 30 days, unless the phone is offline. Warn the user then.
	MembershipExpiry time.Time
	// DroppedCallCount is the number of attempts whose CallReport the network had no room for. Tell the user, and then
	// call [Phone.AcknowledgeDroppedCalls].
	DroppedCallCount int
	// Operator is zero until [Phone.SetOperatorState].
	Operator OperatorStatus
}

// GetStatus returns the current status, and a channel that is closed when it next changes.
func (p *Phone) GetStatus() (Status, <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.status, p.statusChanged
}

// WaitOnline waits until the state is StateOnline. It fails when the phone is offline.
func (p *Phone) WaitOnline(ctx context.Context) error {
	for {
		status, changed := p.GetStatus()
		switch {
		case status.State == StateOnline:
			return nil
		case status.State == StateOffline && status.Err != nil:
			return status.Err
		case status.State == StateOffline || status.State == StateLoggingOut || status.State == StateSuspended:
			return ErrNotOnline
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return addStatusError(ctx.Err(), status)
		}
	}
}

// addStatusError adds to the error of a context why the phone is not online, if that is known.
func addStatusError(err error, status Status) error {
	if status.Err != nil {
		return fmt.Errorf("%w: %w", err, status.Err)
	}
	return err
}

func (p *Phone) getState() lifecycle.State {
	state, _ := p.lifecycle.GetState()
	return state
}

func (p *Phone) deriveStatus() Status {
	state, cause := p.lifecycle.GetState()
	status := Status{
		State: State(state.String()), Err: p.explainError(cause), Region: p.regionName, Transport: p.transportName,
		Home:                findRegionName(p.store.directory, p.core.GetHome()),
		UsesUnlistedPortals: p.transportName != "" && p.unlisted.current != nil,
		IsTraceable:         p.transportName != "" && p.isTraceable(), DroppedCallCount: int(p.reports.droppedCount),
	}
	if status.Operator = p.store.state.Operator.OperatorStatus; state == lifecycle.StateOffline {
		return status
	}
	status.IsLinkTooSlow, status.MembershipExpiry = p.core.IsLinkTooSlow(), p.renewal.expiryWarning
	status.IsWakeDelayed = p.core.IsWakeDelayed()
	status.IsSubscriptionPending, status.IsSubscriptionGone = p.core.IsSubscriptionPending(), p.core.IsSubscriptionGone()
	status.Err, status.Cut = p.searchError, p.deriveCut(p.isSearchRefused())
	if status.Err == nil && p.core.IsHomeRemoved() && p.sockets != nil && !p.core.IsDownloading() {
		status.Err = ErrUnknownHome
	}
	if status.Err == nil && p.core.NeedsUpgrade() {
		status.Err = ErrUpgradeRequired
	}
	if status.Err == nil && p.core.IsWakeDeferred() {
		status.Err = ErrOverloaded
	}
	return status
}

// publishStatus notifies the callers of GetStatus of any change.
func (p *Phone) publishStatus() {
	if p.getState() == lifecycle.StateOnline {
		p.searchError = nil
	}
	previous, current := p.status, p.deriveStatus()
	p.status = current
	isSameError := errors.Is(previous.Err, current.Err) && errors.Is(current.Err, previous.Err)
	previous.Err, current.Err = nil, nil
	if previous != current || !isSameError {
		close(p.statusChanged)
		p.statusChanged = make(chan struct{})
	}
}
