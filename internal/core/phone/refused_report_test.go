package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// queriedAttempt is an attempt whose callee has woken after 10 s, and has sent AGE_QUERY.
type queriedAttempt struct {
	*fixture
	request       *openedRequest
	call          *call
	calleeSession session
}

func startQueriedAttempt(t *testing.T) *queriedAttempt {
	t.Helper()
	f, request := newRegisteredFixture(t)
	a := &queriedAttempt{fixture: f, request: request, call: f.phone.calls.findCall(f.callAlice())}
	_, ciphertext := a.call.outgoing.takeFragment(0)
	invite, ok := openInvite(a.call.id, false, ciphertext, &alice.PrivateKey, authorities, f.random)
	require.True(t, ok)
	a.calleeSession, ok = invite.respond()
	require.True(t, ok)
	f.run(10 * time.Second)
	f.takeFrames(node.ClassInvite)
	a.deliverRecord(record{kind: recordAgeQuery, peerSequence: 1})
	return a
}

func (a *queriedAttempt) deliverRecord(message record) {
	sealed := a.calleeSession.sealRecord(nil, make([]byte, signaling.MaxBodySize), a.call.id, &message)
	a.deliver(a.request, signaling.Delivery{Kind: signaling.KindInCall, Version: 1, Tenure: 1, Body: sealed})
}

func (a *queriedAttempt) refuseAtPortal() {
	a.refuse(a.takeFrame(node.ClassInvite), wire.ReasonOverload, 0)
}

func (a *queriedAttempt) refuseAtLighthouse() {
	refusal := wire.Refusal{Reason: wire.ReasonOverload, Tag: a.call.lighthouseTag}
	a.deliver(a.request, signaling.Delivery{Kind: signaling.KindRefusal, Version: 1, Tenure: 1, Refusal: refusal})
}

func TestRefusedAgeReportEndsTheAttemptAsBusy(t *testing.T) {
	for name, refuseReport := range map[string]func(*queriedAttempt){
		"portal": (*queriedAttempt).refuseAtPortal, "lighthouse": (*queriedAttempt).refuseAtLighthouse,
	} {
		t.Run(name, func(t *testing.T) {
			a := startQueriedAttempt(t)
			refuseReport(a)
			a.run(2 * timing.MaxRoundTrip)
			require.Equal(t, []string{"busy overload"}, a.takeEvents())
		})
	}
}

func TestAttemptOutlastsRefusedAgeReportsWhileItsCalleeQueries(t *testing.T) {
	a := startQueriedAttempt(t)
	for range 4 {
		a.refuseAtLighthouse()
		a.run(timing.MaxRoundTrip)
		a.deliverRecord(record{kind: recordAgeQuery, peerSequence: 1})
	}
	require.Greater(t, len(a.takeFrames(node.ClassInvite)), 5, "the invite was not retransmitted in addition to the 5 reports")
	a.deliverRecord(record{kind: recordRinging})
	a.refuseAtLighthouse()
	a.run(timing.SilenceTimeout)
	require.Equal(t, []string{"ringback"}, a.takeEvents())
}
