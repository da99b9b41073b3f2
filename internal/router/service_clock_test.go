package router

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestServicesAreComparedWithTheRoutersWallClock(t *testing.T) {
	r, key := new(Router), crypt.LayerKey{1}
	r.wallClock.ReadSystemClock = func() time.Time { return time.Now().Add(-10 * time.Minute) }
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	go func() {
		_, _, _ = reachability.AnswerPings(socket, key, r.wallClock.ReadTime, func(time.Time) bool { return false }).ReadFrom(make([]byte, 100))
	}()
	address := netip.MustParseAddrPort(socket.LocalAddr().String())
	endpoints := r.listServices(&bundle.Bundle{View: &topology.View{
		Issuer: &topology.IssuerView{Address: address, ChannelKey: key},
		Push:   &topology.PushView{Gateways: []netip.AddrPort{address}, RequestKey: key},
	}})
	require.Len(t, endpoints, 2)
	require.Empty(t, reachability.ListFailures(t.Context(), endpoints))
}
