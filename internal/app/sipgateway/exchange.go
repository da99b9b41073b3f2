package sipgateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxCorrectionCount ends the corrections between two sides that change their description in every answer.
	maxCorrectionCount = 4
	// maxRetryCount bounds the repetitions of a re-INVITE that the softphone defers.
	maxRetryCount = 8
	// maxRefreshCount bounds the session refreshes that the softphone refuses in one interval (RFC 4028, 10).
	maxRefreshCount = 5
)

type side uint8

const (
	sideNone side = iota
	sidePeer
	sideSoftphone
)

// exchanges is the state of a session's offer/answer exchanges, of which one runs at a time.
//
// SIP and the overlay can disagree on the result of one: after a CANCEL, an answer in an ACK, or an answer
// to an offer that has expired. The gateway then corrects the outdated side by offering it the other
// side's description, and alternates until an answer changes nothing.
type exchanges struct {
	// requestCancelled is closed by a CANCEL of bridge.pendingRequest.
	requestCancelled <-chan struct{}
	requestTimeout   <-chan time.Time
	// forwardedRequest is the last request whose offer went to the peer.
	forwardedRequest *serverTransaction
	// minSessionInterval is the Min-SE of the softphone's last 422, or zero.
	minSessionInterval time.Duration
	// peerResult is non-nil while an operation awaits the peer. It delivers the function that completes it.
	peerResult chan func()
	// peerOffer awaits the softphone's answer. inviteOffer is that of bridge.pendingInvite.
	peerOffer, inviteOffer  *[]byte
	inviteTimeout, retryDue <-chan time.Time
	retryCount              int
	outdatedSide            side
	correctionCount         int
	// needsRefresh requests a re-INVITE even if no description has changed.
	needsRefresh bool
	// needsAllocations requests an update that replaces a lost TURN allocation.
	needsAllocations bool
	// moveDue sets needsAllocations, no sooner than timing.TURNMoveInterval after moveTime, the last such update.
	moveDue  <-chan time.Time
	moveTime time.Time
}

func (e *exchanges) requestCorrection(outdatedSide side) {
	e.outdatedSide, e.correctionCount = outdatedSide, 0
}

func (s *session) startNextExchange(ctx context.Context) {
	if s.pendingRequest != nil {
		s.processRequest(ctx)
	}
	if s.pendingInvite != nil || s.accepted != nil || s.retryDue != nil {
		return
	}
	if s.peerResult == nil {
		s.startDueExchange(ctx)
	}
	if s.needsRefresh && s.peerResult != nil && s.pendingRequest == nil && s.peerOffer == nil {
		s.sendReinvite(new(s.atSoftphone.peer)) // The session could expire before the peer responds.
	}
}

// startDueExchange requires that no exchange is in progress.
func (s *session) startDueExchange(ctx context.Context) {
	mayCorrect := s.outdatedSide != sideNone && s.correctionCount < maxCorrectionCount
	isPeerOutdated, isSoftphoneOutdated := !isSameDescription(s.atPeer.softphone, s.atSoftphone.softphone), s.isSoftphoneOutdated()
	switch {
	case s.peerOffer != nil:
		s.sendReinvite(s.peerOffer)
	case mayCorrect && isPeerOutdated && (s.outdatedSide == sidePeer || !isSoftphoneOutdated):
		s.sendUpdate(ctx, s.atSoftphone.softphone, s.completeCorrection)
	case mayCorrect && isSoftphoneOutdated:
		s.correctionCount++
		s.sendReinvite(new(s.atPeer.peer))
	case s.needsRefresh:
		s.requestCorrection(sideNone)
		s.sendReinvite(new(s.atPeer.peer))
	case s.needsAllocations:
		s.moveMedia(ctx)
	}
}

// moveMedia offers the peer new allocations, after a TURN server's failure or a change of network.
func (s *session) moveMedia(ctx context.Context) {
	s.needsAllocations, s.moveTime = false, time.Now()
	s.sendUpdate(ctx, s.atPeer.softphone, func(err error) {
		if err != nil {
			s.gateway.config.Logger.Warn("cannot restore the call's media", "error", err)
			s.needsAllocations = true
			s.scheduleUpdateRetry()
		} else {
			s.requestCorrection(sideSoftphone)
		}
	})
}

