package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestLoginAfterASuspensionShowsAnInviteWithAnUnconfirmedAge(t *testing.T) {
	knownissue.ExpectFailure(t, "the held call was not shown as missed", func(t *testing.T) {
		t.Helper()
		network, bob, call := startCancelledAttempt(t)
		rebootNeighbors(getLighthouses(network, bob))
		network.Run(3 * timing.LinkQuarantineTime)
		bob.Reboot()
		network.WaitUntil(bob.IsRegistered)
		network.Run(time.Minute)
		require.Len(t, call.Misses, 1, "the held call was not shown as missed")
	})
}

func TestUnreachablePhoneShowsAnInviteWithAnUnconfirmedAge(t *testing.T) {
	knownissue.ExpectFailure(t, "the held call was not shown as missed", func(t *testing.T) {
		t.Helper()
		network, alice, bob := startSubscribedPair(t)
		bob.IgnoresPush = true
		partition := network.Isolate(bob)
		call := startCall(t, alice, bob, simnet.CallOptions{Timeout: 10 * time.Second})
		network.WaitUntil(call.HasOutcome)
		rebootNeighbors(getLighthouses(network, bob))
		network.Run(3 * timing.LinkQuarantineTime)
		partition.Heal()
		bob.Roam(bob.Region)
		network.Run(time.Minute)
		require.Len(t, call.Misses, 1, "the held call was not shown as missed")
	})
}
