package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/config/safetext"
)

// protocolVersion is the version of the JSON Lines format. New events and fields do not change it.
const protocolVersion = 1

type eventName string

const (
	eventStarted    eventName = "started"
	eventStatus     eventName = "status"
	eventExpiring   eventName = "membership_expiring"
	eventRenewed    eventName = "membership_renewed"
	eventOK         eventName = "ok"
	eventError      eventName = "error"
	eventCalling    eventName = "calling"
	eventRinging    eventName = "ringing"
	eventIncoming   eventName = "incoming"
	eventMissed     eventName = "missed"
	eventDropped    eventName = "missed_dropped"
	eventConnected  eventName = "connected"
	eventUpdated    eventName = "updated"
	eventSilent     eventName = "peer_silent"
	eventResponsive eventName = "peer_responsive"
	eventEnded      eventName = "ended"
	eventQueue      eventName = "queue"
	eventOperator   eventName = "operator"
	eventAddress    eventName = "address"
	eventContacts   eventName = "contacts"
	eventScreening  eventName = "screening"
	eventVAPIDKey   eventName = "vapid_key"
	eventICEServers eventName = "ice_servers"
	eventHelp       eventName = "help"
)

// event is one item of output. It is also the format of a line of JSON output.
type event struct {
	Event   eventName `json:"event"`
	Version int       `json:"version,omitempty"`

	Command string          `json:"command,omitempty"`
	ID      json.RawMessage `json:"id,omitempty"`

	// State is a client.State, or the state of a report, a queue or an operator.
	State              string     `json:"state,omitempty"`
	Region             string     `json:"region,omitempty"`
	Transport          string     `json:"transport,omitempty"`
	Home               string     `json:"home,omitempty"`
	Cut                client.Cut `json:"cut,omitempty"`
	IsSubscriptionGone bool       `json:"subscription_gone,omitempty"`
	IsLinkTooSlow      bool       `json:"link_too_slow,omitempty"`
	IsTraceable        bool       `json:"traceable,omitempty"`
	IsUnlisted         bool       `json:"unlisted,omitempty"`
	Expiry             time.Time  `json:"expiry,omitzero"`

	Call        int            `json:"call,omitempty"`
	CallID      client.CallID  `json:"call_id,omitzero"`
	Time        time.Time      `json:"time,omitzero"`
	Count       int            `json:"count,omitempty"`
	Direction   string         `json:"direction,omitempty"`
	Address     client.Address `json:"address,omitzero"`
	Contact     string         `json:"contact,omitempty"`
	DisplayName string         `json:"display_name,omitempty"`
	IsWithheld  bool           `json:"withheld,omitempty"`
	Outcome     client.Outcome `json:"outcome,omitempty"`
	Reason      string         `json:"reason,omitempty"`
	IsCutOff    bool           `json:"cut_off,omitempty"`
	Hotline     client.Address `json:"hotline,omitzero"`
	IsCallback  bool           `json:"callback,omitempty"`
	Position    int            `json:"position,omitempty"`
	IsConfirmed bool           `json:"confirmed,omitempty"`
	Message     string         `json:"message,omitempty"`
	// A description that is not UTF-8 is in BinaryDescription.
	Description       string `json:"description,omitempty"`
	BinaryDescription []byte `json:"description_base64,omitempty"`

	IgnoresWithheld bool `json:"ignores_withheld,omitempty"`
	IsContactsOnly  bool `json:"contacts_only,omitempty"`

	Key        string             `json:"key,omitempty"`
	QRCode     string             `json:"qr,omitempty"`
	Book       *contacts.Book     `json:"book,omitempty"`
	Commands   []Command          `json:"commands,omitempty"`
	ICEServers []client.ICEServer `json:"ice_servers,omitempty"`
}

func (e *event) setDescription(description []byte) {
	if utf8.Valid(description) {
		e.Description = string(description)
	} else {
		e.BinaryDescription = description
	}
}

func newStatusEvent(status client.Status) *event {
	report := &event{Event: eventStatus, State: string(status.State), Region: status.Region, Transport: status.Transport, IsLinkTooSlow: status.IsLinkTooSlow, IsTraceable: status.IsTraceable}
	report.IsSubscriptionGone, report.Home, report.Cut, report.IsUnlisted = status.IsSubscriptionGone, status.Home, status.Cut, status.UsesUnlistedPortals
	if status.Err == nil {
		return report
	}
	report.Message = status.Err.Error()
	switch {
	case errors.Is(status.Err, client.ErrSuperseded):
		report.Reason = "superseded"
	case errors.Is(status.Err, client.ErrDenied):
		report.Reason = "denied"
	case errors.Is(status.Err, client.ErrUpgradeRequired):
		report.Reason = "upgrade_required"
	case errors.Is(status.Err, client.ErrUnreachable):
		report.Reason = "unreachable"
	case errors.Is(status.Err, client.ErrUnknownRegion):
		report.Reason = "unknown_region"
	case errors.Is(status.Err, client.ErrUnknownHome):
		report.Reason = "unknown_home"
	}
	return report
}

func (s *session) emitReply(request *request, err error) {
	reply := &event{Event: eventOK, Command: request.Command, ID: request.ID}
	if err != nil {
		reply.Event, reply.Message = eventError, err.Error()
	} else if !request.resolvedPeer.IsZero() {
		reply.Address, reply.Contact = request.resolvedPeer, s.Contacts.GetBook().FindName(request.resolvedPeer)
	}
	s.emit(reply)
}

// emit leaves write errors to InterruptibleOutput.
func (s *session) emit(report *event) { s.emitReliably(report) }

// emitReliably reports whether the output has taken the event.
func (s *session) emitReliably(report *event) bool {
	line := s.encodeEvent(report)
	if line == "" {
		return true
	}
	_, err := fmt.Fprintln(s.Output, line)
	return err == nil
}

func (s *session) encodeEvent(report *event) string {
	if !s.IsJSON {
		return formatEvent(report)
	}
	if report.Event == eventStarted {
		report.Version = protocolVersion
	}
	encoded, _ := json.Marshal(report) // Every field has a JSON encoding.
	// JSON leaves C1 and bidirectional controls as they are, and a script's output may reach a terminal.
	return safetext.Escape(string(encoded))
}
