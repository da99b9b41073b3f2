package mobile

import (
	"context"
	"sync"

	"github.com/vanterra/mist/client"
)

// eventQueueSize bounds the unread events. Further ones wait in the bounded queues of package client.
const eventQueueSize = 16

// The values of Event.Kind. Ignore an unknown one.
const (
	// EventStatus has the new Status.
	EventStatus = "status"
	// EventIncoming is the first event of an incoming call.
	EventIncoming = "incoming"
	// EventMissed has the Peer and the Report of an attempt that did not ring.
	EventMissed = "missed"
	// EventRinging reports that the callee of an outgoing call rings.
	EventRinging   = "ringing"
	EventConnected = "connected"
	// EventQueue reports a change of Call.GetQueueState or Call.GetQueuePosition.
	EventQueue = "queue"
	// EventMessage has the peer's next Message.
	EventMessage = "message"
	// EventOffer has the peer's Offer. The next one waits for Call.AnswerUpdate or Call.RejectUpdate.
	EventOffer = "offer"
	// EventReverted reports that the last AnswerUpdate came too late, so the earlier descriptions apply.
	EventReverted = "reverted"
	// EventPeerSilent reports that the peer has stopped responding. Hang up if its media has stopped too.
	EventPeerSilent     = "peer_silent"
	EventPeerResponsive = "peer_responsive"
	// EventEnded is the last event of every call.
	EventEnded = "ended"
)

// Event is a change of a Phone or of one of its calls.
type Event struct {
	Kind string
	// Call is set for all kinds but EventStatus and EventMissed, and Peer for all but EventStatus.
	Call    *Call
	Peer    *Peer
	Report  *CallReport
	Status  *Status
	Offer   string
	Message []byte
}

// WaitEvent returns the next event. After Close, which ends every call, it returns the unread events and then fails
// with ErrorClosed. So it does after the phone has closed itself because its profile was wiped.
func (p *Phone) WaitEvent(timeoutMillis int32) (event *Event, err error) {
	err = runWithTimeout(timeoutMillis, func(ctx context.Context) error {
		select {
		case event = <-p.events:
			if event == nil {
				event = p.takeFinalEvent()
			}
			if event == nil {
				return client.ErrClosed
			}
			if event.Kind == EventStatus { // The count in a queued event may include calls that have been acknowledged since.
				event.Status.DroppedCallCount = p.GetStatus().DroppedCallCount
			}
			p.acknowledgeEvent(event)
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	return event, err
}

// takeFinalEvent returns nil if finalEvents is empty.
func (p *Phone) takeFinalEvent() (event *Event) {
	p.finalEventMutex.Lock()
	defer p.finalEventMutex.Unlock()
	if len(p.finalEvents) > 0 {
		event, p.finalEvents = p.finalEvents[0], p.finalEvents[1:]
	}
	return event
}

// queueEvent waits for room in the queue until the phone is closed.
func (p *Phone) queueEvent(event *Event) {
	if event.Call != nil {
		event.Peer = event.Call.GetPeer()
	}
	select {
	case <-p.closed: // The event must not overtake those in finalEvents.
	default:
		select {
		case p.events <- event:
			return
		case <-p.closed:
		}
	}
	p.finalEventMutex.Lock()
	defer p.finalEventMutex.Unlock()
	p.finalEvents = append(p.finalEvents, event)
}

func (p *Phone) forwardEvents(statusChanged <-chan struct{}) {
	reports, incomingCalls := p.phone.CallReports(), p.phone.Incoming()
	for reports != nil || incomingCalls != nil {
		select {
		case <-statusChanged:
			var status client.Status
			status, statusChanged = p.phone.GetStatus()
			p.queueEvent(&Event{Kind: EventStatus, Status: convertStatus(status)})
		case report, isOpen := <-reports:
			if !isOpen {
				reports = nil
				continue
			}
			p.queueEvent(&Event{Kind: EventMissed, Peer: convertPeer(report.Caller), Report: convertReport(report)})
		case incoming, isOpen := <-incomingCalls:
			if !isOpen {
				incomingCalls = nil
				continue
			}
			call := p.newCall(incoming)
			p.queueEvent(&Event{Kind: EventIncoming, Call: call})
			p.goroutines.Go(func() { p.forwardCallEvents(call) })
		}
	}
	select {
	case <-statusChanged:
		p.queueEvent(&Event{Kind: EventStatus, Status: p.GetStatus()})
	default:
	}
	// The client may have closed itself. Close waits for this goroutine, and cannot fail for a closed client.
	go func() { _ = p.Close() }()
}

func (p *Phone) forwardOutgoingEvents(c *Call) {
	select {
	case <-c.call.Ringing():
	case <-c.call.Decided():
	}
	select {
	case <-c.call.Ringing():
		p.queueEvent(&Event{Kind: EventRinging, Call: c})
	default:
	}
	p.forwardCallEvents(c)
}

// forwardCallEvents queues the events after the ring.
func (p *Phone) forwardCallEvents(c *Call) {
	reportConnected := sync.OnceFunc(func() { p.queueEvent(&Event{Kind: EventConnected, Call: c}) })
	var receiver sync.WaitGroup
	receiver.Go(func() { p.forwardMessages(c, reportConnected) })
	p.forwardQueueEvents(c)
	if c.GetOutcome() == OutcomeConnected {
		reportConnected()
		p.forwardConnectedEvents(c)
	}
	<-c.call.Done()
	receiver.Wait()
	p.queueEvent(&Event{Kind: EventEnded, Call: c})
}

// forwardMessages keeps a trickled candidate from overtaking the answer that arrived before it.
func (p *Phone) forwardMessages(c *Call, reportConnected func()) {
	for {
		message, err := c.call.ReceiveMessage(context.Background())
		if err != nil {
			return
		}
		if c.GetOutcome() == OutcomeConnected {
			reportConnected()
		}
		p.queueEvent(&Event{Kind: EventMessage, Call: c, Message: message})
	}
}

// forwardConnectedEvents reads no offer while the application has one, because package client applies a
// response to the offer that was read last.
func (p *Phone) forwardConnectedEvents(c *Call) {
	offers, wasSilent := c.call.Offers(), false
	for {
		isSilent, silenceChanged := c.call.GetPeerSilence()
		if isSilent && !wasSilent {
			p.queueEvent(&Event{Kind: EventPeerSilent, Call: c})
		} else if wasSilent && !isSilent {
			p.queueEvent(&Event{Kind: EventPeerResponsive, Call: c})
		}
		wasSilent = isSilent
		select {
		case <-silenceChanged:
		case offer := <-offers:
			offers = nil
			c.hasOffer.Store(true)
			p.queueEvent(&Event{Kind: EventOffer, Call: c, Offer: convertDescription(offer)})
		case <-c.offerResolved:
			offers = c.call.Offers()
		case <-c.call.Reverted():
			p.queueEvent(&Event{Kind: EventReverted, Call: c})
		case <-c.call.Done():
			return
		}
	}
}
