package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// ringAfterLoss lets a second device hold bob's identity, empties their group, and logs the first device in without a takeover.
// hasHeldIdentity says whether that one has registered before. The oracle checks the run.
func ringAfterLoss(t *testing.T, hasHeldIdentity bool) (first *simnet.Phone, ringNames []string) {
	t.Helper()
	network := simnet.Start(t, simnet.Config{})
	oracle.Attach(network)
	alice, first := network.AddPhone("alice"), network.AddPhone("bob")
	network.Register(alice)
	if hasHeldIdentity {
		network.Register(first)
		suspendPhone(t, network, first)
		network.Run(time.Minute) // The oracle permits a takeover that may have been in flight.
	}
	holder := first.AddDevice()
	network.Register(holder)
	suspendPhone(t, network, holder)
	network.Run(timing.MaxFrameLifetime)
	wipeGroupOf(network, holder)
	if hasHeldIdentity {
		first.Wake()
	} else {
		first.LoginWithoutTakeover()
	}
	network.Run(timing.BindingRecoveryTime)
	call := alice.Call(first)
	network.Run(10 * time.Second)
	network.WaitUntil(call.HasOutcome)
	return first, getRingNames(call)
}

func TestFormerHolderDoesNotRingAfterALossOfAllDisks(t *testing.T) {
	t.Parallel()
	first, ringNames := ringAfterLoss(t, true)
	require.NotContains(t, ringNames, first.Name)
}

func TestFirstLoginOfADeviceRingsAfterALossOfAllDisks(t *testing.T) {
	t.Parallel()
	first, ringNames := ringAfterLoss(t, false)
	require.Equal(t, []string{first.Name}, ringNames)
}
