package sipgateway

import (
	"context"
	"slices"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/endpoint"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// outbox holds the reports that are due at one softphone. It sends one at a time, so that they arrive in order.
type outbox struct {
	softphone binding
	queue     []*report
	// sentReport, unless nil, awaits the end of transaction.
	sentReport  *report
	transaction *endpoint.ClientTransaction
	// isClosed is set once the registration has ended.
	isClosed bool
}

func (o *outbox) belongsTo(softphone binding) bool {
	return !o.isClosed && o.softphone.flow.HasSameSocket(softphone.flow) && isSameURI(o.softphone.contact.Address, softphone.contact.Address)
}

func (o *outbox) queueReports(reports ...*report) {
	for _, r := range reports {
		if !slices.Contains(o.queue, r) {
			o.queue = append(o.queue, r)
		}
	}
}

// removeCompletedReports drops those that were queued only so that every softphone shows them.
func (o *outbox) removeCompletedReports() {
	o.queue = slices.DeleteFunc(o.queue, func(r *report) bool { return r.isCompleted })
}

// reportResult has a nil response if the transaction timed out.
type reportResult struct {
	outbox   *outbox
	response *sip.Response
}

// reportSender offers each report to every softphone, and again after each registration and each
// timing.SIPReportRetryInterval until one has accepted it. One goroutine owns it.
type reportSender struct {
	gateway *Gateway
	// pending holds the reports that are not completed, oldest first.
	pending  []*report
	outboxes []*outbox
	results  chan reportResult
	// droppedCallReport is the latest report of Status.DroppedCallCount, or nil.
	droppedCallReport *report
}

// deliverReports returns once ctx has ended or the phone has closed.
func (g *Gateway) deliverReports(ctx context.Context) {
	s := reportSender{gateway: g, results: make(chan reportResult)}
	retryTicker := time.NewTicker(timing.SIPReportRetryInterval)
	defer retryTicker.Stop()
	for {
		status, statusChanged := g.phone.GetStatus()
		s.updateDroppedCallReport(status.DroppedCallCount)
		s.sendReports(ctx)
		networkReports, ownReports := g.phone.CallReports(), g.reports
		if len(s.pending) >= maxQueuedReportCount && s.findRefusedReport() < 0 {
			networkReports, ownReports = nil, nil
		}
		select {
		case received, isOpen := <-networkReports:
			if !isOpen {
				return
			}
			s.addReport(g.convertCallReport(received))
		case next := <-ownReports:
			s.addReport(next)
		case result := <-s.results:
			s.handleResult(result)
		case <-g.registrationConfirmed:
			s.retryReports()
		case <-retryTicker.C:
			s.retryReports()
		case <-statusChanged:
		case <-ctx.Done():
			return
		}
	}
}

func (s *reportSender) findRefusedReport() int {
	return slices.IndexFunc(s.pending, func(r *report) bool { return r.isRefused && r != s.droppedCallReport })
}

// addReport makes room by leaving the oldest refused report to the next process.
func (s *reportSender) addReport(r *report) {
	if index := s.findRefusedReport(); index >= 0 && len(s.pending) >= maxQueuedReportCount {
		s.pending = slices.Delete(s.pending, index, index+1)
	}
	s.pending = append(s.pending, r)
	for _, o := range s.outboxes {
		if len(o.queue) >= maxQueuedReportCount {
			o.queue = slices.DeleteFunc(o.queue, func(queued *report) bool { return !slices.Contains(s.pending, queued) })
		}
		o.queueReports(r)
	}
}

// updateDroppedCallReport keeps one report of count pending. That changes only while no softphone can still accept its previous
// count, so the gateway acknowledges what the user was told.
func (s *reportSender) updateDroppedCallReport(count int) {
	switch r := s.droppedCallReport; {
	case count == 0:
	case r == nil || r.isCompleted:
		if len(s.gateway.phone.CallReports()) == 0 {
			s.droppedCallReport = s.gateway.newDroppedCallReport(count)
			s.addReport(s.droppedCallReport)
		}
	case !slices.ContainsFunc(s.outboxes, func(o *outbox) bool { return o.sentReport == r }):
		*r = *s.gateway.newDroppedCallReport(count)
	}
}

func (s *reportSender) retryReports() {
	for _, o := range s.outboxes {
		o.queueReports(s.pending...)
	}
}

func (s *reportSender) sendReports(ctx context.Context) {
	softphones := s.gateway.listSoftphones()
	// A MESSAGE must not precede the 200 of the softphone's REGISTER, whose confirmation causes another call.
	if s.gateway.countPendingRegistrations() > 0 {
		return
	}
	s.updateOutboxes(softphones)
	for _, o := range s.outboxes {
		for o.sentReport == nil && len(o.queue) > 0 {
			next := o.queue[0]
			o.queue = o.queue[1:]
			if s.screenReport(next) {
				s.sendReport(ctx, o, next)
			}
		}
	}
}

// updateOutboxes gives each of softphones an outbox. That of a former registration lasts until its transaction has ended.
func (s *reportSender) updateOutboxes(softphones []binding) {
	s.outboxes = slices.DeleteFunc(s.outboxes, func(o *outbox) bool {
		if slices.ContainsFunc(softphones, o.belongsTo) {
			return false
		}
		o.queue, o.isClosed = nil, true
		if o.sentReport != nil {
			o.transaction.StopRetransmissions() // A restarted softphone on that port could show the report twice.
		}
		return o.sentReport == nil
	})
	for _, softphone := range softphones {
		if !slices.ContainsFunc(s.outboxes, func(o *outbox) bool { return o.belongsTo(softphone) }) {
			s.outboxes = append(s.outboxes, &outbox{softphone: softphone, queue: slices.Clone(s.pending)})
		}
	}
}

// screenReport reports whether r may be shown now, and completes it if its caller is blocked.
func (s *reportSender) screenReport(r *report) bool {
	if r.caller == nil {
		return true
	}
	verdict := s.gateway.config.Contacts.ScreenCall(*r.caller)
	if verdict == client.VerdictIgnore || verdict == client.VerdictReject {
		s.completeReport(r)
	}
	return verdict == client.VerdictRing
}

func (s *reportSender) sendReport(ctx context.Context, o *outbox, r *report) {
	o.sentReport = r
	o.transaction = s.gateway.endpoint.SendRequest(s.gateway.newReportRequest(r, o.softphone), o.softphone.flow, func(response *sip.Response) {
		if response == nil || !response.IsProvisional() {
			select {
			case s.results <- reportResult{o, response}:
			case <-ctx.Done():
			}
		}
	})
}

func (s *reportSender) handleResult(result reportResult) {
	o, r := result.outbox, result.outbox.sentReport
	o.sentReport = nil
	switch {
	case result.response == nil:
		o.removeCompletedReports()
	case result.response.IsSuccess():
		o.queue = slices.DeleteFunc(o.queue, func(queued *report) bool { return queued == r })
		s.completeReport(r)
	default:
		r.isRefused = true
	}
	if !r.isCompleted && r.acknowledge != nil {
		s.gateway.config.Logger.Warn("a softphone did not accept the MESSAGE about a missed call, which stays in the network")
	}
}

func (s *reportSender) completeReport(r *report) {
	if r.isCompleted {
		return
	}
	r.isCompleted = true
	s.pending = slices.DeleteFunc(s.pending, func(other *report) bool { return other == r })
	if r.acknowledge != nil {
		_ = r.acknowledge() // It fails only after Close, and the next process then gets the report.
		s.gateway.config.Logger.Info("reported a missed call")
	}
}