// startPeerOperation runs operation on another goroutine, and then complete on that of the session.
func (s *session) startPeerOperation(operation func() error, complete func(error)) {
	result := make(chan func(), 1)
	s.peerResult = result
	s.gateway.goroutines.Go(func() {
		err := operation()
		result <- func() { complete(err) }
	})
}

func (s *session) sendUpdate(ctx context.Context, offer []byte, complete func(error)) {
	var answer []byte
	descriptionAtStart := s.atSoftphone.softphone
	s.startPeerOperation(func() error {
		translated, err := s.translator.translateForPeer(ctx, offer)
		if err == nil {
			answer, err = s.call.Update(ctx, translated)
		}
		return err
	}, func(err error) {
		if err == nil {
			s.atPeer, s.hasPeerChosenDirections = descriptionPair{softphone: offer, peer: answer}, false
		}
		complete(err)
		if current := s.atSoftphone.softphone; !isSameDescription(current, descriptionAtStart) && !isSameDescription(current, s.atPeer.softphone) {
			s.outdatedSide = sidePeer // A refresh has changed the softphone's description meanwhile.
		}
	})
}

// completeCorrection repeats an update that did not reach the peer for as long as the call lasts.
func (s *session) completeCorrection(err error) {
	isRefused := errors.Is(err, client.ErrUpdateRejected) || errors.Is(err, client.ErrRevealsAddress) || errors.Is(err, client.ErrDescriptionTooLarge)
	if err != nil && !isRefused {
		s.scheduleUpdateRetry()
		return
	}
	s.correctionCount++
	s.outdatedSide = sideSoftphone
	if isRefused && !s.isSoftphoneOutdated() {
		s.outdatedSide = sideNone
	}
}

func (s *session) scheduleUpdateRetry() {
	s.retryDue = time.After(sip.T1 + rand.N(timing.SIPGlareMaxDelay))
}

func (s *session) isSoftphoneOutdated() bool {
	return !isSameDescription(s.atSoftphone.peer, s.atPeer.peer)
}

// isAnswerDue reports whether the ACK of the first INVITE, which had no offer, awaits the peer's description.
func (s *session) isAnswerDue() bool { return s.pendingInvite != nil && s.pendingInvite.isInitial }

func (s *session) sendDueAnswer(answer []byte) {
	s.takePendingInvite().sendAcknowledgment(s.translator.translateForSoftphone(answer))
	s.atSoftphone.peer = answer
}

func (s *session) handlePeerOffer(ctx context.Context, offer []byte) {
	switch {
	case len(offer) == 0:
		_ = s.call.RejectUpdate() // It fails only if the call or the offer has ended.
	case s.isAnswerDue():
		s.sendDueAnswer(offer)
		s.peerOffer = &offer
		s.answerPeer(ctx)
	default:
		s.peerOffer, s.retryCount = &offer, 0
	}
}

// answerPeer reports to the peer that the softphone has applied its offer.
func (s *session) answerPeer(ctx context.Context) {
	offer, answer := s.peerOffer, s.atSoftphone.softphone
	s.startPeerOperation(func() (err error) {
		answer, err = s.translator.translateForPeer(ctx, answer)
		return err
	}, func(err error) {
		if s.peerOffer == offer {
			s.completeAnswer(answer, err)
		} else { // A newer offer has replaced it, which the softphone may reject.
			s.requestCorrection(sideSoftphone)
		}
	})
}

func (s *session) completeAnswer(answer []byte, err error) {
	s.peerOffer = nil
	if err == nil {
		err = s.call.AnswerUpdate(answer)
	}
	if err != nil {
		s.gateway.config.Logger.Warn("cannot deliver the softphone's answer", "error", err)
		_ = s.call.RejectUpdate()
		s.requestCorrection(sideSoftphone)
		return
	}
	s.hasPeerChosenDirections = s.hasPeerChosenDirections || !hasSameDirections(s.atPeer.peer, s.atSoftphone.peer)
	s.atPeerBeforeAnswer, s.atPeer = s.atPeer, s.atSoftphone
}

