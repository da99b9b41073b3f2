package console

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// trackedCall is a call and how much of it has been reported.
type trackedCall struct {
	*client.Call
	number int
	// description is this phone's own, with which it answers the peer's updates.
	description                                                  string
	isIncoming                                                   bool
	hasReportedRinging, hasReportedConnected, hasReportedSilence bool
	reportedQueueStatus                                          client.QueueStatus
}

// callNotice tells the session that call has changed.
type callNotice struct {
	call *trackedCall
	// offer is the peer's description update, if hasOffer is set.
	offer                []byte
	hasOffer, isReverted bool
}

// watchCall sends a notice for each change of call, until it ends.
func (s *session) watchCall(ctx context.Context, call *trackedCall) {
	ringing, decided := call.Ringing(), call.Decided()
	for notice := (callNotice{call: call}); ; {
		_, silenceChanged := call.GetPeerSilence()
		_, queueChanged := call.GetQueueStatus()
		hasEnded := call.GetEndReason() != ""
		select {
		case s.callNotices <- notice:
		case <-ctx.Done():
			return
		}
		if hasEnded {
			return
		}
		notice = callNotice{call: call}
		select {
		case <-ringing:
			ringing = nil
		case <-decided:
			decided = nil
		case notice.offer, notice.hasOffer = <-call.Offers():
		case _, notice.isReverted = <-call.Reverted():
		case <-silenceChanged:
		case <-queueChanged:
		case <-call.Done():
		case <-ctx.Done():
		}
	}
}

func (s *session) handleCallNotice(notice callNotice) {
	s.reportCalls()
	// AnswerUpdate fails if the call has ended or the offer has timed out.
	if call := notice.call; notice.hasOffer && call.AnswerUpdate([]byte(call.description)) == nil {
		s.emitUpdate(call, notice.offer)
	} else if notice.isReverted && slices.Contains(s.calls, call) {
		s.emitUpdate(call, call.GetPeerDescription())
	}
}

// endNow hangs up without waiting for the peer's acknowledgment.
func (c *trackedCall) endNow() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = c.HangUp(ctx)
}

func (s *session) trackCall(ctx context.Context, call *client.Call) *trackedCall {
	s.callCount++
	tracked := &trackedCall{Call: call, number: s.callCount}
	s.calls = append(s.calls, tracked)
	s.goroutines.Go(func() { s.watchCall(ctx, tracked) })
	return tracked
}

func (s *session) trackOutgoingCall(ctx context.Context, call *client.Call, description string, isWithheld bool) {
	tracked := s.trackCall(ctx, call)
	if tracked.description, s.lastCallee = description, call.GetPeer().Address; isWithheld {
		s.lastCallee = client.Address{}
	}
	s.emit(s.newCallEvent(eventCalling, tracked))
}

func (s *session) trackIncomingCall(ctx context.Context, call *client.Call) {
	s.reportCalls()
	s.isInputPaused = false // A woken phone rings before its login is acknowledged.
	tracked := s.trackCall(ctx, call)
	tracked.isIncoming, tracked.hasReportedRinging, s.lastCaller = true, true, call.GetPeer()
	report := s.newCallEvent(eventIncoming, tracked)
	report.IsCallback = call.IsCallback()
	report.setDescription(call.GetPeerDescription())
	if s.emitReliably(report) {
		_ = call.Acknowledge() // After Close, the next session reports the call.
	}
}

// reportCalls emits what has happened to each call, and removes those that have ended.
func (s *session) reportCalls() { s.calls = slices.DeleteFunc(s.calls, s.reportProgress) }

func (s *session) reportProgress(call *trackedCall) (hasEnded bool) {
	// Reading the stages from last to first ensures that a later one is never reported alone.
	endReason, result := call.GetEndReason(), call.GetResult()
	select {
	case <-call.Ringing():
		if !call.hasReportedRinging {
			call.hasReportedRinging = true
			s.emit(s.newCallEvent(eventRinging, call))
		}
	default:
	}
	s.reportQueueStatus(call)
	if isSilent, _ := call.GetPeerSilence(); isSilent != call.hasReportedSilence {
		name := eventResponsive
		call.hasReportedSilence = isSilent
		if isSilent {
			name = eventSilent
		}
		s.emit(s.newCallEvent(name, call))
	}
	if result.Outcome == client.OutcomeConnected && !call.hasReportedConnected {
		call.hasReportedConnected = true
		report := s.newCallEvent(eventConnected, call)
		if !call.isIncoming {
			report.setDescription(call.GetPeerDescription())
		}
		s.emit(report)
	}
	if endReason != "" {
		report := s.newCallEvent(eventEnded, call)
		report.Outcome, report.Reason, report.IsCutOff = result.Outcome, string(endReason), call.IsCutOff()
		s.emit(report)
	}
	return endReason != ""
}

