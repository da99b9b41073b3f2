package mobile

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/mist/client"
)

// Screener decides about each incoming call that the Contacts let ring.
type Screener interface {
	// ScreenCall returns a verdict. It must return quickly, and must not throw or use the Phone or its calls.
	ScreenCall(caller *Peer) int32
}

// Previewer has the meaning of client.Options.PreviewCall.
type Previewer interface {
	// PreviewCall returns VerdictReject to decline the call, and otherwise VerdictDefer. It has the limits of Screener.ScreenCall.
	PreviewCall(caller *Peer) int32
}

// Logger receives the warnings that no method can return.
type Logger interface {
	// LogWarning must not use the Phone or its calls.
	LogWarning(message string)
}

type logWriter struct{ Logger }

func (w logWriter) Write(line []byte) (int, error) {
	w.LogWarning(strings.TrimSpace(string(line)))
	return len(line), nil
}

// PhoneOptions has the meaning of client.Options. Null or empty options are a good default.
type PhoneOptions struct {
	// MaxCalls bounds the calls in progress. Zero means one.
	MaxCalls int32
	// DeferRinging keeps an incoming call from its caller until Call.ConfirmRinging.
	DeferRinging bool
	// DirectMedia lets media bypass the TURN servers, which shows the phone's address to the other party.
	DirectMedia bool
	// DeferReportAcknowledgment leaves EventMissed to Phone.AcknowledgeCallReport, and Status.DroppedCallCount to
	// Phone.AcknowledgeDroppedCalls. Otherwise WaitEvent acknowledges what it returns.
	// Set it if the application stores reports, so that a kill loses none.
	DeferReportAcknowledgment bool
	// Region restricts the phone to one region's portals.
	Region string
	// UnlistedOnly keeps the phone from contacting any listed portal. Pass it to Profile.EnrollWithOptions too.
	UnlistedOnly bool
	Screener     Screener
	// Previewer, if set, sees each incoming call in place of a ring, so that it still rings at the next phone of the profile.
	Previewer Previewer
	Logger    Logger
}

// NewPhoneOptions returns empty options.
func NewPhoneOptions() *PhoneOptions { return new(PhoneOptions) }

// Phone is a running client. One thread must call WaitEvent in a loop.
type Phone struct {
	phone         *client.Phone
	defersReports bool
	events        chan *Event
	closed        chan struct{}
	closeOnce     sync.Once
	goroutines    sync.WaitGroup
	// dialMutex keeps Dial from starting a goroutine while Close waits for them.
	dialMutex sync.Mutex
	// finalEvents holds the events that were queued after Close. They follow those in events.
	finalEvents     []*Event
	finalEventMutex sync.Mutex
}

// StartPhone locks the profile and returns an offline phone, which sends nothing before Login or Resume.
func (p *Profile) StartPhone(options *PhoneOptions) (*Phone, error) {
	settings := *cmp.Or(options, new(PhoneOptions))
	if settings.MaxCalls < 0 || settings.MaxCalls > math.MaxUint16 {
		return nil, addCode(fmt.Errorf("MaxCalls is %d, expected 0 to %d", settings.MaxCalls, math.MaxUint16))
	}
	contacts, err := p.OpenContacts()
	if err != nil {
		return nil, err
	}
	converted := client.Options{
		MaxCalls: uint16(settings.MaxCalls), DeferRinging: settings.DeferRinging, DirectMedia: settings.DirectMedia, Region: settings.Region,
		DeferAcknowledgment: true, UnlistedOnly: settings.UnlistedOnly,
		ScreenCall: func(caller client.Peer) client.Verdict { return screenCall(contacts, settings.Screener, caller) },
	}
	if previewer := settings.Previewer; previewer != nil {
		converted.PreviewCall = func(caller client.Peer) client.Verdict {
			peer := convertPeer(caller)
			peer.PreviewedCallID = caller.PreviewedCallID.String()
			return convertVerdict(previewer.PreviewCall(peer))
		}
	}
	if settings.Logger != nil {
		converted.Logger = slog.New(slog.NewTextHandler(logWriter{settings.Logger}, nil))
	}
	started, err := client.Start(p.profile, converted)
	if err != nil {
		return nil, addCode(err)
	}
	phone := &Phone{phone: started, defersReports: settings.DeferReportAcknowledgment, events: make(chan *Event, eventQueueSize), closed: make(chan struct{})}
	_, statusChanged := started.GetStatus()
	phone.goroutines.Go(func() { phone.forwardEvents(statusChanged) })
	return phone, nil
}

func screenCall(contacts *Contacts, screener Screener, caller client.Peer) client.Verdict {
	if verdict := contacts.store.ScreenCall(caller); verdict != client.VerdictRing || screener == nil {
		return verdict
	}
	return convertVerdict(screener.ScreenCall(convertPeer(caller)))
}

func convertVerdict(verdict int32) client.Verdict {
	switch verdict {
	case VerdictRing:
		return client.VerdictRing
	case VerdictReject:
		return client.VerdictReject
	case VerdictIgnore:
		return client.VerdictIgnore
	default: // An unknown verdict neither reveals the phone nor erases the call's record.
		return client.VerdictDefer
	}
}

// Close hangs up all calls, and releases the sockets and the profile. It does not log out.
func (p *Phone) Close() (err error) {
	p.closeOnce.Do(func() {
		err = p.phone.Close()
		p.dialMutex.Lock()
		defer p.dialMutex.Unlock()
		close(p.closed)
		p.goroutines.Wait()
		close(p.events)
	})
	return addCode(err)
}

func convertTimeout(timeoutMillis int32) time.Duration {
	return time.Duration(timeoutMillis) * time.Millisecond
}

