package sipgateway

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxQueuedReportCount bounds the reports of the gateway's own. A further call stays unacknowledged, so the next process reports it.
const maxQueuedReportCount = 256

// report tells the user about calls that no softphone has shown. It travels as a MESSAGE (RFC 3428), because the only
// way into a softphone's list of missed calls is an INVITE, which would ring.
type report struct {
	// caller is nil for the count of dropped calls.
	caller *client.Peer
	time   time.Time
	// summary starts the text.
	summary string
	// acknowledge makes the network erase the report.
	acknowledge func() error
}

// reportMissedCall takes an incoming call that has ended unacknowledged.
func (g *Gateway) reportMissedCall(call *client.Call, startTime time.Time) {
	trySend(g.reports, report{new(call.GetPeer()), startTime, "Missed call", call.Acknowledge})
}

// deliverReports sends one report at a time, so that they arrive in order.
func (g *Gateway) deliverReports(ctx context.Context) {
	for {
		next, exists := g.receiveReport(ctx)
		if !exists || !g.deliverReport(ctx, &next) {
			return
		}
		_ = next.acknowledge() // It fails only after Close, and the next process then gets the report.
		g.config.Logger.Info("reported a missed call")
	}
}

// receiveReport returns false once ctx has ended or the phone has closed.
func (g *Gateway) receiveReport(ctx context.Context) (report, bool) {
	for {
		status, statusChanged := g.phone.GetStatus()
		if count := status.DroppedCallCount; count > 0 && len(g.phone.CallReports()) == 0 {
			summary := fmt.Sprintf("Further missed calls, whose details the network had no room for: %d", count)
			return report{time: time.Now(), summary: summary, acknowledge: func() error { return g.phone.AcknowledgeDroppedCalls(count) }}, true
		}
		select {
		case received, isOpen := <-g.phone.CallReports():
			summary := "Missed call"
			if received.State != client.ReportMissed {
				summary = "Possibly missed call"
			}
			return report{&received.Caller, received.Time, summary, func() error { return g.phone.AcknowledgeCallReport(received.ID) }}, isOpen
		case next := <-g.reports:
			return next, true
		case <-statusChanged:
		case <-ctx.Done():
			return report{}, false
		}
	}
}

// deliverReport returns true once a softphone has accepted r, or the user has blocked its caller, and false once ctx has ended.
func (g *Gateway) deliverReport(ctx context.Context, r *report) bool {
	type result struct {
		flow     endpoint.Flow
		response *sip.Response
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, pendingFlows := make(chan result), map[endpoint.Flow]bool{}
	retryTicker := time.NewTicker(timing.SIPReportRetryInterval)
	defer retryTicker.Stop()
	for isDue := true; ; {
		verdict := client.VerdictRing
		if r.caller != nil {
			verdict = g.config.Contacts.ScreenCall(*r.caller)
		}
		if verdict == client.VerdictIgnore || verdict == client.VerdictReject {
			return true
		}
		for _, softphone := range g.listSoftphones() {
			// A MESSAGE must not precede the 200 of the softphone's REGISTER, whose confirmation makes r due again.
			if !isDue || verdict != client.VerdictRing || pendingFlows[softphone.flow] || g.countPendingRegistrations() > 0 {
				continue
			}
			pendingFlows[softphone.flow] = true
			g.endpoint.SendRequest(g.newReportRequest(r, softphone), softphone.flow, func(response *sip.Response) {
				if response == nil || !response.IsProvisional() {
					select {
					case results <- result{softphone.flow, response}:
					case <-ctx.Done():
					}
				}
			})
		}
		isDue = true
		select {
		case completed := <-results:
			if completed.response != nil && completed.response.IsSuccess() {
				return true
			}
			g.config.Logger.Warn("a softphone did not accept the MESSAGE about a missed call, which stays in the network")
			delete(pendingFlows, completed.flow)
			isDue = false
		case <-g.registrationConfirmed:
		case <-retryTicker.C:
		case <-ctx.Done():
			return false
		}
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
