package sipgateway

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
)

// maxQueuedReportCount bounds each queue of reports. A further call stays unacknowledged, so the next process reports it.
const maxQueuedReportCount = 256

// report tells the user about calls that no softphone has shown. It travels as a MESSAGE (RFC 3428), because the only
// way into a softphone's list of missed calls is an INVITE, which would ring.
type report struct {
	// caller is nil unless the report is about one call.
	caller *client.Peer
	time   time.Time
	// summary starts the text.
	summary string
	// acknowledge makes the network erase the report. It is nil for one that the network does not have.
	acknowledge func() error
	// isCompleted is set once a softphone has accepted the report, or the user has blocked its caller.
	isCompleted bool
	// isRefused is set once a softphone has responded with a failure.
	isRefused bool
}

// reportMissedCall takes an incoming call that has ended unacknowledged.
func (g *Gateway) reportMissedCall(call *client.Call, startTime time.Time) {
	if !call.GetPeer().Hotline.IsZero() { // The hotline has kept that caller for another operator.
		_ = call.Acknowledge() // It fails only after Close, and the next process then discards the record.
		return
	}
	trySend(g.reports, &report{caller: new(call.GetPeer()), time: startTime, summary: "Missed call", acknowledge: call.Acknowledge})
}

func (g *Gateway) convertCallReport(received client.CallReport) *report {
	r := &report{caller: &received.Caller, time: received.Time, summary: "Missed call", acknowledge: func() error { return g.phone.AcknowledgeCallReport(received.ID) }}
	if received.State != client.ReportMissed {
		r.summary = "Possibly missed call"
	}
	return r
}

func (g *Gateway) newDroppedCallReport(count int) *report {
	return &report{
		time: time.Now(), summary: fmt.Sprintf("Further missed calls, whose details the network had no room for: %d", count),
		acknowledge: func() error { return g.phone.AcknowledgeDroppedCalls(count) },
	}
}

// newReportRequest returns a MESSAGE from the caller's URI, so that the user can call back from it.
func (g *Gateway) newReportRequest(r *report, softphone binding) *sip.Request {
	from, text := sip.FromHeader{DisplayName: "mist", Address: newURI("mist", g.address)}, r.summary
	if r.caller != nil {
		from = g.describeCaller(*r.caller)
		text = fmt.Sprintf("%s from %s at %s", r.summary, safetext.Escape(g.getCallerName(*r.caller)), r.time.Local().Format("2006-01-02 15:04 MST"))
	}
	d := dialog{
		localAddress: g.address, flow: softphone.flow, target: softphone.contact.Address, callID: sip.CallIDHeader(rand.Text()),
		local: from, remote: sip.ToHeader{Address: softphone.contact.Address},
	}
	d.local.Params.Add("tag", rand.Text())
	request := d.newRequest(sip.MESSAGE, nil, sip.NewHeader("Date", r.time.UTC().Format(http.TimeFormat)), sip.NewHeader("Content-Type", "text/plain;charset=UTF-8"))
	request.SetBody([]byte(text))
	return request
}
