package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func (f *fixture) setForeignClaim(delivery *signaling.Delivery) {
	delivery.State, delivery.Nonce = signaling.RecordClaimed, f.phone.calls.incoming.GetNonce()+1
}

func TestRefusedCallerGetsGoneIfAnotherProcessMayHaveRung(t *testing.T) {
	for name, test := range map[string]struct {
		state       signaling.RecordState
		nonceOffset signaling.ClaimNonce
		expected    recordKind
	}{
		"foreign claim": {signaling.RecordClaimed, 1, recordGone},
		"own claim":     {signaling.RecordClaimed, 0, recordRefuse},
		"missed":        {signaling.RecordMissed, 1, recordRefuse},
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newRegisteredFixture(t)
			f.setScreening(ScreeningRefuse)
			invite, id, caller := f.newInvite()
			invite.State, invite.Nonce = test.state, invite.Nonce+test.nonceOffset
			f.deliver(request, invite)
			require.Equal(t, []recordKind{test.expected}, f.takeRecordKinds(request, caller))
			require.Equal(t, uint8(test.expected), f.phone.calls.incoming.Find(id).Refusal, "the response to later transmissions")
			require.Empty(t, f.takeEvents())
		})
	}
}

func TestRepeatedRefusalIsGoneAfterTheClaimOfAnotherProcess(t *testing.T) {
	for name, screening := range map[string]Screening{"refuse": ScreeningRefuse, "busy": ScreeningBusy} {
		t.Run(name, func(t *testing.T) {
			f, request := newRegisteredFixture(t)
			f.setScreening(screening)
			invite, _, caller := f.newUnclaimedInvite()
			f.deliver(request, invite)
			f.takeSubmission(request, signaling.KindRejection) // The network loses it.
			f.setForeignClaim(&invite)
			f.deliver(request, invite)
			require.Equal(t, []recordKind{recordGone}, f.takeRecordKinds(request, caller))
		})
	}
}

func TestCallerThatIsBlockedDuringALostClaimIsNotDeclined(t *testing.T) {
	for name, test := range map[string]struct {
		screening Screening
		expected  []recordKind
	}{"refuse": {ScreeningRefuse, []recordKind{recordGone}}, "ignore": {ScreeningIgnore, nil}} {
		t.Run(name, func(t *testing.T) {
			a := startClaim(t)
			a.setScreening(test.screening)
			grant := a.newGrant()
			a.setForeignClaim(&grant)
			a.deliver(a.request, grant)
			require.Equal(t, test.expected, a.takeRecordKinds(a.request, a.caller))
			require.Zero(t, a.phone.GetCallCount())
		})
	}
}
