package timing

import "time"

// The timers of a hotline. Those that grow with a caller's position keep the frames for MaxQueueLength callers within the
// hotline's quota, which is 100 a second.
const (
	// MaxQueueLength bounds the callers that wait at one hotline.
	MaxQueueLength = 2000
	// MaxHotlineWait is how long a caller may wait.
	MaxHotlineWait = time.Hour
	// QueueAbsenceTimeout is how long a hotline keeps the position of a caller that does not respond.
	QueueAbsenceTimeout = 5 * time.Minute
	// QueueJoinInterval paces new and returning callers. Each costs the hotline two or three frames.
	QueueJoinInterval = 50 * time.Millisecond
	// LoadedInboxRequestInterval replaces InboxRequestInterval while a hotline uses most of its quota. Its requests then still
	// list 80 attempts a second.
	LoadedInboxRequestInterval = 200 * time.Millisecond
	// PacedProbeInterval separates the probes of all calls after a roam or an outage, beyond a first burst.
	PacedProbeInterval = 25 * time.Millisecond
	// QueueRetryInterval is the least time between the failed attempts of a caller or an operator to reach its hotline.
	QueueRetryInterval = 2 * time.Second
	// RefusedReportRetryInterval replaces it after overload has refused a report or the call that follows a callback, as it does to most invites in a rush of callers who redial.
	RefusedReportRetryInterval = 300 * time.Millisecond
	// HotlineRequestTimeout is the timeout of each attempt to reach a hotline.
	HotlineRequestTimeout = 30 * time.Second
	// HotlineTick is the period at which a hotline runs its timers.
	HotlineTick = 100 * time.Millisecond
	// HotlineClosingDelay is how long callers stay in the queue of a hotline that has closed. A hotline that has lost its state
	// hears from its operators before that.
	HotlineClosingDelay = 2 * OperatorReportInterval

	// DefaultOperatorRingTimeout is how long one operator rings.
	DefaultOperatorRingTimeout = 20 * time.Second
	// ReferralConfirmationTimeout is how long an operator stays reserved for a caller that has not confirmed its referral, has
	// left, or has not reported the result after the ring timeout.
	ReferralConfirmationTimeout = 5 * time.Second
	// OperatorReportTimeout is how long a hotline waits to hear whether a caller who has left with a referral has connected.
	OperatorReportTimeout = 2 * HotlineRequestTimeout
	// SuspendReportTimeout is the longest time for which an operator's report delays its suspension.
	SuspendReportTimeout = 2 * HotlineRequestTimeout
	// OperatorRingPause separates a ring that did not connect from the operator's next one.
	OperatorRingPause = 2 * time.Second
	// OperatorRetryDelay follows a referral that did not ring, and doubles with each further one.
	OperatorRetryDelay = 15 * time.Second
	// OperatorDeclineMemory is how long an operator is not offered a caller whom it has declined.
	OperatorDeclineMemory = 2 * time.Minute
	// OperatorReportInterval is the period at which an awake operator repeats its state.
	OperatorReportInterval = time.Minute
	// OperatorBusyTimeout is how long a hotline believes a report that an operator is in a call.
	OperatorBusyTimeout = 2*OperatorReportInterval + HotlineRequestTimeout
	// OperatorReportDelay is how long after its previous report that of an operator in a call is overdue.
	OperatorReportDelay = OperatorReportInterval + 10*time.Second
	// OperatorProbeInterval separates a hotline's probes of its operators. Each takes up to 10 of its 24 invite frames a second.
	OperatorProbeInterval = time.Second
	// ProbeCheckDelay is how long a probe may be without a receipt until the hotline checks its own lighthouses, and ProbeCheckTimeout how
	// long they then have. The check ends before the probe, so the end of their outage cannot look like an outage of the operator's.
	ProbeCheckDelay   = 2 * time.Second
	ProbeCheckTimeout = 6 * time.Second
	// OperatorPauseLimit is how long a paused operator keeps the hotline open.
	OperatorPauseLimit = 15 * time.Minute

	// CallbackRingTimeout is how long a callback rings, and CallbackDialTimeout how long its user then has to dial.
	CallbackRingTimeout = 40 * time.Second
	CallbackDialTimeout = 15 * time.Second
	// CallbackRetryDelay follows the first attempt of a callback, and doubles with each further one.
	CallbackRetryDelay = 2 * time.Minute
	// CallbackRetention is the longest time after its request for which a hotline remembers that a callback is complete.
	CallbackRetention = 30 * 24 * time.Hour
	// MinReceiptInterval is the least time within which a phone returns the receipt of a callback. The interval doubles up to MaxReceiptInterval.
	MinReceiptInterval = 30 * time.Second
	MaxReceiptInterval = 30 * time.Minute

	// ReplicationInterval is the least time between two batches for a standby, and ReplicationHeartbeat the greatest.
	ReplicationInterval  = 200 * time.Millisecond
	ReplicationHeartbeat = time.Second
	// StandbyTimeout is the least result of GetStandbyTimeout, and MaxStandbyTimeout the greatest. That allows for two batches between
	// instances that both have MaxRoundTrip.
	StandbyTimeout    = 6 * time.Second
	MaxStandbyTimeout = 4*MaxRoundTrip + 2*ReplicationHeartbeat
	// NewInstanceDelay is how long the fence may keep an instance from answering after its takeover.
	NewInstanceDelay = 9 * time.Second
	// TakeoverTimeout bounds a standby's login, besides the time to reach the lighthouses.
	TakeoverTimeout = 20 * time.Second
	// ProfileRefreshInterval is the period at which an instance updates the profile with which it is not online, and looks for new
	// blocks and cuts.
	ProfileRefreshInterval = time.Second

	// RegistrationCheckInterval is how long a hotline that nobody calls waits until it checks that its lighthouses work, and
	// RegistrationCheckTimeout how long they then have.
	RegistrationCheckInterval = 20 * time.Second
	RegistrationCheckTimeout  = 20 * time.Second
	// HotlineWriteTimeout is the duration from which a write of a hotline's table counts as failed, until it completes.
	HotlineWriteTimeout = 10 * time.Second
)

