package simnet

import (
	"slices"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// GetRecord returns the committed record of c at the leader of its callee's group. It is zero without a record or a leader.
func (n *Network) GetRecord(c *Call) (record inbox.Record) {
	if leader := n.GetLeader(c.Callee.Group); leader != nil {
		record, _ = leader.GetReplica().LookupRecord(&c.Callee.ID, c.id)
	}
	return record
}

// CountRecords returns the number of records in the inbox of member at the leader of its group, or -1 without a leader.
func (n *Network) CountRecords(member *Identity) (count int) {
	leader := n.GetLeader(member.Group)
	if leader == nil {
		return -1
	}
	for range leader.GetReplica().ListRecords(&member.ID) {
		count++
	}
	return count
}

// AcknowledgeCalls acknowledges the rings and reports that DefersAcknowledgments has left. It does nothing if the phone cannot act.
func (p *Phone) AcknowledgeCalls() {
	if len(p.unacknowledged) > 0 && p.IsPowered() && !p.IsPaused() {
		p.mustAct("acknowledge rings and reports", func(clock.Time) error { p.acknowledgeEvents(); return nil })
	}
}

// AcknowledgeDrops acknowledges only the counts of dropped records that DefersAcknowledgments has left.
func (p *Phone) AcknowledgeDrops() {
	isCall := func(event *Event) bool { return event.Call != nil }
	calls := slices.DeleteFunc(slices.Clone(p.unacknowledged), func(event *Event) bool { return !isCall(event) })
	p.unacknowledged = slices.DeleteFunc(p.unacknowledged, isCall)
	p.AcknowledgeCalls()
	p.unacknowledged = append(calls, p.unacknowledged...)
}

func (p *Phone) addUnacknowledged(event *Event) {
	p.unacknowledged = append(p.unacknowledged, event)
	if p.IsPowered() && !p.DefersAcknowledgments {
		p.acknowledgeEvents()
	}
}

func (p *Phone) acknowledgeEvents() {
	isDropCount := func(event *Event) bool { return event.Kind == phone.EventDroppedReports }
	for index, event := range p.unacknowledged {
		if isDropCount(event) {
			if !slices.ContainsFunc(p.unacknowledged[index+1:], isDropCount) { // A later count includes this one.
				p.core.AcknowledgeDroppedReports(p.readClock(), event.Count)
			}
			continue
		}
		p.core.AcknowledgeCall(p.readClock(), event.Call.id)
		if event.Kind == phone.EventCallReport {
			p.record(history.Event{Kind: history.KindReportAck, Call: event.Call.Number})
		}
	}
	p.unacknowledged = nil
}

// screenCaller implements phone.HostConfig.ScreenCaller, which does not name the attempt.
func (p *Phone) screenCaller(caller phone.Caller) phone.Screening {
	if p.ScreenCaller == nil {
		return phone.ScreeningRing
	}
	return p.recordScreening(caller, p.ScreenCaller(caller))
}

// IsPreviewing reports whether the phone's process has started with PreviewCall.
func (p *Phone) IsPreviewing() bool { return p.IsPowered() && p.isPreviewing }

// adaptPreview returns the phone.HostConfig.PreviewCall of a new process.
func (p *Phone) adaptPreview() func(phone.CallID, phone.Caller) phone.Screening {
	preview := p.PreviewCall
	if preview == nil {
		return nil
	}
	return func(_ phone.CallID, caller phone.Caller) phone.Screening {
		return p.recordScreening(caller, preview(caller))
	}
}

// recordScreening returns screening.
func (p *Phone) recordScreening(caller phone.Caller, screening phone.Screening) phone.Screening {
	if screening == phone.ScreeningIgnore || screening == phone.ScreeningRefuse {
		for _, c := range p.network.Calls {
			if c.Callee == p.Identity && caller.Withheld == c.options.WithholdCallerID && (caller.Withheld || caller.ID == c.Caller.Identity.ID) {
				c.MayBeScreenedOut = true
			}
		}
	}
	return screening
}
