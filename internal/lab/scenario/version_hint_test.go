package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestRebootSucceedsWithAnyVersionHint(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// hint counts versions from the first, which is 1.
		hint                 uint64
		expectedRequestCount int
	}{"current": {1, 1}, "missing": {0, 2}, "lost by the group": {99, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := simnet.Start(t, simnet.Config{})
			alice := network.AddPhone("alice")
			alice.LoginWithoutTakeover()
			network.WaitUntil(alice.IsRegistered)
			network.Run(2 * timing.FrameLifetime)

			requests := network.Copy(simnet.SentBy(alice), simnet.AtHop(simnet.PhoneToPortal), simnet.OfClass(wire.ClassRegister))
			firstVersion := alice.Version
			alice.SavedVersion = 0
			if test.hint != 0 {
				alice.SavedVersion = firstVersion - 1 + test.hint
			}
			alice.Reboot()
			network.WaitUntil(alice.IsRegistered)
			require.Equal(t, firstVersion+max(test.hint, 1), getBinding(network, alice).Tenure)
			require.Len(t, requests.Messages, test.expectedRequestCount)
		})
	}
}
