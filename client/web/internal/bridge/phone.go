package bridge

import (
	"encoding/json"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/vanterra/mist/client/mobile"
)

const millisPerSecond = 1000

// phone is a running phone and its calls.
type phone struct {
	*mobile.Phone
	bridge *Bridge
	// calls maps the number of each call that has not ended to its *mobile.Call.
	calls sync.Map
	// declinedPreviews holds the call IDs and addresses whose next previewed attempt is declined.
	declinedPreviews sync.Map
	// eventsEnded is closed after the last event.
	eventsEnded chan struct{}
	isClosed    atomic.Bool
}

// phoneMethods replace the profileMethods of the same name while the phone runs, so that a change reaches it.
var phoneMethods = map[string]func(*phone, *parameters) (any, error){
	"login":                   func(m *phone, p *parameters) (any, error) { return nil, m.Login(p.TimeoutMillis) },
	"resume":                  func(m *phone, p *parameters) (any, error) { return nil, m.Resume(p.TimeoutMillis) },
	"logout":                  func(m *phone, p *parameters) (any, error) { return nil, m.Logout(p.TimeoutMillis) },
	"reportNetworkChange":     func(m *phone, _ *parameters) (any, error) { m.ReportNetworkChange(); return nil, nil },
	"setRegion":               func(m *phone, p *parameters) (any, error) { return nil, m.SetRegion(p.Name) },
	"reportICEServerFailure":  func(m *phone, p *parameters) (any, error) { m.ReportICEServerFailure(p.Text); return nil, nil },
	"listPortalURLs":          func(m *phone, _ *parameters) (any, error) { return strings.Fields(m.ListWebSocketURLs()), nil },
	"getVAPIDKey":             func(m *phone, _ *parameters) (any, error) { return m.GetVAPIDKey() },
	"acknowledgeCallReport":   func(m *phone, p *parameters) (any, error) { return nil, m.AcknowledgeCallReport(p.Text) },
	"acknowledgeDroppedCalls": (*phone).acknowledgeDroppedCalls,
	"declinePreview":          func(m *phone, p *parameters) (any, error) { m.declinedPreviews.Store(p.Text, true); return nil, nil },
	"installBootstrap":        func(m *phone, p *parameters) (any, error) { return nil, m.InstallBootstrap(p.Text) },
	"addPortalLink":           func(m *phone, p *parameters) (any, error) { return nil, m.AddPortalLink(p.Text) },
	"removePortalLinks":       func(m *phone, _ *parameters) (any, error) { return nil, m.RemovePortalLinks() },
	"requestCallback":         func(m *phone, p *parameters) (any, error) { return nil, m.RequestCallback(p.Address, p.TimeoutMillis) },
	"acceptCallback":          (*phone).acceptCallback,
	"dial":                    (*phone).dial,
	"closePhone":              (*phone).close,
	"getICEServers": func(m *phone, p *parameters) (any, error) {
		servers, err := m.GetICEServers(p.TimeoutMillis)
		return json.RawMessage(servers), err
	},
	"setOperatorState": func(m *phone, p *parameters) (any, error) {
		return nil, m.SetOperatorState(p.Address, p.Text, p.TimeoutMillis)
	},
	"setPushSubscription": func(m *phone, p *parameters) (any, error) {
		return nil, m.SetPushSubscription(p.Endpoint, p.PublicKey, p.AuthSecret, p.TimeoutMillis)
	},
	"suspend": func(m *phone, p *parameters) (any, error) {
		return nil, m.Suspend(p.Endpoint, p.PublicKey, p.AuthSecret, p.TimeoutMillis)
	},
}

var callMethods = map[string]func(*mobile.Call, *parameters) (any, error){
	"answer":       func(c *mobile.Call, p *parameters) (any, error) { return nil, c.Answer(p.Text, p.TimeoutMillis) },
	"reject":       func(c *mobile.Call, _ *parameters) (any, error) { return nil, c.Reject() },
	"rejectBusy":   func(c *mobile.Call, _ *parameters) (any, error) { return nil, c.RejectBusy() },
	"rejectMedia":  func(c *mobile.Call, _ *parameters) (any, error) { return nil, c.RejectMedia() },
	"reportGone":   func(c *mobile.Call, _ *parameters) (any, error) { return nil, c.ReportGone() },
	"ignore":       func(c *mobile.Call, _ *parameters) (any, error) { return nil, c.Ignore() },
	"hangUp":       func(c *mobile.Call, _ *parameters) (any, error) { c.HangUp(); return nil, nil },
	"update":       func(c *mobile.Call, p *parameters) (any, error) { return c.Update(p.Text) },
	"answerUpdate": func(c *mobile.Call, p *parameters) (any, error) { return nil, c.AnswerUpdate(p.Text) },
	"replaceOffer": func(c *mobile.Call, p *parameters) (any, error) { return nil, c.ReplaceOffer(p.Text) },
	"rejectUpdate": func(c *mobile.Call, _ *parameters) (any, error) { return nil, c.RejectUpdate() },
	"sendMessage":  func(c *mobile.Call, p *parameters) (any, error) { return nil, c.SendMessage(p.Message) },
}

