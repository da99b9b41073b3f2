package sim

import (
	"sync"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/history"
)

// attemptIndex finds the attempt that a call report names. A report can come at any later time, so the index keeps
// every attempt of the run that this shard has placed or has been told of. It is safe for concurrent use.
type attemptIndex struct {
	mutex    sync.Mutex
	attempts map[phone.CallID]indexedAttempt
}

type indexedAttempt struct {
	call   uint64
	caller history.Identity
}

func (i *attemptIndex) add(notice attemptNotice) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.attempts == nil {
		i.attempts = make(map[phone.CallID]indexedAttempt)
	}
	i.attempts[notice.ID] = indexedAttempt{notice.Call, notice.Caller}
}

func (i *attemptIndex) find(id phone.CallID) (indexedAttempt, bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	attempt, isKnown := i.attempts[id]
	return attempt, isKnown
}

// handleReport shows a call report and then acknowledges it, as an application does.
func (w *worker) handleReport(device *device, event *phone.Event) {
	defer device.phone.AcknowledgeCall(w.now, event.Call)
	delete(w.unsettledAttempts, event.Call)
	callee := w.users[device.user].identity
	if _, isInProgress := w.calls[callKey{event.Call, device.phone.GetIndex()}]; isInProgress {
		w.addViolation("identity %d got a report of a call in progress", callee)
	}
	attempt, isKnown := w.attempts.find(event.Call)
	if !isKnown {
		// Shards tell each other of attempts only through the push services.
		if w.shardCount == 1 {
			w.addViolation("identity %d got a report of a call that nobody placed", callee)
		}
		return
	}
	if event.Caller.DisplayName != w.secrets.FormatDisplayName(attempt.caller) {
		w.addViolation("call %d was reported with the wrong caller's name", attempt.call)
	}
	state := history.ReportMissed
	if event.IsUnconfirmed {
		state = history.ReportUnconfirmed
	}
	w.recordEvent(history.Event{Kind: history.KindMissed, Call: attempt.call, Identity: callee, State: state})
	w.recordEvent(history.Event{Kind: history.KindReportAck, Call: attempt.call, Identity: callee})
}

func (w *worker) handleDroppedReports(device *device, count uint32) {
	w.recordEvent(history.Event{Kind: history.KindReportsDropped, Identity: w.users[device.user].identity, Count: count})
	device.phone.AcknowledgeDroppedReports(w.now, count)
}
