package sdk_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vanterra/mist/client"
)

// attempt is one call of Dial. world.mutex guards it and its parties.
type attempt struct {
	world     *world
	offer     string
	startTime time.Time
	timeout   time.Duration
	callee    client.Address
	// displaced lists the devices that had been displaced before the attempt, and so must not ring (P2).
	displaced []*device
	// isAnsweredAtOnce and isLeftRinging override the random reaction of the callee's application.
	isAnsweredAtOnce, isLeftRinging bool
	// caller is nil until Dial has succeeded. rings has a party for each ring.
	caller *party
	rings  []*party
}

// party is one side of a call.
type party struct {
	*client.Call
	process    *process
	attempt    *attempt
	label      string
	isCaller   bool
	operations operationLog
	// endTime is zero until Done is closed. isPosthumous is set if the process had been killed by then.
	endTime      time.Time
	isPosthumous bool
	// receivedCount counts the peer's messages.
	receivedCount int

	sendMutex sync.Mutex
	sentCount int
}

func (p *party) getPeer() *party {
	if !p.isCaller {
		return p.attempt.caller
	}
	if len(p.attempt.rings) == 0 {
		return nil
	}
	return p.attempt.rings[0]
}

func (p *party) isLive() bool { return p.endTime.IsZero() && p.process.device.process == p.process }

func (p *party) isConnected() bool { return p.GetResult().Outcome == client.OutcomeConnected }

func (w *world) listParties() (parties []*party) {
	for _, a := range w.attempts {
		if a.caller != nil {
			parties = append(parties, a.caller)
		}
		parties = append(parties, a.rings...)
	}
	return parties
}

// dial starts a, with an offer that names it and has at least size bytes.
func (w *world) dial(ctx context.Context, p *process, a *attempt, size int) {
	w.withLock(func() {
		a.world, a.offer, a.startTime = w, fmt.Sprintf("call %d ", len(w.attempts)), time.Now()
		for len(a.offer) < size {
			a.offer += rand.Text()
		}
		a.displaced = slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return !d.isDisplaced })
		w.attempts = append(w.attempts, a)
	})
	caller := &party{process: p, attempt: a, isCaller: true, label: getLabel(p, a)}
	o, err := w.runMethod(ctx, p, &p.operations, caller.label, "Dial", func() (err error) {
		caller.Call, err = p.Dial(ctx, a.callee, []byte(a.offer), client.DialOptions{Timeout: a.timeout, WithholdCallerID: size%5 == 1})
		return err
	})
	if err == nil {
		w.withLock(func() {
			a.caller = caller
			caller.operations = append(caller.operations, o)
			w.startParty(caller)
		})
	}
}

func getLabel(p *process, a *attempt) string {
	return p.device.name + " in call " + strings.Fields(a.offer)[1]
}

// addIncomingCall checks P2 and P3, and lets the application react. It requires the mutex.
func (w *world) addIncomingCall(p *process, call *client.Call) {
	index := slices.IndexFunc(w.attempts, func(a *attempt) bool { return a.offer == string(call.GetPeerDescription()) })
	if index < 0 || w.attempts[index].callee != p.device.address {
		w.t.Errorf("%s rang with an offer that nobody sent it: %q", p.device.name, call.GetPeerDescription())
		return
	}
	a := w.attempts[index]
	callee := &party{Call: call, process: p, attempt: a, label: getLabel(p, a)}
	w.logf("%s rings", callee.label)
	if slices.Contains(a.displaced, p.device) {
		w.t.Errorf("P2: %s rang after its displacement", callee.label)
	}
	if len(a.rings) > 0 {
		w.t.Errorf("P3: %s rang after %s", callee.label, a.rings[0].label)
	}
	a.rings = append(a.rings, callee)
	w.startParty(callee)
	method, ctx := drawElement(w.applicationRandom, "Answer", "Answer", "Answer", "ConfirmRinging"), w.drawContext(w.applicationRandom)
	if a.isAnsweredAtOnce {
		method, ctx = "Answer", w.actionsCtx
	}
	if a.isLeftRinging {
		method = "ConfirmRinging"
	}
	w.applications.Go(func() { w.runCallMethod(ctx, callee, method) })
}

