package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestTwoProcessesOfADeviceShowAMissedCallOnce(t *testing.T) {
	knownissue.ExpectFailure(t, "both processes showed the call", func(t *testing.T) {
		t.Helper()
		network, bob, call, _ := startCallerQuery(t, 64, 10*time.Second)
		network.Isolate(bob)
		second := bob.AddProcess()
		second.SavedVersion = bob.SavedVersion
		second.LoginWithoutTakeover()
		network.Run(time.Minute)
		require.NotEmpty(t, call.Misses)
		require.Len(t, call.Misses, 1, "both processes showed the call")
	})
}

func TestOnlyProcessThatIsCutOffAndKilledShowsItsMissedCall(t *testing.T) {
	network, bob, call, _ := startCallerQuery(t, 64, 10*time.Second)
	network.Isolate(bob)
	network.Run(timing.InviteHoldTime + time.Minute)
	bob.PowerOff()
	network.Heal()
	bob.Wake()
	network.Run(time.Minute)
	require.Len(t, call.Misses, 1)
}
