package registry

import (
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Route is how a lighthouse reaches a phone without knowing where it is.
type Route struct {
	// SpineGroup is zero if there is no route.
	SpineGroup  topology.GroupID
	SpineHandle handle.Spine
	// Key is the phone-lighthouse key.
	Key crypt.LayerKey
}

// Binding is the replicated state of one identity.
type Binding struct {
	// Version rises with every registration and logout, and never resets.
	Version uint64
	// Tenure rises when Incarnation changes, other than by a wake. It is above every version of the tenure before, and at
	// most the first of its own.
	Tenure uint64
	Device uint64
	// Incarnation is zero after a logout.
	Incarnation uint64
	RequestID   uint64
	// Route is zero after a logout.
	Route Route
	// PushToken is nil unless the device has sent one. It points into the table, which changes it in place.
	PushToken *push.SealedToken
	// Presence is local to the replica.
	Presence Presence
	// keepsToken is set if PushToken is that of the previous version, so that an entry need not repeat it.
	keepsToken bool
	// isFirst is set if the group has had no earlier version, which would need a fence.
	isFirst bool
	// isRestored is set if the binding shows a loss of the group's data, until no attempt from before that loss can be claimed.
	isRestored bool
}

// Request is an authenticated registration or logout: a compare-and-swap on the binding's version.
type Request struct {
	Identity identity.ID
	// ExpectedVersion is zero for an identity that has never registered.
	ExpectedVersion uint64
	Device          uint64
	Incarnation     uint64
	RequestID       uint64
	// HeldVersion is the last version that the device has written, and HeldTenure the incarnation's tenure
	// or zero. A binding below HeldVersion shows that the group has lost data, and the request replaces it.
	HeldVersion, HeldTenure uint64
	// IsRefresh makes the request restore HeldVersion in that case, and change nothing in any other.
	IsRefresh bool
	// Takeover permits the request to replace another device.
	Takeover bool
	// VersionFloor is a result of GetVersionFloor, or zero. The leader replaces it by the least version that the request writes.
	VersionFloor uint64
	// VersionOffset is random and below VersionOffsetLimit. It is added to a version that starts a tenure or equals
	// VersionFloor, because a row would otherwise show how often its phone has registered, as after the loss of a portal.
	VersionOffset uint16
	Logout        bool
	// RenewsTenure starts a new tenure although the incarnation stays.
	RenewsTenure bool
	// Route leads to the requesting phone. It is stored unless Logout is set.
	Route Route
	// PushToken, if set, replaces the device's token.
	PushToken *push.SealedToken
	// CertificateExpiry, the frame's Flags, a referral's Resume and ClaimNonce are returned in each Result and are not replicated.
	CertificateExpiry int64
	Flags             wire.Flags
	Resume            handle.Resume
	ClaimNonce        signaling.ClaimNonce
}

// Outcome is the state of a Request.
type Outcome uint8

// The outcomes.
const (
	// Committed means that the binding is durable and its fence is pending.
	Committed Outcome = iota + 1
	// Acknowledged means that the fence has passed, the replica holds a lease and the version is
	// current. The acknowledgment must be sent with a deadline of at most now + timing.FrameLifetime.
	Acknowledged
	// Conflict means that ExpectedVersion is not the current version.
	Conflict
	// Superseded means that another device holds the identity and Takeover is not set.
	Superseded
)

// Result reports on a Request.
type Result struct {
	Request Request
	Outcome Outcome
	// Binding is the identity's current binding.
	Binding Binding
	// Displaced is the route of the tenure that the request ended, if any. It is set once.
	Displaced Route
}

// isRetransmission reports whether binding is the result of the request.
func (r *Request) isRetransmission(binding *Binding) bool {
	return !r.IsRefresh && binding.Version != 0 && binding.RequestID == r.RequestID && binding.Device == r.Device &&
		binding.Incarnation == r.getStoredIncarnation()
}

// DeviceVersionGap is the number of versions that a change of device skips. After a loss of data, the
// displaced device could otherwise overtake the holder by registering a few times.
const DeviceVersionGap = signaling.DeviceVersionGap

// TakeoverVersionGap is the number of versions that a takeover skips if the device stays, so that no delayed request undoes it.
const TakeoverVersionGap = signaling.TakeoverVersionGap

// VersionOffsetLimit is far below both gaps, so that new tenures do not pass for a takeover.
const VersionOffsetLimit = 1024

// maxHeldVersion keeps a false claim from making a version overflow.
const maxHeldVersion = 1 << 62

func (r *Request) isAheadOf(binding *Binding) bool {
	return binding.Version < r.HeldVersion && r.HeldVersion <= maxHeldVersion
}

// findRefusal returns Superseded or Conflict if the request may not replace binding, and else zero.
func (r *Request) findRefusal(binding *Binding) Outcome {
	switch {
	case r.isRetransmission(binding) || r.isAheadOf(binding):
		return 0
	case r.IsRefresh:
		return Conflict
	case binding.Incarnation != 0 && binding.Device != r.Device && !r.Takeover:
		return Superseded
	case binding.Version != r.ExpectedVersion && !r.isTakeoverOf(binding):
		return Conflict
	}
	return 0
}

// isTakeoverOf reports whether the request is a takeover that expects a version of the other device which holds binding, with
// no takeover since. That device could otherwise keep the identity by registering more often than once in a round trip.
func (r *Request) isTakeoverOf(binding *Binding) bool {
	return r.Takeover && r.Device != binding.Device && r.ExpectedVersion != 0 &&
		r.ExpectedVersion <= binding.Version && binding.Version-r.ExpectedVersion < TakeoverVersionGap
}

// buildBinding returns the binding with which the request replaces previous.
func (r *Request) buildBinding(previous *Binding) Binding {
	binding := Binding{Device: r.Device, Incarnation: r.getStoredIncarnation(), RequestID: r.RequestID}
	binding.Version, binding.Tenure = r.getNextNumbers(previous)
	binding.isRestored = previous.isRestored || r.isAheadOf(previous)
	if r.Logout {
		return binding
	}
	binding.isFirst = previous.Version == 0 && !r.isAheadOf(previous)
	binding.Route, binding.PushToken = r.Route, r.PushToken
	if r.PushToken == nil && previous.PushToken != nil && previous.Device == r.Device {
		binding.PushToken, binding.keepsToken = previous.PushToken, true
	}
	return binding
}

// getNextNumbers returns the version and tenure with which the request replaces previous.
func (r *Request) getNextNumbers(previous *Binding) (version, tenure uint64) {
	if r.IsRefresh {
		return r.HeldVersion, r.HeldTenure
	}
	if r.isAheadOf(previous) {
		// Another process may have begun a later tenure since the loss of data. It would ignore the notice of an earlier one.
		keepsTenure := r.HeldTenure != 0 && r.HeldTenure >= previous.Tenure
		previous = &Binding{Version: r.HeldVersion}
		if keepsTenure {
			previous.Tenure, previous.Device, previous.Incarnation = r.HeldTenure, r.Device, r.Incarnation
		}
	}
	version = previous.Version + 1
	if previous.Device != 0 && previous.Device != r.Device {
		version += DeviceVersionGap
	} else if previous.Version != 0 && r.Takeover {
		version += TakeoverVersionGap
	}
	version = max(version, r.VersionFloor)
	offset := uint64(r.VersionOffset)
	isSameHolder := r.Device == previous.Device && (r.Incarnation == previous.Incarnation || r.isWakeOf(previous))
	if r.Logout || r.RenewsTenure || !isSameHolder {
		return version + offset, version
	}
	if version == r.VersionFloor {
		version += offset
	}
	if r.HeldTenure <= version {
		// After a loss of data, the group may have repeated this incarnation's commit with an earlier tenure than its calls have.
		return version, max(previous.Tenure, r.HeldTenure)
	}
	return version, previous.Tenure
}

// isWakeOf reports whether the request comes from the record that a suspension saved at binding. A new
// incarnation holds a tenure in no other way. The request replaces that version, so at most one incarnation
// inherits the tenure from a record and its copies.
func (r *Request) isWakeOf(binding *Binding) bool {
	return r.HeldVersion == binding.Version && r.HeldTenure == binding.Tenure && binding.Incarnation != 0
}

func (r *Request) getStoredIncarnation() uint64 {
	if r.Logout {
		return 0
	}
	return r.Incarnation
}
