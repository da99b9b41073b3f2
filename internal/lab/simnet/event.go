package simnet

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
)

// Event is an event of a phone's core.
type Event struct {
	phone.Event
	Phone *Phone
	Time  time.Duration
	// Cause is the packet that the phone was handling, or nil.
	Cause *Message
	// Call is nil unless the event belongs to a call.
	Call *Call
}

func (e *Event) String() string {
	parts := []string{e.Kind.String()}
	if e.Call != nil {
		parts = append(parts, e.Call.String(), e.Outcome.String(), e.Reason.String())
	}
	if e.IsUnconfirmed {
		parts = append(parts, "unconfirmed")
	}
	if e.Version != 0 {
		parts = append(parts, fmt.Sprint("version ", e.Version))
	}
	return joinWords(parts...)
}

// record adds an event of the phone's incarnation to the history.
func (p *Phone) record(event history.Event) {
	event.Time, event.Identity, event.Incarnation = p.network.now, p.Identity.index, p.incarnation
	p.network.history = append(p.network.history, event)
}

// recordNote adds a phase or a fault to the history.
func (n *Network) recordNote(kind history.Kind, name string, routers ...string) {
	n.Logf(nil, "%s %s", kind, name)
	n.history = append(n.history, history.Event{Time: n.now, Kind: kind, Note: n.symbols.AddNote(history.Note{Name: name, Routers: routers})})
}

// drainEvents records all pending events before it lets the application react to any.
func (p *Phone) drainEvents() {
	n, first := p.network, len(p.Events)
	for polled, isPending := p.host.PollEvent(); isPending; polled, isPending = p.host.PollEvent() {
		event := &Event{Event: polled, Phone: p, Time: n.now, Cause: n.cause, Call: n.callsByID[polled.Call]}
		n.Logf(p, "EVENT %s", event)
		p.Events = append(p.Events, event)
		for _, observer := range n.observers {
			observer.ObserveEvent(event)
		}
		switch {
		case event.Call != nil:
			p.recordCallEvent(event)
		case event.Kind == phone.EventDroppedReports:
			p.Identity.DroppedReportCount += int(event.Count)
			p.record(history.Event{Kind: history.KindReportsDropped, Count: event.Count})
			p.addUnacknowledged(event)
		case event.Kind >= phone.EventCallReport:
			n.AddViolation(RuleCorruptCall, "%s reports %s of a call that nobody started", p, event.Kind)
		case event.Kind == phone.EventDirectoryFetched || event.Kind == phone.EventDirectoryKey:
			p.updateDirectory(&event.Event)
		case event.Kind == phone.EventSuspended:
			p.saveRecord(event)
			p.exitSuspended()
		case event.Kind == phone.EventRecord:
			p.saveRecord(event)
		case event.Kind == phone.EventRegistered:
			p.Version, p.SavedVersion, p.isAwaitingAck = event.Version, event.Version, false
			p.record(history.Event{Kind: history.KindRegisterAck, Version: event.Version})
		}
	}
	for _, event := range p.Events[first:] {
		if p.HandleEvent != nil {
			p.HandleEvent(event)
		}
	}
}

func (p *Phone) recordCallEvent(event *Event) {
	c := event.Call
	entry := history.Event{
		Call: c.Number, Version: event.Version, Side: history.Side(event.Side),
		Outcome: history.Outcome(event.Outcome), Reason: p.network.symbols.InternReason(event.Reason.String()),
	}
	c.negotiations[event.Side].applyEvent(&event.Event)
	switch event.Kind {
	case phone.EventRing:
		entry.Kind, c.Rings = history.KindRing, append(c.Rings, p)
		defer p.addUnacknowledged(event)
		c.checkCaller(event)
		c.checkDescription(event)
	case phone.EventCallReport:
		c.checkCaller(event)
		c.Reports, c.Misses = append(c.Reports, event), append(c.Misses, p)
		entry = history.Event{Kind: history.KindMissed, Call: c.Number}
		if event.IsUnconfirmed {
			entry.State = history.ReportUnconfirmed
		}
		defer p.addUnacknowledged(event)
	case phone.EventRingback:
		entry.Kind, c.hasRingback = history.KindRingback, true
	case phone.EventOutcome:
		entry.Kind, c.Outcome, c.Reason, c.OutcomeTime = history.KindOutcome, event.Outcome, event.Reason, event.Time
		if event.Outcome == phone.OutcomeConnected {
			c.checkDescription(event)
		}
	case phone.EventCalleeConnected:
		entry.Kind, c.isCalleeConnected = history.KindCalleeConnected, true
	case phone.EventCallEnd:
		entry.Kind, c.hasEnded[event.Side], c.EndReasons[event.Side] = history.KindCallEnd, true, event.Reason
		if c.isCalleeConnected && !event.IsUpdateUnconfirmed {
			entry.Descriptions = c.GetDescriptionDigest(event.Side)
		}
	case phone.EventUpdateOffered, phone.EventUpdateAnswered:
		c.checkDescription(event)
		return
	default:
		return
	}
	p.record(entry)
}

// checkDescription checks that the event holds a description of the peer. Only the first of them may
// set up the call, and only the others may update it.
func (c *Call) checkDescription(event *Event) {
	sent := c.descriptions[1-event.Side]
	index := slices.IndexFunc(sent, func(description []byte) bool { return bytes.Equal(description, event.Data) })
	if isSetup := event.Kind == phone.EventRing || event.Kind == phone.EventOutcome; index < 0 || isSetup != (index == 0) {
		c.Caller.network.AddViolation(RuleCorruptCall, "%s holds %d bytes that the peer did not send for it", event, len(event.Data))
	}
}

func (c *Call) checkCaller(event *Event) {
	expected := phone.Caller{ID: c.Caller.Identity.ID, Home: c.Caller.Identity.Home, DisplayName: c.Caller.Identity.Name}
	if c.options.WithholdCallerID {
		expected = phone.Caller{Withheld: true}
	}
	if event.Caller != expected {
		c.Caller.network.AddViolation(RuleCorruptCall, "%s shows the caller %+v, expected %+v", event, event.Caller, expected)
	}
}