func runWithTimeout(timeoutMillis int32, operation func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(convertTimeout(timeoutMillis), math.MaxInt64))
	defer cancel()
	return addCode(operation(ctx))
}

// Login registers, and displaces any other device. Call it only when the user asks.
func (p *Phone) Login(timeoutMillis int32) error { return runWithTimeout(timeoutMillis, p.phone.Login) }

// Resume registers, or fails with ErrorSuperseded. Call it at start-up, and for each push message.
func (p *Phone) Resume(timeoutMillis int32) error {
	return runWithTimeout(timeoutMillis, p.phone.Resume)
}

// Logout ends all calls and removes the registration.
func (p *Phone) Logout(timeoutMillis int32) error {
	return runWithTimeout(timeoutMillis, p.phone.Logout)
}

// WaitOnline waits until the state is StateOnline.
func (p *Phone) WaitOnline(timeoutMillis int32) error {
	return runWithTimeout(timeoutMillis, p.phone.WaitOnline)
}

// ReportNetworkChange moves to a fresh socket and fresh portals. Calls continue.
func (p *Phone) ReportNetworkChange() { p.phone.ReportNetworkChange() }

// SetRegion moves to the portals of a region. The empty name means the nearest.
func (p *Phone) SetRegion(name string) error { return addCode(p.phone.SetRegion(name)) }

// ListWebSocketURLs returns those of the portals of Status.Region, separated by spaces.
func (p *Phone) ListWebSocketURLs() string { return strings.Join(p.phone.ListWebSocketURLs(), " ") }

// Status has the meaning of client.Status.
type Status struct {
	State string
	// ErrorCode is empty, or tells why the phone is not online.
	ErrorCode string
	// ErrorMessage is English text that may name a more exact cause.
	ErrorMessage      string
	Region, Transport string
	// Home is the region of a regional member's home, and Cut tells whom the phone cannot reach.
	Home, Cut     string
	IsLinkTooSlow bool
	IsTraceable   bool
	// UsesUnlistedPortals is set while the portals are from a portal link.
	UsesUnlistedPortals bool
	// IsSubscriptionGone asks the application for a new push subscription.
	IsSubscriptionGone bool
	// MembershipExpiry is in Unix seconds, and zero unless the membership ends soon.
	MembershipExpiry int64
	// DroppedCallCount is the number of missed calls that have no report. Each acknowledgment is subtracted from it.
	DroppedCallCount int32
	// These are the fields of client.OperatorStatus. They are empty until Phone.SetOperatorState.
	OperatorHotline, OperatorState, OperatorReason string
	IsOperatorConfirmed                            bool
}

// GetStatus returns the current status.
func (p *Phone) GetStatus() *Status {
	status, _ := p.phone.GetStatus()
	return convertStatus(status)
}

func convertStatus(status client.Status) *Status {
	converted := &Status{
		State: string(status.State), Region: status.Region, Transport: status.Transport, Home: status.Home, Cut: string(status.Cut),
		IsLinkTooSlow: status.IsLinkTooSlow, IsTraceable: status.IsTraceable, IsSubscriptionGone: status.IsSubscriptionGone,
		DroppedCallCount: int32(min(status.DroppedCallCount, math.MaxInt32)), UsesUnlistedPortals: status.UsesUnlistedPortals,
	}
	operator := &status.Operator
	converted.OperatorHotline, converted.OperatorState = convertAddress(operator.Hotline), string(operator.State)
	converted.OperatorReason, converted.IsOperatorConfirmed = string(operator.Reason), operator.IsConfirmed
	if !status.MembershipExpiry.IsZero() {
		converted.MembershipExpiry = status.MembershipExpiry.Unix()
	}
	if status.Err != nil {
		converted.ErrorCode, converted.ErrorMessage = GetErrorCode(addCode(status.Err).Error()), status.Err.Error()
	}
	return converted
}

// GetICEServers returns a JSON array of WebRTC's RTCIceServer: "urls" (one URL), "username" and "credential".
// Call it for each call, and set the ICE transport policy to "relay".
func (p *Phone) GetICEServers(timeoutMillis int32) (string, error) {
	var encoded []byte
	err := runWithTimeout(timeoutMillis, func(ctx context.Context) error {
		servers, err := p.phone.GetICEServers(ctx)
		if err == nil {
			encoded, err = json.Marshal(servers)
		}
		return err
	})
	return string(encoded), err
}

// ReportICEServerFailure reports that the server with url gave no relayed candidate.
func (p *Phone) ReportICEServerFailure(url string) { p.phone.ReportICEServerFailure(url) }

// GetVAPIDKey returns the network's key for a push subscription, in base64url. It needs one earlier login.
func (p *Phone) GetVAPIDKey() (string, error) {
	key, err := p.phone.GetVAPIDKey()
	return key, addCode(err)
}

// SetPushSubscription makes a call send a push message also if the application was killed while awake. Its
// arguments are those of Suspend. Call it after each login, and with each new subscription.
func (p *Phone) SetPushSubscription(endpoint, publicKey, authSecret string, timeoutMillis int32) error {
	return runWithTimeout(timeoutMillis, func(ctx context.Context) error {
		return p.phone.SetPushSubscription(ctx, client.PushSubscription{Endpoint: endpoint, PublicKey: publicKey, AuthSecret: authSecret})
	})
}

// Suspend stops all traffic, and makes each incoming call send a push message to a Web Push subscription,
// whose "p256dh" and "auth" are publicKey and authSecret. The process may then exit. Resume wakes the phone.
func (p *Phone) Suspend(endpoint, publicKey, authSecret string, timeoutMillis int32) error {
	return runWithTimeout(timeoutMillis, func(ctx context.Context) error {
		return p.phone.Suspend(ctx, client.PushSubscription{Endpoint: endpoint, PublicKey: publicKey, AuthSecret: authSecret})
	})
}
