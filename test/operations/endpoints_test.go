package operations

import (
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/turnserver"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

func (n *network) waitForProblems(expected ...string) {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		output := n.getStatusOutput()
		for _, problem := range expected {
			require.Contains(t, output, problem)
		}
	}, timeout, pollInterval)
}

func TestStatusNamesAFailedIssuerAndPushGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	gateway, lighthouse := n.drawEndpoint(), n.ListRouters(topology.Lighthouse)[0]
	n.spec.Push = &topologyfile.PushSpec{
		Services: []string{"http://" + n.drawEndpoint().String()}, Contact: "mailto:operator@example.org", Gateways: []topologyfile.PushGatewaySpec{{Address: gateway}},
	}
	n.listIssuer(0)
	n.waitForProblems(fmt.Sprintf("%s: issuer %s: it is down", lighthouse.Name, n.spec.Issuer.Address), fmt.Sprintf("push_gateway %s: it is down", gateway))
	n.waitForMetrics(lighthouse.AdminAddress, func(t require.TestingT, exposition string) {
		require.Contains(t, exposition, fmt.Sprintf(`mist_service_failure{address="%s",cause="no_answer",kind="push_gateway"} 1`, gateway))
	})
	n.startIssuer()
	n.startMist("push-gateway", "--config", filepath.Join(n.Path, servicefile.PushGatewayName))
	n.waitUntilHealthy()
}

func TestStatusAndProbeNameBlockedUDPAndFailedTURNServers(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	secret, err := n.ReadTURNSecret()
	require.NoError(t, err)
	stopped, wrongSecret, withoutPeers := n.drawEndpoint(), n.drawEndpoint(), n.drawEndpoint()
	t.Cleanup(turntest.StartPion(t, wrongSecret, "another secret"))
	turntest.StartCoturnWithoutPeers(t, withoutPeers, secret)
	for _, address := range []netip.AddrPort{stopped, wrongSecret, withoutPeers} {
		n.spec.TURNServers = append(n.spec.TURNServers, topologyfile.TURNServerSpec{URLs: turnserver.ListURLs(address)})
	}
	// A socket that reads nothing stands for a firewall before a portal's public address.
	blocked, portal := n.drawEndpoint(), n.findSpec(n.ListRouters(topology.Portal)[0].Name)
	firewall, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(blocked))
	require.NoError(t, err)
	defer firewall.Close()
	portal.UDP = append(portal.UDP, blocked)
	n.distributeTopology()

	expected := []string{fmt.Sprintf("portal %s: it does not answer over UDP", blocked), fmt.Sprintf("turn turn:%s?transport=tcp: ", stopped)}
	n.waitForProblems(append(expected, "Problems: 3.")...)
	output, err := runMist(t, "probe", n.issueProbe())
	require.ErrorContains(t, err, "exit status 1")
	for _, problem := range append(expected, fmt.Sprintf("turn:%s: it gives no allocation", wrongSecret), fmt.Sprintf("turn:%s: it does not relay to", withoutPeers)) {
		require.Contains(t, output, problem)
	}
	require.NotContains(t, output, "turn:"+n.TURNAddress.String())
}

func TestStatusAndProbeNameAPortalThatRefusesWebSockets(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	portal := n.findSpec(n.ListRouters(topology.Portal)[0].Name)
	portal.WebSocketURL = fmt.Sprintf("wss://%s/", n.drawEndpoint())
	n.distributeTopology()

	expected := fmt.Sprintf("websocket %s: it opens no WebSocket", portal.WebSocketURL)
	output, err := runMist(t, "probe", n.issueProbe())
	require.ErrorContains(t, err, "exit status 1")
	require.Contains(t, output, expected)
	n.waitForProblems(expected, "Problems: 1.")
}
