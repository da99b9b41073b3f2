package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
)

// An application may suspend as soon as its wake is complete. The other fragments of an invite can arrive before the first one.
func TestSuspensionAfterAWakeWaitsForTheFirstFragment(t *testing.T) {
	t.Parallel()
	network, bob, call := startHeldAttempt(t, phone.MaxDescriptionSize)
	deliveryCount := 0
	network.Drop(simnet.AtHop(simnet.LighthouseToSpine), carriesInvite, func(*simnet.Message) bool {
		deliveryCount++
		return deliveryCount == 1
	})
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	require.NoError(t, bob.StartSuspension())
	require.True(t, network.RunUntil(func() bool { return call.HasRung() || call.IsReported() }, 10*time.Second))
	require.Greater(t, deliveryCount, 1)
	require.Empty(t, call.Reports)
}
