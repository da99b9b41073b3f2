package hotline

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline/queue"
	"github.com/vanterra/mist/internal/protocol/hotline"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// term is one period in which the instance is active. Its goroutines end with it.
type term struct {
	*Hotline
	ctx        context.Context
	goroutines sync.WaitGroup
}

// serve runs one term, which starts with earlyCall unless that is nil. It returns why the phone has gone offline.
func (h *Hotline) serve(ctx context.Context, earlyCall *client.Call) error {
	h.setRole(RoleActive)
	defer h.setRole(RoleStarting)
	ctx, cancel := context.WithCancel(ctx)
	t := &term{Hotline: h, ctx: ctx}
	defer t.goroutines.Wait()
	defer cancel()
	ticker := time.NewTicker(timing.HotlineTick)
	defer ticker.Stop()
	t.goroutines.Go(t.checkReachability)
	t.goroutines.Go(t.followCuts)
	if earlyCall != nil {
		t.handleCall(earlyCall)
	}
	for {
		status, statusChanged := h.phone.GetStatus()
		if status.State == client.StateOffline {
			return cmp.Or(status.Err, client.ErrNotOnline)
		}
		if status.DroppedCallCount > 0 {
			_ = h.phone.AcknowledgeDroppedCalls(status.DroppedCallCount) // It fails only for a closed phone.
		}
		select {
		case call, isOpen := <-h.phone.Incoming():
			if isOpen {
				t.handleCall(call)
			}
		case <-h.phone.MissedCalls(): // Its caller has asked for no callback.
		case <-ticker.C:
			t.updateQueue(h.queue.Advance)
		case <-statusChanged:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkReachability notices an outage of the hotline's lighthouses, which the phone's status does not show.
func (t *term) checkReachability() {
	for t.ctx.Err() == nil {
		t.mutex.Lock()
		delay := timing.RegistrationCheckInterval - time.Since(t.reachableTime)
		t.mutex.Unlock()
		if delay > 0 {
			sleep(t.ctx, delay)
			continue
		}
		if t.checkRegistration(timing.RegistrationCheckTimeout) == nil {
			t.recordReachability()
		}
		sleep(t.ctx, timing.HotlineTick)
	}
}

func (t *term) checkRegistration(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	return t.phone.CheckRegistration(ctx)
}

// followCuts tells the queue which operators are behind a cut. It cannot take a caller's word for that.
func (t *term) followCuts() {
	for ; t.ctx.Err() == nil; sleep(t.ctx, timing.ProfileRefreshInterval) {
		cutOff := slices.DeleteFunc(slices.Clone(*t.operators.Load()), func(operator string) bool {
			address, err := client.ParseAddress(operator)
			return err != nil || !t.phone.IsCutOffFrom(address)
		})
		t.updateQueue(func(time.Time) { t.queue.SetCutOffOperators(cutOff) })
	}
}

func (t *term) recordReachability() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.reachableTime = time.Now()
}

// updateQueue runs update with exclusive access to the queue, and starts its effects and the storage of its changes.
func (t *term) updateQueue(update func(now time.Time)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update(time.Now())
	t.publishChanges(t.queue.TakeChanges())
	for _, effect := range t.queue.TakeEffects() {
		switch effect.Kind {
		case queue.EffectCallback:
			t.goroutines.Go(func() { t.callBack(effect) })
		case queue.EffectProbe:
			t.goroutines.Go(func() { t.probeOperator(effect.Address) })
		default:
			t.sessions[effect.Session].addEffect(effect)
		}
	}
}

// handleCall changes the queue before it returns, so the order of the rings is that of the callers.
func (t *term) handleCall(call *client.Call) {
	var address string
	if peer := call.GetPeer(); !peer.IsWithheld {
		address = peer.Address.String()
	}
	description, verdict := call.GetPeerDescription(), hotline.VerdictRefused
	request := hotline.Parse(description)
	var callback queue.CallbackRecord
	t.recordReachability()
	switch {
	case call.GetEndReason() != "":
		return
	case !hotline.IsMessage(description) || request.Kind == hotline.KindRejoin:
		t.startSession(call, address, t.keys.openTicket(request.Ticket), t.joinPacer.Reserve().Delay())
		return
	case request.Kind == hotline.KindStandby && t.keys.isStandbyProof(request.Data, address):
		t.goroutines.Go(func() { t.serveStandby(call) })
		return
	case request.Kind == hotline.KindReport:
		t.updateQueue(func(now time.Time) { verdict = t.queue.HandleReport(now, address, request.Report) })
	case request.Kind == hotline.KindCallbackRequest:
		t.joinPacer.Reserve() // It limits the holders of tickets, whom admitCall prefers.
		t.updateQueue(func(now time.Time) {
			callback, verdict = t.queue.RequestCallback(now, address, t.keys.openTicket(request.Ticket))
		})
	case request.Kind == hotline.KindCallbackReceipt:
		if record, isAuthentic := t.keys.openReceipt(request.Data, address); isAuthentic {
			t.updateQueue(func(now time.Time) { callback, verdict = t.queue.RestoreCallback(now, record) })
		}
	}
	answer := hotline.Message{Kind: hotline.KindVerdict, Verdict: verdict}
	if verdict == hotline.VerdictAccepted && len(request.Data) > 0 {
		t.updateQueue(func(time.Time) {
			answer.Data = hotline.Receipt{Interval: timing.GetReceiptInterval(t.queue.CountCallbacks()), Data: t.keys.sealReceipt(callback)}.Encode()
		})
	}
	t.goroutines.Go(func() {
		// A failed storage stops no calls: a report applies anyway, and only a new presence has to be repeated until it is durable.
		if verdict == hotline.VerdictAccepted && t.waitUntilStored(t.ctx) != nil &&
			(request.Kind != hotline.KindReport || !t.hasStoredPresence(address, request.Report.Presence)) {
			_ = call.RejectBusy() // It fails only for a call that has ended.
			return
		}
		t.answerCall(call, answer)
		t.closeCall(call)
	})
}

// answerCall returns when the call has connected or ended.
func (t *term) answerCall(call *client.Call, answer hotline.Message) {
	ctx, cancel := context.WithTimeout(t.ctx, timing.HotlineRequestTimeout)
	defer cancel()
	_ = call.Answer(ctx, answer.Encode()) // The call has ended after any error.
}

// closeCall follows the last message of call. Its peer hangs up on reading that, which a hang-up from here could overtake.
func (t *term) closeCall(call *client.Call) {
	select {
	case <-call.Done():
	case <-t.ctx.Done():
	case <-time.After(timing.HotlineRequestTimeout):
		_ = call.HangUp(t.ctx) // Its only error is that of the context.
	}
}

// probeOperator also checks the hotline's own lighthouses, because their outage fails a probe as that of the operator's does.
func (t *term) probeOperator(operator string) {
	result, checkResult := queue.ProbeInconclusive, make(chan error, 1)
	checkTimer := time.AfterFunc(timing.ProbeCheckDelay, func() { checkResult <- t.checkRegistration(timing.ProbeCheckTimeout) })
	address, _ := client.ParseAddress(operator) // ProbeOperator refuses the zero address.
	isDelivered, err := t.phone.ProbeOperator(t.ctx, address)
	switch hasCheckStarted := !checkTimer.Stop(); {
	case isDelivered:
		result = queue.ProbeDelivered
	case hasCheckStarted && <-checkResult != nil:
		result = queue.ProbeOwnGroupDown
	case err == nil:
		result = queue.ProbeGroupDown
	}
	if t.ctx.Err() == nil {
		t.updateQueue(func(now time.Time) { t.queue.HandleProbeResult(now, operator, result) })
	}
}

func (t *term) callBack(effect queue.Effect) {
	t.callbackEffects.Store(effect.Address, &effect)
	defer t.callbackEffects.CompareAndDelete(effect.Address, &effect)
	defer sleep(t.ctx, timing.CallbackDialTimeout)
	result := queue.CallbackNetworkFailure
	address, _ := client.ParseAddress(effect.Address) // Dial refuses the zero address.
	call, err := t.phone.Dial(t.ctx, address, hotline.Message{Kind: hotline.KindCallback}.Encode(), client.DialOptions{Timeout: timing.CallbackRingTimeout})
	if err == nil {
		defer t.closeCall(call)
		outcome, _ := call.WaitOutcome(t.ctx) // It fails only at the end of the term.
		switch status, _ := t.phone.GetStatus(); {
		case outcome.Outcome == client.OutcomeConnected || outcome.Reason == client.ReasonPeerHangup:
			result = queue.CallbackAccepted
		case outcome.Reason == client.ReasonDeclined:
			result = queue.CallbackDeclined
		case status.State == client.StateOnline && outcome.Reason != client.ReasonOverload && outcome.Reason != client.ReasonUnavailable:
			result = queue.CallbackUnanswered
		}
	}
	if t.ctx.Err() == nil {
		t.updateQueue(func(now time.Time) { t.queue.HandleCallbackResult(now, effect, result) })
	}
}
