package transport

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestPreconnectionsConfirmAKnownRouteWithoutAProbeReply(t *testing.T) {
	var connectionCount atomic.Int32
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connectionCount.Add(1)
		connection, err := websocket.Accept(writer, request, nil)
		for err == nil {
			_, _, err = connection.Read(t.Context())
		}
	}))
	t.Cleanup(server.Close)
	region := topology.Region{ID: 1, Portals: make([]topology.PortalEntry, 40)}
	var urls []string
	for index := range region.Portals {
		urls = append(urls, strings.Replace(server.URL, "https", "wss", 1)+"/"+strings.Repeat("a", index))
		region.Portals[index] = topology.PortalEntry{ID: topology.RouterID(index + 1), WebSocketURL: urls[index]}
	}
	for _, portal := range region.Portals[7:][:portalsPerRound] {
		addPreconnection(portal.WebSocketURL, func() (*webSocketConnection, error) { return new(Sockets).dialWebSocket(t.Context(), &portal) })
	}
	require.Eventually(t, func() bool { return connectionCount.Load() == portalsPerRound }, time.Minute, time.Millisecond)

	sockets := Open(Config{ListenPacket: func() (net.PacketConn, error) { return nil, os.ErrPermission }})
	defer sockets.Close()
	known := Reply{Route: Route{Region: region.ID, Kind: WebSocket}, RoundTrip: time.Second}
	reply, err := sockets.FindRoute(t.Context(), Query{Regions: []topology.Region{region}, Known: known})
	require.NoError(t, err)
	require.Equal(t, known, reply)
	require.EqualValues(t, portalsPerRound, connectionCount.Load())
	for _, url := range urls {
		require.False(t, hasPreconnection(url))
	}
}
