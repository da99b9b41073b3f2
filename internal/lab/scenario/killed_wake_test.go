package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestPhoneKilledBeforeTheHeldInviteArrivesShowsTheCall(t *testing.T) {
	knownissue.ExpectFailure(t, "the held call was not shown as missed", func(t *testing.T) {
		t.Helper()
		network, bob, call := startCancelledAttempt(t)
		release := network.Drop(simnet.To(bob), isInvite)
		bob.IgnoresPush = false
		bob.Wake()
		network.WaitUntil(release.HasMatched)
		bob.PowerOff()
		release.Remove()
		network.Run(timing.InviteHoldTime)
		require.Len(t, call.Misses, 1, "the held call was not shown as missed")
	})
}
