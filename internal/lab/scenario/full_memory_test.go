package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
)

// fillCallMemory rings callee 520 times in half a minute.
func fillCallMemory(t *testing.T, network *simnet.Network, callee *simnet.Phone) (callers []*simnet.Phone) {
	t.Helper()
	for index := range 10 {
		callers = append(callers, network.AddPhone(fmt.Sprint("caller", index)))
	}
	network.Register(callers...)
	callee.MaxCalls = 64
	callee.Reboot()
	network.WaitUntil(callee.IsRegistered)
	network.Run(time.Second)
	for range 52 {
		var calls []*simnet.Call
		for _, caller := range callers {
			calls = append(calls, caller.Call(callee))
		}
		network.Run(400 * time.Millisecond)
		for _, call := range calls {
			require.True(t, call.HasRung())
			require.NoError(t, call.Cancel())
		}
		network.Run(200 * time.Millisecond)
	}
	return callers
}

func TestCallsRingAfterARestartWithAFullMemory(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	callers := fillCallMemory(t, network, bob)
	bob.Reboot()
	network.WaitUntil(bob.IsRegistered)
	network.Run(100 * time.Millisecond)
	for _, caller := range callers {
		requireRing(t, network, caller, bob)
	}
}

func TestCallsRingAfterAWakeWithAFullMemory(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	callers := fillCallMemory(t, network, bob)
	suspendPhone(t, network, bob)
	network.Run(5 * time.Second)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	for _, caller := range callers {
		requireRing(t, network, caller, bob)
	}
}

func TestCallsRingAfterAnImmediateWakeWithAFullMemory(t *testing.T) {
	t.Parallel()
	network, _, bob := startPair(t)
	callers := fillCallMemory(t, network, bob)
	network.Run(6 * time.Second) // No fence delays the wake.
	suspendPhone(t, network, bob)
	bob.Wake()
	network.WaitUntil(bob.IsRegistered)
	for _, caller := range callers {
		call := caller.Call(bob)
		network.Run(400 * time.Millisecond)
		require.True(t, call.HasRung())
	}
}