// startPhone starts a phone in the region p.Name. If p.IsEnabled is set, it previews calls and never rings.
func (b *Bridge) startPhone(profile *mobile.Profile, p *parameters) (err error) {
	started := &phone{bridge: b, eventsEnded: make(chan struct{})}
	options := &mobile.PhoneOptions{Region: p.Name, UnlistedOnly: p.UnlistedOnly, DeferReportAcknowledgment: true, Logger: started}
	if p.IsEnabled {
		options.Previewer = started
	}
	started.Phone, err = profile.StartPhone(options)
	if err == nil {
		b.phone.Store(started)
		go started.forwardEvents()
	}
	return err
}

// PreviewCall leaves an attempt for another process to ring, unless the user has declined it.
func (m *phone) PreviewCall(caller *mobile.Peer) int32 {
	_, isCallDeclined := m.declinedPreviews.LoadAndDelete(caller.PreviewedCallID)
	_, isCallerDeclined := m.declinedPreviews.LoadAndDelete(caller.Address)
	isDeclined := isCallDeclined || isCallerDeclined
	m.bridge.sendMessage(object{"event": object{"kind": "preview", "peer": encodePeer(caller), "isDeclined": isDeclined, "callID": caller.PreviewedCallID}})
	if isDeclined {
		return mobile.VerdictReject
	}
	return mobile.VerdictDefer
}

// LogWarning implements mobile.Logger.
func (m *phone) LogWarning(message string) {
	m.bridge.sendMessage(object{"event": object{"kind": "warning", "text": message}})
}

// acknowledgeDroppedCalls results in the remaining count, because the response may precede the status event.
func (m *phone) acknowledgeDroppedCalls(p *parameters) (any, error) {
	err := m.AcknowledgeDroppedCalls(p.Count)
	return m.GetStatus().DroppedCallCount, err
}

func (m *phone) dial(p *parameters) (any, error) {
	return m.addCall(m.Dial(p.Address, p.Text, p.IsEnabled, p.TimeoutMillis))
}

func (m *phone) acceptCallback(p *parameters) (any, error) {
	callback, exists := m.calls.Load(p.Number)
	if !exists {
		return nil, errNoCall
	}
	return m.addCall(callback.(*mobile.Call).AcceptCallback(p.Text))
}

func (m *phone) addCall(call *mobile.Call, err error) (any, error) {
	if err != nil {
		return nil, err
	}
	m.calls.Store(call.GetNumber(), call)
	return encodeCall(call), nil
}

func (m *phone) close(*parameters) (any, error) {
	err := m.Close()
	<-m.eventsEnded
	m.isClosed.Store(true)
	return nil, err
}

func (m *phone) forwardEvents() {
	defer close(m.eventsEnded)
	for event, err := m.WaitEvent(0); err == nil; event, err = m.WaitEvent(0) {
		m.bridge.eventMutex.Lock()
		switch event.Kind {
		case mobile.EventIncoming:
			m.calls.Store(event.Call.GetNumber(), event.Call)
		case mobile.EventEnded:
			m.calls.Delete(event.Call.GetNumber())
		}
		m.bridge.sendMessage(object{"event": encodeEvent(event)})
		m.bridge.eventMutex.Unlock()
	}
}

func encodeEvent(event *mobile.Event) object {
	encoded := object{"kind": event.Kind, "offer": event.Offer, "message": event.Message}
	if event.Call != nil {
		encoded["call"] = encodeCall(event.Call)
	}
	if report := event.Report; report != nil {
		encoded["report"] = object{"id": report.ID, "caller": encodePeer(event.Peer), "time": report.Time * millisPerSecond, "state": report.State}
	}
	if status := event.Status; status != nil {
		encoded["status"] = object{
			"state": status.State, "errorCode": status.ErrorCode, "region": status.Region, "home": status.Home, "cut": status.Cut, "isLinkTooSlow": status.IsLinkTooSlow,
			"usesUnlistedPortals": status.UsesUnlistedPortals, "isTraceable": status.IsTraceable, "isSubscriptionGone": status.IsSubscriptionGone,
			"membershipExpiry": status.MembershipExpiry * millisPerSecond, "droppedCallCount": status.DroppedCallCount,
			"operator": object{"hotline": status.OperatorHotline, "state": status.OperatorState, "reason": status.OperatorReason, "isConfirmed": status.IsOperatorConfirmed},
		}
	}
	return encoded
}

func encodeCall(call *mobile.Call) object {
	return object{
		"number": call.GetNumber(), "id": call.GetID(), "peer": encodePeer(call.GetPeer()),
		"peerDescription": call.GetPeerDescription(), "outcome": call.GetOutcome(), "endReason": call.GetEndReason(), "isCutOff": call.IsCutOff(),
		"isCallback": call.IsCallback(), "queue": object{"state": call.GetQueueState(), "position": call.GetQueuePosition()},
	}
}

func encodePeer(peer *mobile.Peer) object {
	return object{"address": peer.Address, "displayName": peer.DisplayName, "isWithheld": peer.IsWithheld, "hotline": peer.Hotline}
}
