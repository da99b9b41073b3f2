package console

import (
	"context"
	"errors"
	"fmt"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const callbackHint = `; type "callback" to be called back`

var operatorStates = map[string]client.OperatorState{
	"sign-in": client.OperatorAvailable, "pause": client.OperatorPaused, "sign-out": client.OperatorSignedOut,
}

// resolveHotline returns the peer of request, or else fallback unless that is zero.
func (s *session) resolveHotline(request *request, fallback client.Address) (client.Address, error) {
	if request.Peer == "" && !fallback.IsZero() {
		return fallback, nil
	}
	return s.resolvePeer(request)
}

// runHotlineRequest bounds the wait for a hotline's confirmation.
func (s *session) runHotlineRequest(ctx context.Context, request *request, timeoutMessage string, operation func(context.Context) error) error {
	return s.runInBackground(request, func() error {
		ctx, cancel := context.WithTimeout(ctx, timing.HotlineRequestTimeout)
		defer cancel()
		if err := operation(ctx); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		return fmt.Errorf("the hotline has not answered in %s; %s", timing.HotlineRequestTimeout, timeoutMessage)
	})
}

func (s *session) setOperatorState(ctx context.Context, request *request) error {
	status, _ := s.Phone.GetStatus()
	if request.Command != "sign-in" && status.Operator.Hotline.IsZero() {
		return errors.New("you have not signed in at a hotline")
	}
	hotline, err := s.resolveHotline(request, status.Operator.Hotline)
	if err != nil {
		return err
	}
	return s.runHotlineRequest(ctx, request, "the new state applies to this phone, which keeps telling it", func(ctx context.Context) error {
		return s.Phone.SetOperatorState(ctx, hotline, operatorStates[request.Command])
	})
}

func (s *session) requestCallback(ctx context.Context, request *request) error {
	if request.Peer == "" && s.lastCallee.IsZero() {
		return errors.New("a callback gives the hotline your address; to accept that, name the hotline: callback HOTLINE")
	}
	hotline, err := s.resolveHotline(request, s.lastCallee)
	if err != nil {
		return err
	}
	return s.runHotlineRequest(ctx, request, "it may lack your request, so try again", func(ctx context.Context) error {
		return s.Phone.RequestCallback(ctx, hotline)
	})
}

func (s *session) acceptCallback(ctx context.Context, request *request, callback *trackedCall) error {
	var call *client.Call
	callback.hasReportedConnected = true // Only the new call connects to a person.
	description := callback.description
	request.handleSuccess = func() {
		s.reportCalls()
		s.trackOutgoingCall(ctx, call, description, false)
	}
	return s.runInBackground(request, func() (err error) {
		call, err = callback.AcceptCallback(ctx, []byte(description))
		return err
	})
}

func (s *session) reportQueueStatus(call *trackedCall) {
	if status, _ := call.GetQueueStatus(); status != call.reportedQueueStatus && status.State != "" {
		report := s.newCallEvent(eventQueue, call)
		call.reportedQueueStatus, report.State, report.Position = status, string(status.State), status.Position
		s.emit(report)
	}
}

func (s *session) newOperatorEvent(status client.OperatorStatus) *event {
	report := s.newPeerEvent(eventOperator, client.Peer{Address: status.Hotline})
	report.State, report.Reason, report.IsConfirmed = string(status.State), string(status.Reason), status.IsConfirmed
	return report
}

func formatQueueStatus(e *event) string {
	switch client.QueueState(e.State) {
	case client.QueueRinging:
		return "Calling an operator."
	case client.QueueReconnecting:
		return fmt.Sprintf("Reconnecting to the hotline. You keep position %d.", e.Position)
	default:
		return fmt.Sprintf("You are at position %d in the hotline's queue%s.", e.Position, callbackHint)
	}
}

func formatOperatorStatus(e *event) string {
	switch {
	case !e.IsConfirmed:
		return "Telling the hotline that you are " + map[client.OperatorState]string{
			client.OperatorAvailable: "available.", client.OperatorPaused: "paused.", client.OperatorSignedOut: "signed out.",
		}[client.OperatorState(e.State)]
	case e.Reason == string(client.OperatorUnanswered):
		return "\aPaused, because you have missed three of the hotline's calls. Type \"sign-in\" to continue."
	case e.Reason == string(client.OperatorNotListed):
		return "Signed out, because you are no operator of " + formatPeer(e)
	case e.State == string(client.OperatorAvailable):
		return "Signed in as an operator of " + formatPeer(e)
	case e.State == string(client.OperatorPaused):
		return "Paused. Type \"sign-in\" to take the hotline's calls again."
	default:
		return "Signed out of the hotline."
	}
}