func (s *session) sendReinvite(offer *[]byte) {
	description := s.translator.translateForSoftphone(*offer)
	if len(description) == 0 { // The peer has never sent one.
		description = rejectStreams(s.atSoftphone.softphone)
	}
	headers := s.timer.listHeaders(nil)
	if s.minSessionInterval > 0 {
		headers = append(headers, newMinIntervalHeader(s.minSessionInterval))
	}
	s.pendingInvite = s.sendInvite(&s.dialog, description, headers...)
	s.inviteOffer, s.inviteTimeout = offer, time.After(timing.SIPTransactionTimeout+sip.T1)
}

func (s *session) takePendingInvite() *clientInvite {
	invite := s.pendingInvite
	s.pendingInvite, s.inviteTimeout = nil, nil
	return invite
}

func (s *session) handleInviteResponse(ctx context.Context, event inviteResponse) {
	response := event.response
	if event.invite != s.pendingInvite || s.isAnswerDue() || response != nil && response.IsProvisional() {
		return
	}
	s.takePendingInvite()
	if response == nil || isDialogGone(response) {
		s.endCause = errSoftphoneGone
		return
	}
	s.liveness.recordActivity()
	delay, isDeferred := getRetryDelay(response, s.isIncoming)
	if interval := getMinInterval(response); interval > s.timer.interval && s.timer.interval > 0 { // RFC 4028, 7.4.
		s.timer.interval, s.minSessionInterval, delay, isDeferred = interval, interval, 0, true
	}
	if isDeferred && s.retryCount < maxRetryCount {
		s.retryCount, s.retryDue = s.retryCount+1, time.After(delay)
		return
	}
	s.retryCount, s.needsRefresh = 0, false
	if !response.IsSuccess() {
		s.failReinvite()
		return
	}
	s.dialog.applySuccess(response, false)
	event.invite.sendAcknowledgment(nil)
	s.startTimer(parseSessionTimer(response))
	s.atSoftphone.peer = *s.inviteOffer
	if answer := getDescription(response); len(answer) > 0 {
		s.atSoftphone.softphone = answer
	}
	if s.inviteOffer == s.peerOffer {
		s.answerPeer(ctx)
	} else {
		s.outdatedSide = sidePeer
	}
}

func (s *session) failReinvite() {
	if s.inviteOffer == s.peerOffer {
		s.peerOffer = nil
		_ = s.call.RejectUpdate()
	} else if !isSameDescription(*s.inviteOffer, s.atSoftphone.peer) { // A refused refresh cancels no correction.
		s.outdatedSide = sideNone
	}
}

func (s *session) handleInviteTimeout() {
	if s.isAnswerDue() && s.isCallback { // It puts the softphone on hold.
		s.sendDueAnswer(s.atSoftphone.peer)
		return
	}
	if s.isAnswerDue() {
		s.takePendingInvite().sendAcknowledgment(rejectStreams(s.atSoftphone.softphone))
		return
	}
	// The re-INVITE got only a provisional response. A 2xx may cross the CANCEL, so a refresh follows.
	s.takePendingInvite().abandon(true)
	s.needsRefresh = s.inviteOffer == s.peerOffer
	s.retryDue = time.After(timing.SIPResponseTimeout)
	s.failReinvite()
}

// getRetryDelay reports whether response asks to repeat a re-INVITE, and when (RFC 3261, 14.1 and 14.2).
func getRetryDelay(response *sip.Response, ownsCallID bool) (time.Duration, bool) {
	if response.StatusCode == statusRequestPending.code {
		if ownsCallID {
			return timing.SIPGlareOwnerMinDelay + rand.N(timing.SIPGlareOwnerMaxDelay-timing.SIPGlareOwnerMinDelay), true
		}
		return rand.N(timing.SIPGlareMaxDelay), true
	}
	text := strings.Join(listValues(response, "Retry-After"), ",") + ";"
	delay, isValid := parseSeconds(text[:strings.IndexAny(text, "(;")])
	return delay, isValid && response.StatusCode == statusInternalError.code && delay <= timing.SIPMaxRetryAfter
}
