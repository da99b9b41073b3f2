package client_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestResumeAndDialSendTheirRequestInTheFirstPacket(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	measureEarlyFrame := func(wake func()) int {
		require.NoError(t, f.callee.Suspend(ctx, subscription))
		f.restartCallee(t)
		sizes := make(chan int, 64)
		f.link.setFilter(func(data []byte, _ netip.AddrPort) (time.Duration, bool) {
			var packet access.Packet
			if packet.Parse(data) && len(packet.EarlyFrame) > 0 && len(sizes) < cap(sizes)/2 {
				sizes <- len(packet.EarlyFrame)
			}
			return 0, true
		})
		wake()
		return localphonetest.Receive(t, sizes)
	}
	requestSize := measureEarlyFrame(func() { require.NoError(t, f.callee.Resume(ctx)) })
	sizeWithInvite := measureEarlyFrame(func() {
		dial(t, f.callee, f.caller, client.DialOptions{})
		localphonetest.Receive(t, f.caller.Incoming())
	})
	require.Greater(t, sizeWithInvite, requestSize)
}

func TestICEServersOfASuspendedPhoneWaitOnlyForTheHandshake(t *testing.T) {
	t.Parallel()
	f, ctx := startWakeFixture(t), localphonetest.NewContext(t)
	subscription, _ := f.createSubscription(t)
	previous, err := f.callee.GetICEServers(ctx)
	require.NoError(t, err)
	require.NoError(t, f.callee.Suspend(ctx, subscription))
	f.restartCallee(t)

	var hasSentHandshake atomic.Bool
	f.link.setFilter(func(data []byte, _ netip.AddrPort) (time.Duration, bool) {
		var packet access.Packet
		isHandshake := packet.Parse(data) && packet.Kind == access.PacketInitiation && len(packet.EarlyFrame) == 0
		if isHandshake {
			hasSentHandshake.Store(true)
		}
		return 0, isHandshake || packet.Kind == access.PacketProbe
	})
	servers, err := f.callee.GetICEServers(ctx)
	require.NoError(t, err)
	require.True(t, hasSentHandshake.Load(), "only a portal can tell whether the servers have been replaced")
	status, _ := f.callee.GetStatus()
	require.Equal(t, client.StateLoggingIn, status.State)
	require.Equal(t, previous[0].Credential, servers[0].Credential)
	f.link.filter.Store(nil)
	completeCall(t, f.callee, f.caller, 10)
}
