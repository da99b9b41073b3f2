package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

// An acknowledged record has no nonce. Only a change of the tenure shows that another device may have rung and acknowledged it.
func TestRepeatedRefusalOfAnAcknowledgedRecordIsGoneInALaterTenure(t *testing.T) {
	for name, test := range map[string]struct {
		screening     Screening
		changesTenure bool
		expected      recordKind
	}{
		"refuse, same tenure":  {ScreeningRefuse, false, recordRefuse},
		"refuse, later tenure": {ScreeningRefuse, true, recordGone},
		"busy, same tenure":    {ScreeningBusy, false, recordBusy},
		"busy, later tenure":   {ScreeningBusy, true, recordGone},
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newRegisteredFixture(t)
			f.setScreening(test.screening)
			invite, _, caller := f.newUnclaimedInvite()
			f.deliver(request, invite)
			f.takeSubmission(request, signaling.KindRejection) // The network loses it.
			if test.changesTenure {
				invite.Tenure += 2 * signaling.TakeoverVersionGap
				f.phone.registration.tenure = invite.Tenure
			}
			invite.State, invite.Nonce = signaling.RecordAcknowledged, 0
			f.deliver(request, invite)
			require.Equal(t, []recordKind{test.expected}, f.takeRecordKinds(request, caller))
		})
	}
}
