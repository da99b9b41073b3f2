package client_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// dropHangups is a filterFunc. A hang-up's first transmission abbreviates the sender's handle, and its repetitions do not.
func dropHangups(packet []byte, _ netip.AddrPort) (time.Duration, bool) {
	const minHangupSize, maxHangupSize, abbreviationSize = 284, 294, 24
	isHangupSize := func(size int) bool { return size >= minHangupSize && size <= maxHangupSize }
	return 0, !isHangupSize(len(packet)) && !isHangupSize(len(packet)+abbreviationSize)
}

func TestSuspendSucceedsWithinItsContextAfterAHangupWithoutAReceipt(t *testing.T) {
	t.Parallel()
	f := startWakeFixture(t)
	subscription, _ := f.createSubscription(t)
	outgoing, incoming := connectCall(t, f.caller, f.callee, 10)
	f.link.setFilter(dropHangups)
	endedContext, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, incoming.HangUp(endedContext), context.Canceled)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	if err := outgoing.SendMessage([]byte("probe")); err != nil {
		require.ErrorIs(t, err, client.ErrCallEnded) // A caller that suspects a loss has sent its own probe.
	}
	localphonetest.Receive(t, outgoing.Done())
	require.Equal(t, client.ReasonGone, outgoing.GetEndReason())
}
