package phone_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// requireHangupAfterMissedRotation replaces the lighthouses' keys while neither party of a referral reaches them, as during a cut.
func requireHangupAfterMissedRotation(t *testing.T, isWithheld bool) {
	t.Helper()
	h := newHiddenCall(t, true)
	h.guesserID, h.hiddenID = h.ring(h.guesser, h.hidden, phone.Attempt{Referral: h.referral, WithholdCallerID: isWithheld})
	h.answer(h.hidden, h.hiddenID)
	cut := h.network.Isolate(h.guesser, h.hidden)
	h.run(h.hidden, func(core *phone.Phone, now clock.Time) { require.NoError(t, core.Hangup(now, h.hiddenID)) })
	for _, group := range h.network.GetDirectory().Lighthouses {
		h.network.ReplaceGroupKey(topology.Lighthouse, group.ID)
	}
	for _, router := range h.network.Routers {
		router.Reload()
	}
	h.network.Run(time.Minute)
	cut.Heal()
	require.True(t, h.network.RunUntil(func() bool { return h.guesser.CountEvents(phone.EventCallEnd) > 0 }, 5*time.Minute), "the caller stays connected")
}

func TestOperatorsHangupReachesANamedCallerAfterAMissedRotation(t *testing.T) {
	t.Parallel()
	requireHangupAfterMissedRotation(t, false)
}

func TestOperatorsHangupReachesAWithheldCallerAfterAMissedRotation(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the caller stays connected", func(t *testing.T) { requireHangupAfterMissedRotation(t, true) })
}
