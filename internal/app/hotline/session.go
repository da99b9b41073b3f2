package hotline

import (
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
)

// maxPendingEffects exceeds the updates of a position during the timeout of an answer.
const maxPendingEffects = 64

// session is the call of one caller in the queue.
type session struct {
	id      queue.SessionID
	call    *client.Call
	effects chan queue.Effect
	// hasTicket is set if the caller had a ticket before this call.
	hasTicket bool
}

// addEffect never waits. It leaves room for a referral and a verdict, because a later position replaces one that is dropped.
func (s *session) addEffect(effect queue.Effect) {
	if effect.Kind != queue.EffectPosition || len(s.effects) < maxPendingEffects/2 {
		select {
		case s.effects <- effect:
		default:
		}
	}
}

func (t *term) startSession(call *client.Call, address string, ticketKey hotline.Key, answerDelay time.Duration) {
	s := &session{call: call, effects: make(chan queue.Effect, maxPendingEffects), hasTicket: ticketKey != 0}
	t.updateQueue(func(now time.Time) {
		t.lastSessionID++
		s.id, t.sessions[t.lastSessionID] = t.lastSessionID, s
		t.queue.Join(now, s.id, address, ticketKey)
	})
	t.goroutines.Go(func() {
		t.sendEffects(s, answerDelay)
		hasLeft := s.hasCallerLeft()
		t.updateQueue(func(now time.Time) {
			t.queue.Leave(now, s.id, hasLeft)
			delete(t.sessions, s.id)
		})
		t.closeCall(call)
	})
}

// hasCallerLeft reports whether the call has ended in a way after which its caller does not return.
func (s *session) hasCallerLeft() bool {
	switch s.call.GetEndReason() {
	case client.ReasonPeerHangup, client.ReasonGone:
		return true
	case client.ReasonCancelled, client.ReasonTimeout: // A phone with a ticket repeats an attempt that has failed.
		return !s.hasTicket
	default:
		return false
	}
}

// takeFirstEffect returns the latest effect after delay. A referral does not wait.
func (t *term) takeFirstEffect(s *session, delay time.Duration) queue.Effect {
	effect := <-s.effects
	for timeout := time.After(delay); effect.Kind != queue.EffectReferral; {
		select {
		case effect = <-s.effects:
		case <-timeout:
			return effect
		case <-s.call.Done():
			return effect
		case <-t.ctx.Done():
			return effect
		}
	}
	return effect
}

// sendEffects returns after a verdict, or when the call or the term has ended.
func (t *term) sendEffects(s *session, answerDelay time.Duration) {
	first := t.encodeEffect(s, t.takeFirstEffect(s, answerDelay))
	if t.answerCall(s.call, first); first.Kind == hotline.KindVerdict {
		return
	}
	t.goroutines.Go(func() { t.receiveMessages(s) })
	_, silenceChanged := s.call.GetPeerSilence()
	for {
		select {
		case effect := <-s.effects:
			if err := s.call.SendMessage(t.encodeEffect(s, effect).Encode()); err != nil {
				_ = s.call.HangUp(t.ctx) // The caller returns with its ticket.
				return
			}
			if effect.Kind == queue.EffectVerdict {
				return
			}
		case <-silenceChanged:
			var isSilent bool
			isSilent, silenceChanged = s.call.GetPeerSilence()
			t.updateQueue(func(now time.Time) { t.queue.SetSilent(now, s.id, isSilent) })
		case <-s.call.Done():
			return
		case <-t.ctx.Done():
			return
		}
	}
}

func (t *term) encodeEffect(s *session, effect queue.Effect) hotline.Message {
	if effect.Kind == queue.EffectVerdict {
		return hotline.Message{Kind: hotline.KindVerdict, Verdict: effect.Verdict}
	}
	status := hotline.Message{Kind: hotline.KindStatus, Ticket: t.keys.sealTicket(effect.Key), Position: uint32(effect.Position)}
	if status.Serial = effect.Serial; effect.Kind != queue.EffectReferral {
		return status
	}
	operator, err := client.ParseAddress(effect.Address)
	if err == nil {
		status.RingTimeout = t.config.RingTimeout
		status.Data, err = t.phone.CreateReferral(operator, hotline.Note{Serial: effect.Serial, Key: effect.AnswerKey}.Encode())
	}
	if err != nil {
		t.config.Logger.Warn("cannot refer a caller to an operator", "error", err)
		t.updateQueue(func(now time.Time) { t.queue.HandleResult(now, s.id, effect.Serial, hotline.ResultUnreachable) })
	}
	return status
}

// receiveMessages discards the messages of the caller's application, which its phone sends again to each operator.
func (t *term) receiveMessages(s *session) {
	for {
		data, err := s.call.ReceiveMessage(t.ctx)
		if err != nil {
			return
		}
		switch message := hotline.Parse(data); message.Kind {
		case hotline.KindDialing:
			t.updateQueue(func(now time.Time) { t.queue.HandleDialing(now, s.id, message.Serial) })
		case hotline.KindMediaRejection:
			t.updateQueue(func(time.Time) { t.queue.HandleMediaRejection(s.id, message.Serial) })
		case hotline.KindResult:
			t.updateQueue(func(now time.Time) { t.queue.HandleResult(now, s.id, message.Serial, message.Result) })
		default:
		}
	}
}
