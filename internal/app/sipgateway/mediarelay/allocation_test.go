package mediarelay

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/turn/v5"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/turnclient"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/lab/turnserver"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

func TestSilentURLsDoNotExhaustTheSetupTimeout(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	const secret = "secret"
	address := netip.AddrPortFrom(localphone.DrawLoopbackAddress(), 3478)
	server, err := turnserver.Start(address, secret)
	require.NoError(t, err)
	defer server.Close()
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	username, password, err := turn.GenerateLongTermCredentials(secret, time.Hour)
	require.NoError(t, err)
	urls := slices.Repeat([]client.ICEServer{{URL: "turn:" + silent.LocalAddr().String()}}, int(timing.TURNSetupTimeout/timing.TURNAllocationTimeout))
	urls = append(urls, client.ICEServer{URL: "turn:" + address.String(), Username: username, Credential: password})

	ctx, cancel := context.WithTimeout(t.Context(), timing.TURNSetupTimeout)
	defer cancel()
	var hasResponse atomic.Bool
	allocations, err := allocateAtServer(ctx, urls, turnclient.Dialer{OnResponse: func() { hasResponse.Store(true) }})
	require.NoError(t, err)
	require.True(t, hasResponse.Load())
	defer allocations.closeAll()
	for _, allocation := range allocations {
		require.True(t, allocation.IsOpen())
		require.Equal(t, address.Addr(), allocation.GetAddress().Addr())
	}
}
