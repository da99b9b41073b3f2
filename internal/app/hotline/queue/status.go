package queue

import "time"

// WaitBounds are the upper bounds of Counters.WaitCounts, in seconds.
var WaitBounds = [...]float64{10, 30, 60, 120, 300, 600, 1200, 1800, 3600}

// Counters count what has happened since the start of a process.
type Counters struct {
	AnsweredCount uint64 `json:"answered"`
	// AbandonedCount is that of the callers who hung up or vanished, and ExpiredCount of those who waited for the maximum time.
	AbandonedCount uint64 `json:"abandoned"`
	ExpiredCount   uint64 `json:"expired"`
	FullCount      uint64 `json:"refused_full"`
	ClosedCount    uint64 `json:"refused_closed"`

	CallbackRequestedCount uint64 `json:"callbacks_requested"`
	CallbackAnsweredCount  uint64 `json:"callbacks_answered"`
	CallbackDeclinedCount  uint64 `json:"callbacks_declined"`
	CallbackUnreachedCount uint64 `json:"callbacks_unreached"`

	// TotalWaitSeconds and WaitCounts describe the answered calls. Each count includes those before it.
	TotalWaitSeconds float64                 `json:"total_wait_seconds"`
	WaitCounts       [len(WaitBounds)]uint64 `json:"-"`
}

func (c *Counters) countAnswer(wait time.Duration) {
	c.AnsweredCount++
	c.TotalWaitSeconds += wait.Seconds()
	for index, bound := range WaitBounds {
		if wait.Seconds() <= bound {
			c.WaitCounts[index]++
		}
	}
}

// Status describes a queue without any identity.
type Status struct {
	IsOpen       bool `json:"open"`
	WaitingCount int  `json:"waiting"`
	// ReconnectingCount is the part of WaitingCount that is absent or silent.
	ReconnectingCount     int                   `json:"reconnecting"`
	LongestWaitSeconds    float64               `json:"longest_wait_seconds"`
	CallbackCount         int                   `json:"callbacks_pending"`
	OldestCallbackSeconds float64               `json:"oldest_callback_seconds"`
	OperatorCounts        map[OperatorState]int `json:"operators"`
}

// GetStatus returns the present state.
func (q *Queue) GetStatus(now time.Time) Status {
	status := Status{IsOpen: q.isOpen(now), OperatorCounts: map[OperatorState]int{}}
	for _, state := range OperatorStates {
		status.OperatorCounts[state] = 0
	}
	for _, o := range q.operators {
		status.OperatorCounts[o.getState(now)]++
	}
	callbackAddresses := map[string]bool{}
	for _, r := range q.requests {
		if r.isCallback() {
			callbackAddresses[r.address] = true
			status.CallbackCount = len(callbackAddresses)
			status.OldestCallbackSeconds = max(status.OldestCallbackSeconds, getAge(now, int64(r.key)).Truncate(time.Minute).Seconds())
			continue
		}
		status.WaitingCount++
		status.LongestWaitSeconds = max(status.LongestWaitSeconds, now.Sub(r.startTime).Truncate(time.Second).Seconds())
		if r.session == 0 || r.isSilent {
			status.ReconnectingCount++
		}
	}
	return status
}
