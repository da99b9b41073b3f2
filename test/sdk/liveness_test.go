package sdk_test

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// checkAndEndCalls requires that each connected call still carries a message, or else ends (P5). Only a call whose
// peer has no running process may stay silent.
func (w *world) checkAndEndCalls() {
	var parties []*party
	w.withLock(func() { parties = w.listParties() })
	for _, p := range parties {
		if !p.isConnected() || p.GetEndReason() != "" {
			continue
		}
		w.runCallMethod(w.ctx, p, "SendMessage")
		w.requireUntil(p.label+" must deliver its messages, or learn that the call has ended", func() bool {
			peer := p.getPeer()
			return !p.isLive() || peer != nil && (peer.process.device.process != peer.process || peer.receivedCount == p.getSentCount())
		})
	}
	w.hangUpAll(w.actionsCtx) // That context has ended, so nothing waits for a peer that was killed.
}

func (p *party) getSentCount() int {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	return p.sentCount
}

// checkReachability requires that a call rings the member's device if its methods' results have promised that (P1).
func (w *world) checkReachability(memberIndex int) {
	d := w.holders[memberIndex]
	var mustRing bool
	w.requireUntil(d.name+" must reach a stable state", func() bool {
		mustRing = d.hasPushToken || d.process != nil && (d.process.isLoggedIn || getState(d.process) == client.StateOnline)
		return d.process == nil || slices.Contains([]client.State{client.StateOnline, client.StateOffline, client.StateSuspended}, getState(d.process))
	})
	if !mustRing {
		return
	}
	tester := w.addDevice("tester", nil)
	w.logIn(tester)
	for {
		switch result := w.placeTestCall(tester.process, d); result {
		case "rang":
			return
		case "busy":
			<-time.After(time.Second) // docs/sdk.md asks for a wait before the next attempt.
		default:
			require.FailNow(w.t, "P1", "the test call to %s %s", d.name, result)
		}
	}
}

// placeTestCall returns "busy" only if the network or a late call of an earlier attempt explains that.
func (w *world) placeTestCall(caller *process, d *device) (result string) {
	a := &attempt{callee: d.address, timeout: localphonetest.Timeout / 2, isLeftRinging: true}
	w.dial(w.ctx, caller, a, 0)
	require.NotNil(w.t, a.caller)
	defer w.hangUpAll(w.actionsCtx)
	w.requireUntil("an attempt must have a result", func() bool {
		switch reason := a.caller.GetEndReason(); {
		case len(a.rings) > 0:
			result = "rang"
		case reason == client.ReasonOverload || reason == client.ReasonCalleeBusy && w.hasHadCallSince(d, a.startTime):
			result = "busy"
		case reason != "":
			result = "ended with " + string(reason)
		}
		return result != ""
	})
	return result
}

func (w *world) hasHadCallSince(d *device, startTime time.Time) bool {
	return slices.ContainsFunc(w.listParties(), func(p *party) bool { return p.process.device == d && (p.isLive() || p.endTime.After(startTime)) })
}
