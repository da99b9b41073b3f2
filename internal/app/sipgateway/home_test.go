package sipgateway_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestRegionalAddressesInURIsAndACut(t *testing.T) {
	t.Parallel()
	network, ctx := localphonetest.StartHomeNetwork(t), localphonetest.NewContext(t)
	profile := network.NewRegionalProfile(t, "Softphone")
	store, err := contacts.Open(profile)
	require.NoError(t, err)
	g := &testGateway{
		t: t, profile: profile, address: profile.GetAddress(), listenAddress: netip.AddrPortFrom(localphone.DrawLoopbackAddress(), 0), contacts: store,
		region: network.Home.Name,
	}
	g.startGateway(password)
	s := g.addSoftphone("udp")
	peer := localphonetest.Member{Profile: network.NewRegionalProfile(t, "Peer")}
	peer.Phone = localphonetest.StartPhone(t, peer.Profile, client.Options{Region: network.Home.Name})
	require.NoError(t, peer.Login(ctx))
	outside := localphonetest.NewProfile(t, network.Cluster, "Outside")
	network.CutHome(t)
	g.log.waitForText(t, "the region is cut off")

	s.invite(strings.ReplaceAll(peer.GetAddress().String(), "_", "%5F"), "offer")
	call := localphonetest.Receive(t, peer.Incoming())
	require.Equal(t, g.address, call.GetPeer().Address)
	s.expectResponse(180)
	require.NoError(t, call.Reject())
	s.expectResponse(603)

	s.invite(outside.GetAddress().String(), "offer")
	require.Contains(t, s.expectResponse(503).GetHeader("Warning").Value(), "the network is cut")

	s.register()
	dial(t, peer, s, client.DialOptions{})
	require.Equal(t, peer.GetAddress().String(), s.expectRequest("INVITE").From().Address.User)
}
