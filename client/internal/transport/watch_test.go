package transport

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestMoveToANetworkThatRoutesOnlyToTheProxyIsNetworkChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var portalSource, proxySource atomic.Pointer[netip.Addr]
		var changeCount atomic.Int32
		sockets := Open(Config{
			ListenPacket:        func() (net.PacketConn, error) { return nil, os.ErrPermission },
			HandleNetworkChange: func() { changeCount.Add(1) },
		})
		defer sockets.Close()
		none, first, second := netip.Addr{}, netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("198.51.100.1")
		portalSource.Store(&first)
		sockets.findProxySource = func(context.Context) netip.Addr { return *proxySource.Load() }
		sockets.watchSourceAddresses(make([]netip.AddrPort, 1), func(netip.AddrPort) netip.Addr { return *portalSource.Load() })
		for index, step := range []struct {
			portalSource, proxySource netip.Addr
			expectedCount             int32
		}{{first, second, 0}, {none, none, 0}, {none, first, 0}, {none, netip.IPv6Loopback(), 0}, {none, second, 1}} {
			portalSource.Store(&step.portalSource)
			proxySource.Store(&step.proxySource)
			time.Sleep(timing.SourceAddressInterval)
			synctest.Wait()
			require.Equal(t, step.expectedCount, changeCount.Load(), "step %d", index)
		}
	})
}
