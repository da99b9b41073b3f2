// Package phone is the protocol core of a phone: attachments, registration and calls. It has no
// sockets, goroutines or clock reads, so the SDK and the simulators run the same code.
//
// A driver creates one [Host] per goroutine and any number of phones on it. After each call of a
// [Phone] method it drains [Host.PollEvent], and arranges to call [Phone.Advance] at
// [Phone.GetNextTimer]. The argument now must never decrease, and for HandlePacket it must be read
// after the packet was received.
package phone

import (
	"errors"
	"time"

	"github.com/vanterra/mist/internal/access"
	"github.com/vanterra/mist/internal/clock"
	"github.com/vanterra/mist/internal/crypt"
	"github.com/vanterra/mist/internal/identity"
	"github.com/vanterra/mist/internal/topology"
)

// MaxDescriptionSize bounds a session description, in bytes.
const MaxDescriptionSize = 8192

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

// HostConfig connects a Host to its driver. The callbacks must not call into the Host or its phones.
type HostConfig struct {
	// Directory must be verified, and is never modified. A bootstrap directory with only Regions is
	// enough if FetchDirectory is set: phones register after the first complete SetDirectory.
	Directory *topology.Directory
	Random    *crypt.Random
	// SendPacket transmits packet, which is valid only during the call.
	SendPacket func(phone *Phone, portal *topology.PortalEntry, packet []byte)
	// TrackAttachment, if set, reports that packets with id now belong to phone, or no longer do. It
	// precedes the first packet sent with id.
	TrackAttachment func(phone *Phone, id access.AttachmentID, isOpen bool)
	// AdmitCaller, if set, decides whether a call rings. A refused caller gets OutcomeRejected, with
	// ReasonWithheldRefused if it withheld its ID and ReasonDeclined otherwise.
	AdmitCaller func(phone *Phone, caller Caller) bool
	// FetchDirectory makes a phone download the directory when a portal announces a newer one.
	FetchDirectory bool
}

// Host is the state that the phones of one goroutine share. It is not safe for concurrent use.
type Host struct{}

// NewHost returns a Host without phones.
func NewHost(config HostConfig) *Host { return &Host{} }

// SetDirectory replaces the directory. Each phone reacts at its next Advance, which a driver may call
// at once.
func (h *Host) SetDirectory(directory *topology.Directory) {}

// PollEvent removes and returns the oldest pending event of any phone.
func (h *Host) PollEvent() (Event, bool) { return Event{}, false }

// Config describes one incarnation of a device.
type Config struct {
	PrivateKey  identity.PrivateKey
	Certificate identity.Certificate
	// Device is random, never zero, and the same after a restart.
	Device uint64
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
	// StateLoggingIn lasts from Login to EventRegistered.
	StateLoggingIn
	// StateRegistered permits calls. It continues during a roam.
	StateRegistered
	// StateLoggingOut lasts from Logout to EventLoggedOut.
	StateLoggingOut
)

// Phone is one incarnation. It must not be copied after the first call of a method.
type Phone struct{}

// New returns an offline phone with a fresh incarnation ID. It returns a value, so that a simulator
// can keep millions in one slice.
func New(host *Host, config Config) Phone { return Phone{} }

// GetIndex returns Config.Index.
func (p *Phone) GetIndex() uint32 { return 0 }

// GetState returns the state of the registration.
func (p *Phone) GetState() State { return StateOffline }

// GetCallCount returns the number of calls and attempts that the application has in progress.
func (p *Phone) GetCallCount() int { return 0 }

// IsIdle reports whether the call table is empty. An ended call stays in it until the peer has
// confirmed the end or the retransmissions time out.
func (p *Phone) IsIdle() bool { return true }

// GetPortals returns the portals of the established attachments, and zero for a missing one.
func (p *Phone) GetPortals() [2]topology.RouterID { return [2]topology.RouterID{} }

// Login attaches to portals of region and registers, until EventRegistered, EventSuperseded or
// EventDenied. Only takeover displaces another device. It is valid in every state.
func (p *Phone) Login(now clock.Time, region topology.GroupID, takeover bool) error { return nil }

// Logout ends all calls and removes the binding, until EventLoggedOut.
func (p *Phone) Logout(now clock.Time) error { return nil }

// ChangeNetwork reports that the phone's old address is dead. The phone attaches to fresh portals of
// region and registers again. Calls continue.
func (p *Phone) ChangeNetwork(now clock.Time, region topology.GroupID) error { return nil }

// PowerOff ends all calls with ReasonPowerOff, closes the attachments and erases the keys, without
// sending anything. The binding stays.
func (p *Phone) PowerOff() {}

// HandlePacket processes a packet from a portal. It does not retain packet.
func (p *Phone) HandlePacket(now clock.Time, packet []byte) {}

// Advance runs the timers that are due. An early call is harmless.
func (p *Phone) Advance(now clock.Time) {}

// GetNextTimer returns when Advance is next due, or clock.Never. Every other method may change it.
func (p *Phone) GetNextTimer() clock.Time { return clock.Never }

// CallID names a call at both of its phones. No router sees it.
type CallID [16]byte

// Attempt describes an outgoing call.
type Attempt struct {
	Callee      identity.ID
	Description []byte
	// Timeout is the time until OutcomeTimedOut. Zero means the maximum, timing.MaxAttempt.
	Timeout          time.Duration
	WithholdCallerID bool
	// Reference is returned in the caller's events of the call.
	Reference uint64
}

// Call starts an attempt, which ends with exactly one EventOutcome. It copies the description, as do
// all other methods.
func (p *Phone) Call(now clock.Time, attempt Attempt) (CallID, error) { return CallID{}, nil }

// Answer accepts a ringing call. EventCalleeConnected or EventCallEnd follows.
func (p *Phone) Answer(now clock.Time, id CallID, description []byte) error { return nil }

// Reject declines a ringing call.
func (p *Phone) Reject(now clock.Time, id CallID) error { return nil }

// Cancel abandons an attempt that has no outcome yet.
func (p *Phone) Cancel(now clock.Time, id CallID) error { return nil }

// Hangup ends a call in any state: it cancels an attempt and rejects a ringing call.
func (p *Phone) Hangup(now clock.Time, id CallID) error { return nil }

// OfferUpdate sends a new description in a connected call. EventUpdateAnswered, EventUpdateFailed or
// EventCallEnd follows.
func (p *Phone) OfferUpdate(now clock.Time, id CallID, description []byte) error { return nil }

// AnswerUpdate responds to EventUpdateOffered with the phone's own description.
func (p *Phone) AnswerUpdate(now clock.Time, id CallID, description []byte) error { return nil }

// RejectUpdate responds to EventUpdateOffered by keeping the previous descriptions.
func (p *Phone) RejectUpdate(now clock.Time, id CallID) error { return nil }
