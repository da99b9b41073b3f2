package client_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// refuseNewCall answers an initiation for a new call as an overloaded portal does, and reports whether packet is one.
func (s filteredSocket) refuseNewCall(packet []byte) bool {
	var initiation access.Packet
	if !initiation.Parse(packet) || initiation.Kind != access.PacketInitiation || initiation.Priority != wire.PriorityNewCall {
		return false
	}
	cookie := access.Packet{Kind: access.PacketCookie, ID: initiation.ID, Cookie: access.Cookie{1}, RetryAfter: timing.MinRetryAfter}
	_, _ = s.PacketConn.WriteTo(cookie.Append(nil), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: s.LocalAddr().(*net.UDPAddr).Port})
	return true
}

func TestRefusedWakeIsReportedAtOnceAndKeepsTheSuspension(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	f.link.refusesNewCalls.Store(true)
	requireResult(t, dial(t, f.callee, f.caller, client.DialOptions{}), client.OutcomeBusy, client.ReasonOverload)
	_, err := f.callee.GetICEServers(ctx)
	require.ErrorIs(t, err, client.ErrOverloaded)
	f.link.setFilter(dropAll)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	f.link.filter.Store(nil)

	_, err = f.callee.GetICEServers(ctx)
	require.ErrorIs(t, err, client.ErrOverloaded)
	f.link.refusesNewCalls.Store(false)
	require.Eventually(t, func() bool { _, err := f.callee.GetICEServers(ctx); return err == nil }, timing.MaxOverloadRetryAfter/2, 100*time.Millisecond)
	completeCall(t, f.callee, f.caller, 10)
}
