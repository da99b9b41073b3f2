package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// measureRoamsAfterCall returns the time that a member takes for a series of roams, after a call to
// another address of that group. The callee's phone is off.
func measureRoamsAfterCall(t *testing.T, isCalleeRegistered bool) time.Duration {
	t.Helper()
	network := simnet.Start(t, simnet.Config{})
	caller, callee := network.AddPhoneInGroup("caller", 1), network.AddPhoneInGroup("callee", 1)
	network.Register(caller)
	if isCalleeRegistered {
		network.Register(callee)
		callee.PowerOff()
	}
	network.Run(time.Minute - network.GetTime())
	caller.Call(callee)
	network.Run(800 * time.Millisecond)
	startTime := network.GetTime()
	for range 20 {
		caller.Roam(1)
		network.WaitUntil(caller.IsRegistered)
	}
	return network.GetTime() - startTime
}

func TestOwnCommitsDoNotShowThatAnAddressExists(t *testing.T) {
	t.Parallel()
	require.InDelta(t, measureRoamsAfterCall(t, false), measureRoamsAfterCall(t, true), float64(time.Millisecond), "the record has delayed the caller's roams")
}
