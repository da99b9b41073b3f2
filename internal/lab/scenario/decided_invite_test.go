package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A suspension makes the lighthouses hold the invites of the last timing.RedeliveryWindow, also those that have rung, if
// they do not fit in its list of decided calls.
func TestCallThatRangJustBeforeASuspensionCausesNoLatePush(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	callers := []*simnet.Phone{alice}
	for index := range signaling.MaxSuspensionCalls {
		callers = append(callers, network.AddPhone(fmt.Sprint("caller", index)))
	}
	network.Register(callers[1:]...)
	bob.PushDelay = 100 * time.Millisecond
	network.Run(10 * time.Second)
	for _, caller := range callers {
		call := caller.Call(bob)
		network.WaitUntil(call.HasRingback)
		require.NoError(t, call.Reject())
		network.WaitUntil(call.HasOutcome)
	}
	network.Run(200 * time.Millisecond)
	suspendPhone(t, network, bob)
	network.Run(2 * time.Second)
	suspendPhone(t, network, bob)
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount)
}
