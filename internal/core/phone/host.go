package phone

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// HostConfig connects a Host to its driver. The callbacks must not call into the Host, and may only
// read from its phones.
type HostConfig struct {
	// Directory must be verified, and is never modified. A bootstrap directory with only Regions is
	// enough if FetchDirectory is set: phones register after the first complete SetDirectory.
	Directory *topology.Directory
	Random    *crypt.Random
	// SendPacket transmits packet, which is valid only during the call. class is that of the frame in it, or
	// wire.ClassControl.
	SendPacket func(phone *Phone, portal *topology.PortalEntry, class wire.Class, packet []byte)
	// SendMappingProbe, if set, transmits packet from a second UDP socket, whose packets the driver also passes
	// to HandlePacket. It returns false if the portal is not reached by UDP.
	SendMappingProbe func(phone *Phone, portal *topology.PortalEntry, packet []byte) bool
	// UsesWebSocket, if set, reports that a packet of phone to another portal must wait for a new connection.
	UsesWebSocket func(phone *Phone) bool
	// IsPortalProbed, if set, reports that portal has answered the driver's search, or has a connection which only a probe has used. The phone
	// prefers such a portal, so the driver must have drawn it at random.
	IsPortalProbed func(portal topology.RouterID) bool
	// TrackAttachment, if set, reports that packets with id now belong to phone, or no longer do. It
	// precedes the first packet sent with id.
	TrackAttachment func(phone *Phone, id access.AttachmentID, isOpen bool)
	// ScreenCaller, if set, screens each authenticated invite before it draws any response, again before it rings or is
	// reported, and the peer of an ended call before a late message does.
	ScreenCaller func(phone *Phone, caller Caller) Screening
	// AdmitCall, if set, decides once on each invite that would ring, and the caller gets OutcomeBusy unless it returns true. description
	// may be incomplete. hasSpareQuota is false while the phone's frames approach its quota. A host with it must have only one phone.
	AdmitCall func(caller Caller, description []byte, hasSpareQuota bool) bool
	// GetReferrer, if set, returns the member whose referrals the phone accepts. ScreenCaller must refuse a referral's second use.
	GetReferrer func() (referrer identity.Address, exists bool)
	// NeedsDirectory, if set, reports whether the description of an invite that was complete at firstTime must wait for a
	// newer directory. It may call RequestDirectoryVersion. The phone asks again at the caller's next transmission.
	NeedsDirectory func(now, firstTime clock.Time, description []byte) bool
	// PreviewCall, if set, is called at each delivery of an invite that would ring, and the phone never claims one. Another
	// process can then ring for it, unless the result is ScreeningRefuse.
	PreviewCall func(id CallID, caller Caller) Screening
	// ReloadCertificate, if set, may replace the certificate each time before a lighthouse or a callee checks it.
	ReloadCertificate func(certificate *identity.Certificate)
	// ReadWallClock, if set, lets a phone doubt a denial for expiry, and report a call whose signer has been retired.
	ReadWallClock func() time.Time
	// DeferRinging makes a phone send nothing after EventRing until ConfirmRinging, Answer, Reject or
	// RejectBusy.
	DeferRinging bool
	// ObserveLayer, if set, receives each layer of the frames that a phone receives, and of those that it
	// sends in calls, for the audit to search routers for. data is valid only during the call.
	ObserveLayer func(data []byte)
	// DriverSelectsRegion leaves the reaction to EventUnreachable to the driver. Otherwise a phone moves to
	// another region after timing.IsolationTimeout.
	DriverSelectsRegion bool
	// IsSearchRefused, if set, reports whether the portals have answered that driver's latest search only with refusals.
	IsSearchRefused func() bool
	// FetchDirectory makes a phone download the directory when a portal announces a newer one.
	FetchDirectory bool
	// NeedsDirectoryKey, if set, reports that the phone must not register before EventDirectoryKey has shown it the portals of its region.
	NeedsDirectoryKey func() bool
	// Enrollment is nil for phones that register.
	Enrollment *Enrollment
}

// Screening is the application's decision on a caller.
type Screening uint8

const (
	// ScreeningRing lets the call ring, unless the phone is busy.
	ScreeningRing Screening = iota
	// ScreeningRefuse gives the caller OutcomeRejected, with ReasonWithheldRefused if it withheld its
	// ID and ReasonDeclined otherwise.
	ScreeningRefuse
	// ScreeningIgnore sends nothing, so that the phone appears to be switched off.
	ScreeningIgnore
	// ScreeningBusy gives the caller OutcomeBusy.
	ScreeningBusy
	// ScreeningDefer sends nothing and decides nothing. The phone asks again.
	ScreeningDefer
)

// buffer holds any one layer of a packet, and the nonce that access.Session keeps behind it.
type buffer [access.MaxPacketSize + 2*crypt.LayerOverhead]byte

// Host is the state that the phones of one goroutine share. It is not safe for concurrent use.
type Host struct {
	config HostConfig

	events     []Event
	eventIndex int
	pool       access.Pool

	// Adjacent layers alternate between two buffers. The inbound pair is separate, because a handler
	// sends while it still reads the message that it handles.
	inbound, outbound [2]buffer
	// quotaUsage is empty without HostConfig.AdmitCall.
	quotaUsage quotaUsage
}

// NewHost returns a Host without phones.
func NewHost(config HostConfig) *Host {
	// Each attachment bounds its own queue.
	return &Host{config: config, pool: access.Pool{Limit: math.MaxInt}}
}

// SetDirectory replaces the directory. Each phone reacts at its next Advance, which a driver may call
// at once.
func (h *Host) SetDirectory(directory *topology.Directory) { h.config.Directory = directory }

// observeLayer passes data to HostConfig.ObserveLayer, and returns it.
func (h *Host) observeLayer(data []byte) []byte {
	if h.config.ObserveLayer != nil {
		h.config.ObserveLayer(data)
	}
	return data
}

// PollEvent removes and returns the oldest pending event of any phone.
func (h *Host) PollEvent() (Event, bool) {
	if h.eventIndex == len(h.events) {
		h.events, h.eventIndex = h.events[:0], 0
		return Event{}, false
	}
	event := h.events[h.eventIndex]
	h.events[h.eventIndex] = Event{}
	h.eventIndex++
	return event, true
}
