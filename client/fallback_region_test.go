package client_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// The portals of the home ignore the phone's login, and the cut then stops its packets to all others.
func TestMemberThatHasFallenBackToAnotherRegionReturnsToItsHomeDuringACut(t *testing.T) {
	t.Parallel()
	network, ctx, link := localphonetest.StartHomeNetwork(t), localphonetest.NewContext(t), new(accessNetwork)
	var isCut atomic.Bool
	link.setFilter(func(_ []byte, destination netip.AddrPort) (time.Duration, bool) {
		isHomePortal := slices.ContainsFunc(network.Home.Portals, func(portal topology.PortalEntry) bool { return slices.Contains(portal.Addresses, destination) })
		return 0, isHomePortal == isCut.Load()
	})
	logIn := func(name string, options client.Options) localphonetest.Member {
		profile := network.NewRegionalProfile(t, name)
		phone := localphonetest.StartPhone(t, profile, options)
		require.NoError(t, phone.Login(ctx))
		return localphonetest.Member{Phone: phone, Profile: profile}
	}
	options := link.getOptions()
	options.DialContext = refuseTCP
	member, neighbor := logIn("Amara", options), logIn("Bola", client.Options{Region: network.Home.Name})
	status, _ := member.GetStatus()
	require.Equal(t, network.Abroad.Name, status.Region)
	outgoing, incoming := connectCall(t, neighbor, member, 10)

	isCut.Store(true)
	network.CutHome(t)
	waitForStatus(t, member.Phone, func(status client.Status) bool {
		return status.Region == network.Home.Name && status.Cut == client.CutFromOtherHomes
	})
	require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
	localphonetest.Receive(t, incoming.Done())
	require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
}