// GetStandbyTimeout returns how long either instance waits for a batch, and how long a standby's attempt then waits before its takeover.
// exchangeTime is how long the other instance took to respond to the previous batch.
func GetStandbyTimeout(exchangeTime time.Duration) time.Duration {
	return min(max(3*exchangeTime, StandbyTimeout), MaxStandbyTimeout)
}

// GetProbeRetryDelay returns the delay after a failed probe that follows failureCount others. A group without a leader records the
// attempts of the last 5 minutes at its repair, and these must fit the operator's inbox.
func GetProbeRetryDelay(failureCount int) time.Duration {
	return min(QueueRetryInterval<<min(failureCount, 4), 30*time.Second)
}

// GetReceiptInterval returns the least interval of each receipt at a hotline with callbackCount pending callbacks. All receipts
// together then take about 4 calls a second.
func GetReceiptInterval(callbackCount int) time.Duration {
	return min(max(time.Duration(callbackCount)*360*time.Millisecond, MinReceiptInterval), MaxReceiptInterval)
}

// GetQueueCheckInterval returns how soon the caller at position notices that its hotline has restarted.
func GetQueueCheckInterval(position int) time.Duration {
	return min(max(time.Duration(position)*250*time.Millisecond, time.Second), 40*time.Second)
}

// GetQueueRejoinDelay returns how long that caller then waits, so that callers return in order and at a bounded rate.
func GetQueueRejoinDelay(position int) time.Duration {
	return time.Duration(min(position, MaxQueueLength)) * (QueueJoinInterval + QueueJoinInterval/5)
}

// GetQueueRetryDelay returns how long that caller waits after failureCount consecutive attempts have failed. A short fault thus costs
// seconds at any position, and during a long one the delay grows to that of the first attempt. See journal/hotline-recovery.md.
func GetQueueRetryDelay(position, failureCount int) time.Duration {
	return QueueRetryInterval + min(QueueRetryInterval<<min(failureCount, 8), GetQueueRejoinDelay(position))
}

// GetPositionUpdateInterval returns the least time between two updates of position.
func GetPositionUpdateInterval(position int) time.Duration {
	return min(time.Duration(position)*500*time.Millisecond, 2*time.Minute)
}

// GetQueueRecoveryTimeout returns how long a restarted hotline serves nobody behind the absent caller at position. That caller
// may know an earlier, higher position.
func GetQueueRecoveryTimeout(position int) time.Duration {
	knownPosition := 2*position + 10
	return 10*time.Second + GetQueueCheckInterval(knownPosition) + GetQueueRejoinDelay(knownPosition)
}
