package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// A suspension makes the lighthouses hold the invites of the last timing.RedeliveryWindow, also those that have rung.
func TestCallThatRangJustBeforeASuspensionCausesNoLatePush(t *testing.T) {
	network, alice, bob := startSubscribedPair(t)
	bob.PushDelay = 100 * time.Millisecond
	network.Run(10 * time.Second)
	call := alice.Call(bob)
	network.WaitUntil(call.HasRingback)
	require.NoError(t, call.Reject())
	network.Run(200 * time.Millisecond)
	suspendPhone(t, network, bob)
	network.Run(2 * time.Second)
	suspendPhone(t, network, bob)
	network.Run(timing.InviteHoldTime)
	require.Equal(t, 1, bob.PushCount)
}
