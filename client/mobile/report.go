package mobile

import "github.com/vanterra/mist/client"

// CallReport has the meaning of client.CallReport. Its caller is Event.Peer.
type CallReport struct {
	// ID is also the result of Call.GetID, if the attempt has rung. A report that was not acknowledged comes again with the same ID.
	ID string
	// Time is in Unix seconds, and a whole minute.
	Time int64
	// State is ReportMissed or ReportUnconfirmed.
	State string
}

func convertReport(report client.CallReport) *CallReport {
	return &CallReport{ID: report.ID.String(), Time: report.Time.Unix(), State: string(report.State)}
}

// GetID returns the call's ID, which is the same at the peer.
func (c *Call) GetID() string { return c.call.GetID().String() }

// AcknowledgeCallReport makes the network erase a report. It is needed only with PhoneOptions.DeferReportAcknowledgment.
func (p *Phone) AcknowledgeCallReport(id string) error {
	parsed, err := client.ParseCallID(id)
	if err == nil {
		err = p.phone.AcknowledgeCallReport(parsed)
	}
	return addCode(err)
}

// AcknowledgeDroppedCalls subtracts count from Status.DroppedCallCount. It is needed only with
// PhoneOptions.DeferReportAcknowledgment.
func (p *Phone) AcknowledgeDroppedCalls(count int32) error {
	return addCode(p.phone.AcknowledgeDroppedCalls(int(count)))
}

// acknowledgeEvent runs when WaitEvent returns event. After Close it has no effect, and the next phone gets the report again.
func (p *Phone) acknowledgeEvent(event *Event) {
	switch {
	case event.Kind == EventIncoming:
		_ = event.Call.call.Acknowledge()
	case p.defersReports:
	case event.Kind == EventMissed:
		_ = p.AcknowledgeCallReport(event.Report.ID)
	case event.Kind == EventStatus && event.Status.DroppedCallCount > 0:
		_ = p.AcknowledgeDroppedCalls(event.Status.DroppedCallCount)
	}
}
