package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// Each caller stays within its own quota, and together they exceed the callee's.
func TestFloodedCalleeCanStillHangUp(t *testing.T) {
	t.Parallel()
	network, alice, bob := startPair(t)
	callers := make([]*simnet.Phone, 40)
	for index := range callers {
		callers[index] = network.AddPhone(fmt.Sprint("caller-", index))
	}
	network.Register(callers...)
	call := network.Connect(alice, bob)
	responses := network.Copy(simnet.SentBy(bob), simnet.AtHop(simnet.PortalToRelay))
	invites := network.Copy(isInvite, simnet.AtHop(simnet.SpineToRelay))
	const interval = 100 * time.Millisecond
	for range timing.QuotaWindow / interval {
		for _, caller := range callers {
			if caller.IsIdle() {
				caller.Call(bob)
			}
		}
		network.Run(interval)
	}
	limit := admission.SenderLimits[wire.ClassInCall]
	require.Greater(t, len(invites.Messages), limit)
	require.LessOrEqual(t, len(responses.Messages), limit*2/3)
	require.NoError(t, call.Hangup(phone.SideCallee))
	require.True(t, network.RunUntil(call.HasEnded, 2*interval))
}
