package client

import (
	"bytes"
	"errors"
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/core/phone/lifecycle"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// QueueState is the progress of a call in the queue of a hotline.
type QueueState string

// The states. It is empty for a call that is in no queue.
const (
	QueueWaiting QueueState = "waiting"
	// QueueRinging means that the phone is calling an operator. It returns to QueueWaiting if that one does not answer.
	QueueRinging QueueState = "ringing"
	// QueueReconnecting means that the hotline does not respond, or has restarted. The call keeps its position.
	QueueReconnecting QueueState = "reconnecting"
)

// QueueStatus describes a call that waits at a hotline.
type QueueStatus struct {
	State QueueState
	// Position is 1 for the next caller. Further back it is updated less often, at least every two minutes.
	Position int
}

// invitation is what an outgoing call has sent before its outcome, and sends again to each operator of a hotline.
type invitation struct {
	offer      []byte
	messages   [][]byte
	isWithheld bool
	// retryDeadline is until when a hotline holds an operator for the call, whose invite is therefore repeated after overload.
	retryDeadline clock.Time
}

// needsRetry reports whether event is a refusal after which the invite is repeated.
func (i *invitation) needsRetry(now clock.Time, event *phone.Event) bool {
	return event.Kind == phone.EventOutcome && event.Reason == phone.ReasonOverload && now < i.retryDeadline
}

// queue is the state of a Call that a hotline has answered. Call.id is then the latest auxiliary call to the hotline. The phone
// has at most one attempt to an operator, and the first that connects ends the queue, so a call never connects twice.
type queue struct {
	ticket hotline.Ticket
	// position is zero while the phone repeats the invite of an answered callback. The hotline finds that request by its address.
	position int
	deadline clock.Time
	// rejoinTime is clock.Never while the call to the hotline is active.
	rejoinTime clock.Time
	// failureCount is the number of consecutive attempts to return that the hotline has not answered.
	failureCount int
	// isConnected is set from the hotline's answer to the end of that call, and isSilent while it does not respond.
	isConnected, isSilent bool
	// attempt is nil unless the phone is calling an operator.
	attempt *operatorAttempt
}

type operatorAttempt struct {
	id        phone.CallID
	serial    uint64
	hasRung   bool
	startTime clock.Time
}

// GetQueueStatus returns the call's status in the queue of a hotline, and a channel that is closed at its next change.
//
// A call to a hotline has no outcome until an operator answers, for up to an hour, whatever its DialOptions.Timeout. Its peer
// and its ID remain those of the hotline.
func (c *Call) GetQueueStatus() (status QueueStatus, changed <-chan struct{}) {
	c.phone.mutex.Lock()
	defer c.phone.mutex.Unlock()
	return c.queueStatus, c.queueChanged
}

// ReplaceOffer replaces the description and the messages that a queued call sends to its next operators, for example after a
// network change. It returns ErrCallState unless the call is in a queue.
func (c *Call) ReplaceOffer(description []byte) error {
	return c.phone.runFilteredStep(&c.filter, description, func(_ clock.Time, description []byte) error {
		switch {
		case c.queue == nil:
			return ErrCallState
		case len(description) > MaxDescriptionSize:
			return ErrDescriptionTooLarge
		}
		c.invitation.offer, c.invitation.messages = bytes.Clone(description), nil
		return nil
	})
}

func (c *Call) enterQueue(now clock.Time) {
	p := c.phone
	c.queue = &queue{deadline: now.Add(timing.MaxHotlineWait + timing.QueueAbsenceTimeout), rejoinTime: clock.Never}
	p.hotline.queuedCalls = append(p.hotline.queuedCalls, c)
	p.core.SetAuxiliary(c.id, true)
	p.core.SetReservedCallCount(len(p.hotline.queuedCalls))
}

// leaveQueue ends the auxiliary calls that remain.
func (c *Call) leaveQueue(now clock.Time) {
	p := c.phone
	_ = p.core.Hangup(now, c.id) // It fails only for a call that has ended.
	if attempt := c.queue.attempt; attempt != nil {
		delete(p.hotline.attempts, attempt.id)
		_ = p.core.Hangup(now, attempt.id) // As above.
	}
	p.hotline.queuedCalls = slices.DeleteFunc(p.hotline.queuedCalls, func(other *Call) bool { return other == c })
	p.core.SetReservedCallCount(len(p.hotline.queuedCalls))
	c.queue, c.invitation = nil, nil
	c.setQueueStatus(QueueStatus{})
}

func (c *Call) endInQueue(now clock.Time, outcome Outcome, reason Reason) {
	attempt := c.queue.attempt
	if c.leaveQueue(now); attempt != nil {
		c.setCoreID(attempt.id) // HangUp and Close wait for the end of the operator's ring.
	}
	c.setResult(Result{outcome, reason})
	c.setEndReason(reason)
}

func (c *Call) setQueueStatus(status QueueStatus) {
	if status != c.queueStatus {
		close(c.queueChanged)
		c.queueStatus, c.queueChanged = status, make(chan struct{})
	}
}

func (c *Call) setCoreID(id phone.CallID) {
	delete(c.phone.calls, c.id)
	c.id, c.phone.calls[id] = id, c
}

// handleQueueEvent processes an event of the call to the hotline.
func (c *Call) handleQueueEvent(now clock.Time, event *phone.Event) {
	q := c.queue
	switch {
	case event.Kind == phone.EventOutcome && event.Outcome == phone.OutcomeConnected:
		q.isConnected, q.failureCount = true, 0
		c.handleHotlineMessage(now, hotline.Parse(event.Data))
	case event.Kind == phone.EventOutcome && event.Reason == phone.ReasonUnsupportedMedia: // An ordinary phone has the identity now.
		c.endInQueue(now, OutcomeBusy, ReasonHotlineClosed)
	case q.position == 0 && c.invitation.needsRetry(now, event):
		q.rejoinTime = now.Add(timing.RefusedReportRetryInterval)
	case q.position == 0 && event.Kind == phone.EventOutcome:
		c.endInQueue(now, Outcome(event.Outcome.String()), Reason(event.Reason.String()))
	case event.Kind == phone.EventOutcome || event.Kind == phone.EventCallEnd:
		c.handleHotlineLoss(now, Reason(event.Reason.String()))
	case event.Kind == phone.EventPeerSilent || event.Kind == phone.EventPeerResponsive:
		q.isSilent = event.Kind == phone.EventPeerSilent
	default:
	}
	for c.queue != nil && q.isConnected {
		message, exists, _ := c.phone.core.TakeMessage(c.id) // An ended call has none.
		if !exists {
			break
		}
		c.handleHotlineMessage(now, hotline.Parse(message))
	}
}

// handleHotlineLoss schedules the return to the queue, unless the phone itself has gone offline.
func (c *Call) handleHotlineLoss(now clock.Time, reason Reason) {
	q := c.queue
	if slices.Contains([]Reason{ReasonSuperseded, ReasonDenied, ReasonLoggedOut, ReasonPowerOff}, reason) {
		c.endInQueue(now, OutcomeRejected, reason)
		return
	}
	if q.isConnected {
		q.rejoinTime = now.Add(timing.GetQueueRejoinDelay(q.position))
	} else {
		q.failureCount++
		q.rejoinTime = now.Add(timing.GetQueueRetryDelay(q.position, q.failureCount))
	}
	q.isConnected, q.isSilent = false, false
}

func (c *Call) handleHotlineMessage(now clock.Time, message hotline.Message) {
	q := c.queue
	switch {
	case message.Kind == hotline.KindStatus:
		q.ticket, q.position = message.Ticket, int(message.Position)
		c.phone.core.SetCheckInterval(now, c.id, timing.GetQueueCheckInterval(q.position))
		if len(message.Data) > 0 && q.attempt == nil {
			c.callOperator(now, &message)
		} else if attempt := q.attempt; len(message.Data) == 0 && attempt != nil && attempt.serial == message.Serial && !attempt.hasRung {
			_ = c.phone.core.Cancel(now, attempt.id) // It fails only for an attempt that has an outcome, whose event follows.
		}
	case message.Kind == hotline.KindVerdict && message.Verdict == hotline.VerdictFull:
		_ = c.phone.core.HangupWithoutAck(now, c.id) // It fails only for a call that has ended.
		c.endInQueue(now, OutcomeBusy, ReasonQueueFull)
	case message.Kind == hotline.KindVerdict && message.Verdict == hotline.VerdictExpired:
		c.endInQueue(now, OutcomeTimedOut, ReasonQueueTimeout)
	case message.Kind == hotline.KindVerdict && message.Verdict == hotline.VerdictUnsupportedMedia:
		c.endInQueue(now, OutcomeRejected, ReasonUnsupportedMedia)
	case message.Kind == hotline.KindVerdict && message.Verdict != hotline.VerdictAccepted || q.position == 0:
		c.endInQueue(now, OutcomeBusy, ReasonHotlineClosed)
	}
}

func (c *Call) sendToHotline(now clock.Time, message hotline.Message) {
	_ = c.phone.core.SendMessage(now, c.id, message.Encode()) // If that call has ended, the rejoin replaces the message.
}

func (c *Call) callOperator(now clock.Time, status *hotline.Message) {
	attempt := phone.Attempt{
		Callee: c.peer.Address.value.ID, Referral: status.Data, Description: c.invitation.offer, Timeout: status.RingTimeout, WithholdCallerID: c.invitation.isWithheld,
	}
	id, err := c.phone.startAuxiliaryAttempt(now, attempt, c.handleOperatorEvent)
	if err != nil {
		c.sendToHotline(now, hotline.Message{Kind: hotline.KindResult, Serial: status.Serial, Result: hotline.ResultNetworkFailure})
		return
	}
	c.queue.attempt = &operatorAttempt{id: id, serial: status.Serial, startTime: now}
	c.sendToHotline(now, hotline.Message{Kind: hotline.KindDialing, Serial: status.Serial})
	for _, message := range c.invitation.messages {
		_ = c.phone.core.SendMessage(now, id, message) // It fails only after a local refusal, whose event follows.
	}
}

func (c *Call) handleOperatorEvent(now clock.Time, event *phone.Event) {
	attempt := c.queue.attempt
	attempt.hasRung = attempt.hasRung || event.Kind == phone.EventRingback
	if event.Kind != phone.EventOutcome {
		return
	}
	c.queue.attempt = nil
	if event.Reason == phone.ReasonUnsupportedMedia {
		c.sendToHotline(now, hotline.Message{Kind: hotline.KindMediaRejection, Serial: attempt.serial})
	}
	if event.Outcome != phone.OutcomeConnected {
		c.sendToHotline(now, hotline.Message{Kind: hotline.KindResult, Serial: attempt.serial, Result: attempt.classifyFailure(event.Reason)})
		return
	}
	if !c.invitation.isWithheld { // The call has taken the position of any callback request, which its answer ends.
		c.phone.endCallbackRequests(c.peer.Address, attempt.startTime)
	}
	c.leaveQueue(now)
	c.setCoreID(attempt.id)
	c.phone.core.SetAuxiliary(attempt.id, false)
	c.queueEvent(now, event)
	c.signalMessage() // The operator may have sent some while it rang.
}

func (a *operatorAttempt) classifyFailure(reason phone.Reason) hotline.Result {
	switch reason {
	case phone.ReasonDeclined, phone.ReasonWithheldRefused, phone.ReasonUnsupportedMedia, phone.ReasonPeerHangup:
		return hotline.ResultDeclined
	case phone.ReasonCalleeBusy:
		return hotline.ResultBusy
	case phone.ReasonOverload, phone.ReasonCancelled:
		return hotline.ResultNetworkFailure
	default:
		if a.hasRung {
			return hotline.ResultUnanswered
		}
		return hotline.ResultUnreachable
	}
}

// sendBeforeOutcome is the core's SendMessage for a call whose invitation may go to further operators.
func (c *Call) sendBeforeOutcome(now clock.Time, message []byte) (err error) {
	switch {
	case len(message) > MaxMessageSize || c.queue == nil:
		err = c.phone.core.SendMessage(now, c.id, message)
	case len(c.invitation.messages) == maxHeldMessageCount:
		err = ErrMessageQueueFull
	case c.queue.attempt != nil:
		err = c.phone.core.SendMessage(now, c.queue.attempt.id, message)
	}
	if err == nil && len(c.invitation.messages) < maxHeldMessageCount {
		c.invitation.messages = append(c.invitation.messages, bytes.Clone(message))
	}
	return err
}

func (c *Call) advanceQueue(now clock.Time) {
	q, p := c.queue, c.phone
	switch state, cause := p.lifecycle.GetState(); {
	case state == lifecycle.StateOffline || state == lifecycle.StateLoggingOut:
		c.endInQueue(now, OutcomeRejected, getOfflineReason(cause))
		return
	case q.attempt != nil: // The hotline must not refer the call again before that outcome.
	case now >= q.deadline:
		c.endInQueue(now, OutcomeTimedOut, ReasonQueueTimeout)
		return
	case now >= q.rejoinTime:
		c.rejoinQueue(now)
	}
	if q.position == 0 {
		return
	}
	status := QueueStatus{QueueWaiting, q.position}
	if q.attempt != nil {
		status.State = QueueRinging
	} else if !q.isConnected || q.isSilent {
		status.State = QueueReconnecting
	}
	c.setQueueStatus(status)
}

func (c *Call) rejoinQueue(now clock.Time) {
	id, err := c.phone.core.Call(now, phone.Attempt{
		Callee: c.peer.Address.value.ID, CalleeHome: c.peer.Address.value.Home, WithholdCallerID: c.invitation.isWithheld, IsAuxiliary: true,
		Description: hotline.Message{Kind: hotline.KindRejoin, Ticket: c.queue.ticket}.Encode(), Timeout: timing.HotlineRequestTimeout,
	})
	switch {
	case err == nil:
		c.queue.rejoinTime = clock.Never
		c.setCoreID(id)
	case c.queue.position == 0: // For example, overload has refused the wake, and the phone sleeps again.
		c.endInQueue(now, OutcomeBusy, ReasonOverload)
	default:
		c.queue.rejoinTime = now.Add(timing.QueueRetryInterval)
	}
}

func getOfflineReason(cause error) Reason {
	switch {
	case errors.Is(cause, ErrSuperseded):
		return ReasonSuperseded
	case errors.Is(cause, ErrDenied):
		return ReasonDenied
	case cause == nil:
		return ReasonLoggedOut
	default:
		return ReasonPowerOff
	}
}
