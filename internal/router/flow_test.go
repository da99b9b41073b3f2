package router

import (
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/eventloop"
)

func TestFlowIsStaleOnlyWithoutReplies(t *testing.T) {
	var flow flowMonitor
	start := clock.Time(time.Hour)
	require.False(t, flow.recordRequest(start))
	flow.recordReply()
	require.False(t, flow.recordRequest(start.Add(timing.StaleFlowTimeout)))
	require.False(t, flow.recordRequest(start.Add(timing.StaleFlowTimeout*3/2)))
	require.True(t, flow.recordRequest(start.Add(2*timing.StaleFlowTimeout)))
	require.False(t, flow.recordRequest(start.Add(timing.StaleFlowTimeout*5/2)))
}

func TestUnansweredRequestsChangeTheirSourcePort(t *testing.T) {
	server, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	require.NoError(t, err)
	defer server.Close()
	loop, err := eventloop.New(eventloop.Config{View: &topology.View{}, Random: crypt.NewRandom(), Metrics: metrics.NewSet(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer loop.Close()
	issuer, push := &issuerSocket{loop: loop}, &pushSockets{loop: loop, sources: map[netip.Addr]*pushReplySource{}}
	defer issuer.closeConnection()
	defer push.closeSockets()
	address := netip.MustParseAddrPort(server.LocalAddr().String())

	for name, socket := range map[string]struct {
		send    func(netip.AddrPort, []byte) bool
		getFlow func() *flowMonitor
	}{
		"issuer": {issuer.send, func() *flowMonitor { return &issuer.flow }},
		"push":   {push.sendRequest, func() *flowMonitor { return &push.sources[netip.IPv4Unspecified()].flow }},
	} {
		readSourcePort := func() uint16 {
			require.True(t, socket.send(address, []byte{0}), name)
			_, source, err := server.ReadFromUDPAddrPort(make([]byte, 1))
			require.NoError(t, err, name)
			return source.Port()
		}
		firstPort := readSourcePort()
		socket.getFlow().unansweredTime = clock.Now().Add(-timing.StaleFlowTimeout)
		require.NotEqual(t, firstPort, readSourcePort(), name)
	}
}
