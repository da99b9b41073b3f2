package calls

import (
	"github.com/vanterra/mist/internal/core/lighthouse/downlink"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Receipt addresses the reply to a forward.
type Receipt struct {
	// Group has sealed To.
	Group topology.GroupID
	To    handle.Reply
	Tag   uint32
	Flags wire.Flags
}

// HandleFinalMessage stores body, once for each call, as an end record of id. That does not depend on the recipient's tenure or
// presence, so neither does the time of the receipt. An end record causes no push.
func (l *Leader) HandleFinalMessage(now clock.Time, id *identity.ID, body []byte, receipt Receipt) {
	callID := signaling.GetEndRecordID(signaling.GetCallPrefix(body))
	if _, isStored := l.Replica.LookupRecord(id, callID); !isStored {
		change := inbox.Change{Operation: inbox.Append, Record: inbox.Record{Kind: inbox.KindEnd, CallID: callID, Body: body}}
		if !l.Replica.HasInboxCapacity() || !l.Replica.ProposeInboxChange(now, id, &change) {
			l.Metrics.CountDrop("inbox_backlog")
			return
		}
	}
	l.answerOrWait(now, &Request{Identity: *id, Submission: signaling.Submission{Kind: signaling.KindInCall, CallID: callID}, receipt: receipt})
}

func (l *Leader) answerFinalMessage(now clock.Time, request *Request) bool {
	_, isStored := l.Replica.LookupRecord(&request.Identity, request.CallID)
	if isStored {
		l.SendReceipt(now, request.receipt, wire.ReasonForwarded)
	}
	return isStored
}

// RepeatEndRecord sends the end record of the call with prefix, if id has one, down route. Any member may call it: a phone that
// still sends messages of that call has missed its end.
func (l *Leader) RepeatEndRecord(now clock.Time, id *identity.ID, binding *registry.Binding, prefix signaling.CallPrefix, route *registry.Route, flags wire.Flags) {
	if record := l.lookupRecord(id, signaling.GetEndRecordID(prefix)); record.Kind == inbox.KindEnd {
		response := l.newResponse(now, id, &record, 0, 0)
		response.Version, response.Tenure = binding.Version, binding.Tenure
		l.Downlink.SendDelivery(route, &response, downlink.NewCallFraming(now, flags))
	}
}