// startParty reads the party's messages and offers until its call ends.
func (w *world) startParty(p *party) {
	w.applications.Go(func() {
		for {
			message, err := p.ReceiveMessage(context.Background())
			if err != nil {
				return
			}
			w.withLock(func() {
				p.receivedCount++
				if expected := fmt.Sprint("message ", p.receivedCount); string(message) != expected {
					w.t.Errorf("%s received %q, expected %q", p.label, message, expected)
				}
			})
		}
	})
	w.applications.Go(func() {
		for {
			select {
			case offer := <-p.Offers():
				w.respondToUpdate(p, string(offer))
			case <-p.Done():
				w.withLock(func() {
					p.endTime, p.isPosthumous = time.Now(), p.process.isKilled.Load()
					w.logf("%s ends with %v, reason %s", p.label, p.GetResult(), p.GetEndReason())
				})
				return
			}
		}
	})
}

func (w *world) respondToUpdate(p *party, offer string) {
	method, respond := "AnswerUpdate", func() error { return p.AnswerUpdate([]byte("answer to " + offer)) }
	if isRejected(offer) {
		method, respond = "RejectUpdate", p.RejectUpdate
	}
	_, _ = w.runMethod(w.ctx, p.process, &p.operations, p.label, method, respond)
}

// isRejected is the rule by which applications decline a share of the updates.
func isRejected(offer string) bool { return offer[len(offer)-1] < 'H' }

// callMethods holds the methods of client.Call, except those that startParty calls.
var callMethods = map[string]func(context.Context, *party) error{
	"Reject":         func(_ context.Context, p *party) error { return p.Reject() },
	"RejectBusy":     func(_ context.Context, p *party) error { return p.RejectBusy() },
	"RejectMedia":    func(_ context.Context, p *party) error { return p.RejectMedia() },
	"ReportGone":     func(_ context.Context, p *party) error { return p.ReportGone() },
	"Ignore":         func(_ context.Context, p *party) error { return p.Ignore() },
	"Cancel":         func(_ context.Context, p *party) error { return p.Cancel() },
	"ConfirmRinging": func(_ context.Context, p *party) error { return p.ConfirmRinging() },
	"HangUp":         func(ctx context.Context, p *party) error { return p.HangUp(ctx) },
	"Answer": func(ctx context.Context, p *party) error {
		err := p.Answer(ctx, []byte("answer to "+p.attempt.offer))
		if err == nil && !p.isConnected() {
			return fmt.Errorf("Answer succeeded with the result %v", p.GetResult())
		}
		return err
	},
	"WaitOutcome": func(ctx context.Context, p *party) error {
		result, err := p.WaitOutcome(ctx)
		if err == nil && (result.Outcome == "" || result != p.GetResult()) {
			return fmt.Errorf("WaitOutcome returned %v, and GetResult %v", result, p.GetResult())
		}
		return err
	},
	"Update": func(ctx context.Context, p *party) error {
		offer := "update " + rand.Text()
		answer, err := p.Update(ctx, []byte(offer))
		if err == nil && (isRejected(offer) || string(answer) != "answer to "+offer) {
			return fmt.Errorf("%q got the answer %q", offer, answer)
		}
		return err
	},
	"SendMessage": func(_ context.Context, p *party) error {
		p.sendMutex.Lock()
		defer p.sendMutex.Unlock()
		err := p.SendMessage(fmt.Append(nil, "message ", p.sentCount+1))
		if err == nil {
			p.sentCount++
		}
		return err
	},
}

func (w *world) runCallMethod(ctx context.Context, p *party, method string) {
	_, _ = w.runMethod(ctx, p.process, &p.operations, p.label, method, func() error { return callMethods[method](ctx, p) })
}
