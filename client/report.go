package client

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
)

const (
	// reportQueueSize is the capacity of the channels of CallReports and MissedCalls, without Options.MaxCalls.
	reportQueueSize = 64
	// maxPendingReports bounds the reports that wait for room in those channels, or for their acknowledgment.
	maxPendingReports = 1024
)

// CallID identifies a call attempt. It is random, and the same at the caller and the callee.
type CallID [16]byte

// ParseCallID is the inverse of [CallID.String].
func ParseCallID(text string) (id CallID, err error) {
	err = id.UnmarshalText([]byte(text))
	return id, err
}

// String returns 32 hexadecimal digits.
func (id CallID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the result of String.
func (id CallID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *CallID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("call ID is %.40q, expected %d hexadecimal digits", text, 2*len(id))
	}
	*id = CallID(decoded)
	return nil
}

// ReportState tells what the network knows about a reported attempt. Later versions may add states.
type ReportState string

const (
	// ReportMissed means that the attempt has rung at no device.
	ReportMissed ReportState = "missed"
	// ReportUnconfirmed means that a device was about to ring, but did not confirm that its application got the call, for
	// example because it was killed. Show it as a call that the user may have missed.
	ReportUnconfirmed ReportState = "unconfirmed"
)

// CallReport describes an incoming attempt that this phone has not passed to [Phone.Incoming].
type CallReport struct {
	ID     CallID
	Caller Peer
	// Time is the minute in which the attempt reached the network.
	Time  time.Time
	State ReportState
}

// CallReports returns the channel of the attempts that did not ring, and that ScreenCall would let ring. Pass each ID to
// [Phone.AcknowledgeCallReport] once the report is stored or shown. Until then the network keeps the report, and sends it
// to the next phone that logs in, so an application that stores reports must recognize a repeated ID. Close closes the channel.
func (p *Phone) CallReports() <-chan CallReport { return p.reports.channel }

// MissedCalls returns the callers of the reports of [Phone.CallReports], and acknowledges each report once its caller has been
// read. Use only one of the two channels. Close closes the channel. What is read after that appears again at the next login.
func (p *Phone) MissedCalls() <-chan Peer { return p.reports.callers.channel }

// AcknowledgeCallReport makes the network erase the report with id. It does not wait for the network, but Suspend and Close
// do. A suspended phone sends the acknowledgment at its next wake. An unknown or repeated id is harmless.
func (p *Phone) AcknowledgeCallReport(id CallID) error {
	return p.runStep(func(now clock.Time) error {
		p.acknowledgeReport(now, id)
		return nil
	})
}

// AcknowledgeDroppedCalls subtracts count, the value that the application has shown, from Status.DroppedCallCount. Calls that were
// dropped meanwhile remain. Call it once for each value shown, and then read the status again. It ignores a count above the status's.
func (p *Phone) AcknowledgeDroppedCalls(count int) error {
	return p.runStep(func(now clock.Time) error {
		if count > 0 && uint64(count) <= uint64(p.reports.droppedCount) {
			p.core.AcknowledgeDroppedReports(now, uint32(count))
			p.reports.droppedCount -= uint32(count)
		}
		return nil
	})
}

func (p *Phone) handleReport(now clock.Time, event *phone.Event) {
	if event.Caller.Referral != nil { // The hotline has kept that caller for another operator.
		p.recordPreviewResult(event)
		p.core.AcknowledgeCall(now, event.Call)
		return
	}
	report := CallReport{ID: CallID(event.Call), Caller: newPeer(event.Caller), Time: event.Time, State: ReportMissed}
	if event.IsUnconfirmed {
		report.State = ReportUnconfirmed
	}
	p.reports.addReport(now, report)
	p.reports.fillChannels() // A later event of this step may end a call of Suspend.
}

func (p *Phone) handleDroppedReports(now clock.Time, count uint32) {
	p.reports.droppedCount = count
	if p.reports.hasReadCallers {
		p.core.AcknowledgeDroppedReports(now, count)
	}
}

