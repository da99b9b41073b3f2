package sipgateway

import (
	"context"
	"regexp"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
)

var (
	connectionLinePattern = regexp.MustCompile(`(?m)^c=[^\r\n]*`)
	// transportLinePattern matches the other lines that would direct media or ICE checks to an address.
	transportLinePattern = regexp.MustCompile(`(?m)^a=(?:rtcp:|candidate:|ice-).*\n?`)
)

// deriveHoldAnswer accepts the streams of offer, and gives them no destination (RFC 3264, 8.4).
func deriveHoldAnswer(offer []byte) []byte {
	answer := transportLinePattern.ReplaceAllLiteral(deriveAnswer(offer, offer), nil)
	return connectionLinePattern.ReplaceAllLiteral(answer, []byte("c=IN IP4 0.0.0.0"))
}

// acceptCallback continues the dialog of a hotline's callback with a new call to that hotline, and returns when it has ended.
// The operator may answer later than the softphone waits for an ACK, so the softphone is on hold until a re-INVITE.
func (s *session) acceptCallback(ctx context.Context) {
	callback, offer := s.call, s.atSoftphone.softphone
	s.atSoftphone.peer = deriveHoldAnswer(offer)
	s.atPeer = s.atSoftphone
	if s.isAnswerDue() {
		s.takePendingInvite().sendAcknowledgment(s.translator.translateForSoftphone(s.atSoftphone.peer))
	}
	dialCtx, cancelDial := context.WithCancel(ctx)
	defer cancelDial()
	var call *client.Call
	dialReturned := make(chan struct{})
	s.callDone = make(chan struct{}) // The end of callback is not that of the dialog.
	s.startPeerOperation(func() error {
		defer close(dialReturned)
		translated, err := s.translator.translateForPeer(dialCtx, offer)
		if err == nil {
			call, err = callback.AcceptCallback(dialCtx, translated)
		}
		return err
	}, func(err error) {
		if err != nil {
			s.endCause = err
			return
		}
		s.call, s.callDone = call, call.Done()
		s.waitForOperator(dialCtx)
	})
	s.relayCall(ctx)
	cancelDial()
	<-dialReturned
	if call != nil {
		s.call = call
	} else {
		s.endUnansweredCall(ctx, callback.ReportGone) // A hang-up would decline the callback, and so withdraw its request.
	}
}

func (s *session) waitForOperator(ctx context.Context) {
	call := s.call
	s.startPeerOperation(func() error {
		_, err := call.WaitOutcome(ctx)
		return err
	}, func(error) {
		switch answer := call.GetPeerDescription(); {
		case call.GetResult().Outcome != client.OutcomeConnected:
		case !s.gateway.config.DirectMedia && mediarelay.IsWebRTC(answer):
			s.endCause = errWebRTCPeer
		default:
			s.atPeer.peer, s.hasPeerChosenDirections = answer, false
			s.requestCorrection(sideSoftphone)
		}
	})
}