func (s *session) newCallEvent(name eventName, call *trackedCall) *event {
	report := s.newPeerEvent(name, call.GetPeer())
	report.Call, report.CallID, report.Direction = call.number, call.GetID(), "outgoing"
	if call.isIncoming {
		report.Direction = "incoming"
	}
	return report
}

func (s *session) newPeerEvent(name eventName, peer client.Peer) *event {
	report := &event{Event: name, Address: peer.Address, DisplayName: peer.DisplayName, IsWithheld: peer.IsWithheld, Hotline: peer.Hotline}
	if !peer.IsWithheld {
		report.Contact = s.Contacts.GetBook().FindName(peer.Address)
	}
	return report
}

func (s *session) emitUpdate(call *trackedCall, description []byte) {
	report := s.newCallEvent(eventUpdated, call)
	report.setDescription(description)
	s.emit(report)
}

func (s *session) chooseDescription(request *request) string {
	if request.Description != nil {
		return *request.Description
	}
	return s.Description
}

func (s *session) placeCall(ctx context.Context, request *request) error {
	callee, err := s.resolvePeer(request)
	if err != nil {
		return err
	}
	options := client.DialOptions{Timeout: timing.DialTimeout, WithholdCallerID: request.Withhold}
	if request.Timeout != "" {
		options.Timeout, err = time.ParseDuration(request.Timeout)
		if err != nil || options.Timeout <= 0 || options.Timeout > timing.MaxAttempt {
			return fmt.Errorf("timeout is %q, expected a duration such as \"30s\", of at most %s", request.Timeout, timing.MaxAttempt)
		}
	}
	if slices.ContainsFunc(s.calls, func(call *trackedCall) bool { return !call.hasReportedSilence }) {
		return errors.New("a call is in progress; hang up first")
	}
	description := s.chooseDescription(request)
	var call *client.Call
	dialCallee := func() (err error) {
		call, err = s.Phone.Dial(ctx, callee, []byte(description), options)
		return err
	}
	request.handleSuccess = func() { s.trackOutgoingCall(ctx, call, description, request.Withhold) }
	if status, _ := s.Phone.GetStatus(); status.State != client.StateOnline && status.State != client.StateReconnecting {
		return s.runWithPausedInput(request, dialCallee) // Dial may wait for a wake.
	}
	if err := dialCallee(); err != nil {
		return err
	}
	request.handleSuccess()
	return nil
}

// findCall returns the call that request names, or else the newest.
func (s *session) findCall(request *request) (*trackedCall, error) {
	if len(s.calls) == 0 {
		return nil, errors.New("no call is in progress")
	}
	for _, call := range slices.Backward(s.calls) {
		if request.Call == 0 || request.Call == call.number {
			return call, nil
		}
	}
	return nil, fmt.Errorf("call %d is not in progress", request.Call)
}

func (s *session) answerCall(ctx context.Context, request *request) error {
	call, err := s.findCall(request)
	if err != nil {
		return err
	}
	if !call.isIncoming || call.hasReportedConnected {
		return errors.New("no incoming call is ringing")
	}
	description := s.chooseDescription(request)
	if call.description = description; call.IsCallback() {
		return s.acceptCallback(ctx, request, call)
	}
	return s.runInBackground(request, func() error { return call.Answer(ctx, []byte(description)) })
}

func (s *session) rejectCall(_ context.Context, request *request) error {
	call, err := s.findCall(request)
	if err != nil {
		return err
	}
	return call.Reject()
}

func (s *session) cancelCall(_ context.Context, request *request) error {
	call, err := s.findCall(request)
	if err != nil {
		return err
	}
	return call.Cancel()
}

func (s *session) hangUpCall(_ context.Context, request *request) error {
	call, err := s.findCall(request)
	if err == nil {
		call.endNow()
	}
	return err
}

func (s *session) updateCall(ctx context.Context, request *request) error {
	call, err := s.findCall(request)
	if err != nil {
		return err
	}
	if request.Description == nil {
		return errors.New("update needs a description")
	}
	var answer []byte
	request.handleSuccess = func() {
		call.description = *request.Description
		s.emitUpdate(call, answer)
	}
	return s.runInBackground(request, func() (err error) {
		answer, err = call.Update(ctx, []byte(*request.Description))
		return err
	})
}
