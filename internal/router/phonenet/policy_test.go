package phonenet

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestWebSocketThatWouldKeepTracesNeedsTheOperatorsChoice(t *testing.T) {
	for name, test := range map[string]struct {
		address                     string
		canRenewSockets, isAccepted bool
	}{
		"direct":                {"127.0.0.1:7400", true, true},
		"without CAP_NET_ADMIN": {"127.0.0.1:7400", false, false},
		"behind a proxy":        {"192.0.2.1:7400", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := startPortal(t, 8)
			p.canRenewSockets = test.canRenewSockets
			entry := topology.PortalEntry{Addresses: []netip.AddrPort{netip.MustParseAddrPort(test.address)}}
			p.SetPortalEntry(&entry)
			require.Equal(t, test.isAccepted, p.connectPhone("register") != nil)
			require.Equal(t, !test.canRenewSockets, p.RefusesAllWebSockets())
			entry.WebSocketKeepsTraces = true
			p.SetPortalEntry(&entry)
			require.False(t, p.RefusesAllWebSockets())
			require.NotNil(t, p.connectPhone("register"))
			require.Equal(t, test.isAccepted, p.metrics.GetLossCount("websocket_keeps_traces") == 0)
		})
	}
}

func TestPublicPortalPermitsOnlyPublicPeers(t *testing.T) {
	policy := &tracePolicy{canRenewSockets: true, isPublic: true}
	for text, isPermitted := range map[string]bool{"198.51.100.7": true, "2001:db8::7": true, "10.0.0.7": false, "fd00::7": false, "::1": false} {
		prefix := netip.MustParseAddr(text).AsSlice()
		require.Equal(t, isPermitted, policy.permitsPeer(prefix[:min(len(prefix), 8)]), text)
	}
}
