package sipgateway

import (
	"context"
	"regexp"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway/mediarelay"
	"github.com/vanterra/mist/internal/protocol/timing"
)

var (
	connectionLinePattern = regexp.MustCompile(`(?m)^c=[^\r\n]*`)
	// transportLinePattern matches the other lines that would direct media or ICE checks to an address.
	transportLinePattern = regexp.MustCompile(`(?m)^a=(?:rtcp:|candidate:|ice-).*\n?`)
)

// deriveHoldAnswer accepts the streams of offer, and gives them no destination (RFC 3264, 8.4). It has no SDES key,
// because only the operator has that, and baresip ignores every key after the first.
func deriveHoldAnswer(offer []byte) []byte {
	answer := cryptoLinePattern.ReplaceAllLiteral(transportLinePattern.ReplaceAllLiteral(deriveAnswer(offer, offer), nil), nil)
	return connectionLinePattern.ReplaceAllLiteral(answer, []byte("c=IN IP4 0.0.0.0"))
}

// acceptCallback continues the dialog of a hotline's callback with a new call to that hotline, and returns when it has ended.
// The operator may answer later than the softphone waits for an ACK, so the softphone is on hold until a re-INVITE.
// A softphone may refuse a hold without its SDES key (RFC 4568, 7.1.3), so its ACK first waits for the operator.
func (s *session) acceptCallback(ctx context.Context) {
	callback, offer := s.call, s.atSoftphone.softphone
	s.atSoftphone.peer = deriveHoldAnswer(offer)
	s.atPeer, s.isCallback = s.atSoftphone, true
	if s.isAnswerDue() && cryptoLinePattern.Match(offer) {
		s.inviteTimeout = time.After(timing.SIPTransactionTimeout - 2*sip.T2)
	} else if s.isAnswerDue() {
		s.sendDueAnswer(s.atSoftphone.peer)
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
			if s.isAnswerDue() {
				s.sendDueAnswer(answer)
			}
			s.requestCorrection(sideSoftphone)
		}
	})
}