func (p *Phone) acknowledgeReport(now clock.Time, id CallID) {
	if p.reports.removeReport(id) {
		p.core.AcknowledgeCall(now, phone.CallID(id))
	}
}

// acknowledgeReadCalls acknowledges what the application has read since the previous step.
func (p *Phone) acknowledgeReadCalls(now clock.Time) {
	for _, id := range p.incoming.takeReadIDs() {
		if !p.options.DeferAcknowledgment {
			p.core.AcknowledgeCall(now, phone.CallID(id))
		}
	}
	for _, id := range p.reports.callers.takeReadIDs() {
		p.acknowledgeReport(now, id)
		if !p.reports.hasReadCallers {
			p.reports.hasReadCallers = true
			p.core.AcknowledgeDroppedReports(now, p.reports.droppedCount)
		}
	}
}

// trackedChannel is a buffered channel of values that belong to calls. Its sender can tell which have been read.
type trackedChannel[T any] struct {
	channel chan T
	// sentIDs belong to the values in channel, and before them to those that were read since takeReadIDs.
	sentIDs []CallID
}

// trySend reports whether the channel had room for value.
func (c *trackedChannel[T]) trySend(id CallID, value T) bool {
	select {
	case c.channel <- value:
		c.sentIDs = append(c.sentIDs, id)
		return true
	default:
		return false
	}
}

func (c *trackedChannel[T]) takeReadIDs() []CallID {
	readCount := len(c.sentIDs) - len(c.channel)
	readIDs := c.sentIDs[:readCount]
	c.sentIDs = c.sentIDs[readCount:]
	return readIDs
}

// reportQueue offers each unacknowledged report once on each of two channels.
type reportQueue struct {
	channel chan CallReport
	callers trackedChannel[Peer]
	// pending holds the unacknowledged reports, oldest first.
	pending      []pendingReport
	droppedCount uint32
	// hasReadCallers marks an application that uses MissedCalls, and so acknowledges nothing itself. An unacknowledged
	// droppedCount would cost it a fetch at each registration.
	hasReadCallers bool
}

type pendingReport struct {
	CallReport
	arrivalTime                clock.Time
	isReportSent, isCallerSent bool
}

func newReportQueue(capacity int) reportQueue {
	return reportQueue{channel: make(chan CallReport, capacity), callers: trackedChannel[Peer]{channel: make(chan Peer, capacity)}}
}

func (q *reportQueue) findReport(id CallID) int {
	return slices.IndexFunc(q.pending, func(report pendingReport) bool { return report.ID == id })
}

func (q *reportQueue) addReport(now clock.Time, report CallReport) {
	if q.findReport(report.ID) < 0 && len(q.pending) < maxPendingReports {
		q.pending = append(q.pending, pendingReport{CallReport: report, arrivalTime: now})
	}
}

// hasReportSince reports whether an unacknowledged report has arrived after startTime.
func (q *reportQueue) hasReportSince(startTime clock.Time) bool {
	return len(q.pending) > 0 && q.pending[len(q.pending)-1].arrivalTime > startTime
}

// removeReport reports whether the report with id was pending.
func (q *reportQueue) removeReport(id CallID) bool {
	index := q.findReport(id)
	if index >= 0 {
		q.pending = slices.Delete(q.pending, index, index+1)
	}
	return index >= 0
}

// fillChannels sends the pending reports in order, as far as each channel has room.
func (q *reportQueue) fillChannels() {
	reportRoom, callerRoom := cap(q.channel)-len(q.channel), cap(q.callers.channel)-len(q.callers.channel)
	for index := range q.pending {
		report := &q.pending[index]
		if !report.isReportSent && reportRoom > 0 {
			q.channel <- report.CallReport
			report.isReportSent = true
			reportRoom--
		}
		if !report.isCallerSent && callerRoom > 0 {
			report.isCallerSent = q.callers.trySend(report.ID, report.Caller)
			callerRoom--
		}
	}
}

func (q *reportQueue) closeChannels() {
	close(q.channel)
	close(q.callers.channel)
}
