package explorer

import (
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// RulePreviewRing reports a ring in a process that may only preview calls.
const RulePreviewRing = "preview-ring"

// applicationPeriod is the distance between the seeds that have applicationActions.
const applicationPeriod = 4

// applicationActions restart a phone with the options that the SIP gateway and a service worker use.
var applicationActions = []*action{
	{"defer_ringing", 0, actor.deferRinging},
	{"preview_calls", 0, actor.previewCalls},
}

func (s *Scenario) addApplicationSteps(r random) {
	for range 1 + r.IntN(4) {
		s.Steps = append(s.Steps, Step{r.drawUniform(0, s.Duration-quietPeriod), drawElement(r, applicationActions), r.Uint64()})
	}
}

// deferRinging restarts a phone, which from then on tells a caller of a ring only when its application confirms that.
func (a actor) deferRinging() {
	p := a.drawOnlinePhone(a.drawIdentity())
	if p == nil {
		return
	}
	p.DeferRinging = true
	p.Wake()
	for range 1 + a.IntN(3) {
		a.schedule(a.drawLogUniform(time.Millisecond, 10*time.Second), func() { a.callPhone(p) })
	}
}

// confirmRingingLater leaves a fifth of the deferred rings unconfirmed.
func (a actor) confirmRingingLater(ring *simnet.Event) {
	if ring.Phone.DeferRinging && a.drawBool(0.8) {
		a.scheduleCallAction(ring.Call, phone.SideCallee, 5*time.Second, func() error {
			a.counts["confirmed ring"]++
			return ring.Call.ConfirmRinging()
		})
	}
}

// previewCalls makes a push start a process that only previews calls, and later replaces that by one that can ring.
func (a actor) previewCalls() {
	a.startSuspension(func(p *simnet.Phone) {
		verdict := drawElement(a.random, []phone.Screening{phone.ScreeningRing, phone.ScreeningRing, phone.ScreeningRefuse})
		p.PreviewCall = func(phone.Caller) phone.Screening {
			a.counts["previewed call"]++
			return verdict
		}
		p.PushDelay, p.PushLossCount = min(p.PushDelay, time.Second), 0 // Few attempts would otherwise reach the preview.
		a.callPhone(p)
		a.schedule(p.PushDelay+a.drawLogUniform(500*time.Millisecond, 10*time.Second), func() {
			if !canAct(p) || a.drawBool(0.5) || p.StartSuspension() != nil {
				endPreview(p)
				return
			}
			a.schedule(a.drawLogUniform(10*time.Millisecond, 10*time.Second), func() { endPreview(p) })
		})
	})
}

func (a actor) checkRing(ring *simnet.Event) {
	if ring.Phone.IsPreviewing() {
		a.network.AddViolation(RulePreviewRing, "%s rings for %s", ring.Phone, ring.Call)
	}
}

func endPreview(p *simnet.Phone) {
	if p.PreviewCall = nil; p.IsPreviewing() {
		p.Wake()
	}
}
