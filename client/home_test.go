package client_test

import (
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestInvitationOffersAHome(t *testing.T) {
	t.Parallel()
	network, ctx := localphonetest.StartHomeNetwork(t), localphonetest.NewContext(t)
	bootstrap, err := os.ReadFile(network.GetBootstrapPath())
	require.NoError(t, err)
	plainCode, err := network.CreateInvitation("Amara")
	require.NoError(t, err)
	createProfile := func() *client.Profile {
		profile, err := client.CreateProfile(t.TempDir())
		require.NoError(t, err)
		require.NoError(t, profile.InstallBootstrap(bootstrap))
		return profile
	}
	requireNoOffer := func(profile *client.Profile, code string) {
		_, hasOffer, err := profile.ReadHomeOffer(code)
		require.NoError(t, err)
		require.False(t, hasOffer)
	}

	accepting, code := createProfile(), network.CreateOffer(t, "Amara")
	requireNoOffer(accepting, plainCode)
	require.ErrorIs(t, client.EnrollInHome(ctx, accepting, plainCode, client.Options{}), client.ErrNoOfferedHome)
	offer, hasOffer, err := accepting.ReadHomeOffer(code)
	require.NoError(t, err)
	require.True(t, hasOffer)
	require.Equal(t, network.Home.Name, offer.Region)
	require.NoError(t, client.EnrollInHome(ctx, accepting, code, client.Options{}))
	address := accepting.GetAddress()
	require.Regexp(t, "^mist1r1_", address.String())

	// A former member has no choice, and keeps its address.
	code = network.CreateOffer(t, "Amara")
	requireNoOffer(accepting, code)
	require.ErrorIs(t, client.Enroll(ctx, accepting, plainCode, client.Options{}), client.ErrOtherHome)
	require.ErrorContains(t, client.Enroll(ctx, accepting, plainCode, client.Options{}), "--offer-home")
	require.NoError(t, client.Enroll(ctx, accepting, code, client.Options{}))
	exported, err := accepting.Export()
	require.NoError(t, err)
	imported, err := client.ImportProfile(t.TempDir(), exported)
	require.NoError(t, err)
	require.Equal(t, address, imported.GetAddress())

	declining := createProfile()
	require.NoError(t, client.Enroll(ctx, declining, network.CreateOffer(t, "Inés"), client.Options{}))
	require.NotContains(t, declining.GetAddress().String(), "_")

	// A report has the caller's home.
	absent := localphonetest.StartPhone(t, declining, client.Options{})
	require.NoError(t, absent.Login(ctx))
	require.NoError(t, absent.Close())
	caller := localphonetest.StartPhone(t, imported, client.Options{})
	require.NoError(t, caller.Login(ctx))
	call, err := caller.Dial(ctx, declining.GetAddress(), nil, client.DialOptions{Timeout: 5 * time.Second})
	require.NoError(t, err)
	localphonetest.Receive(t, call.Done())
	require.False(t, call.IsCutOff())
	returned := localphonetest.StartPhone(t, declining, client.Options{})
	require.NoError(t, returned.Resume(ctx))
	require.Equal(t, address, localphonetest.Receive(t, returned.CallReports()).Caller.Address)
}

func TestPhonesTellWhoIsReachableDuringACut(t *testing.T) {
	t.Parallel()
	network, ctx := localphonetest.StartHomeNetwork(t), localphonetest.NewContext(t)
	home, abroad := network.Home.Name, network.Abroad.Name
	logInRegional := func(name, region string) localphonetest.Member {
		profile := network.NewRegionalProfile(t, name)
		phone := localphonetest.StartPhone(t, profile, client.Options{Region: region})
		require.NoError(t, phone.Login(ctx))
		return localphonetest.Member{Phone: phone, Profile: profile}
	}
	inside, neighbor, traveler := logInRegional("Amara", home), logInRegional("Bola", home), logInRegional("Chidi", abroad)
	visitor := localphonetest.LogIn(t, network.Cluster, "Dora", client.Options{Region: home})
	outside := localphonetest.LogIn(t, network.Cluster, "Emil", client.Options{Region: abroad})
	members := []localphonetest.Member{inside, neighbor, traveler, visitor, outside}

	healLinks, startTime := network.CutHome(t), time.Now()
	for index, expected := range []client.Cut{client.CutFromOtherHomes, client.CutFromOtherHomes, client.CutFromOwnHome, client.CutFromOwnHome, client.CutNone} {
		status := waitForStatus(t, members[index].Phone, func(status client.Status) bool { return status.Cut == expected })
		t.Logf("member %d has %+v after %s", index, status, time.Since(startTime))
		require.Equal(t, expected != client.CutFromOwnHome, status.State == client.StateOnline)
		require.Equal(t, index < 3, status.Home == home)
	}
	completeCall(t, inside, neighbor, 10)
	servers, err := inside.GetICEServers(ctx)
	require.NoError(t, err)
	require.Equal(t, "turn:"+network.RegionalTURNAddresses[home].String(), servers[0].URL)
	for index, pair := range [][2]localphonetest.Member{{inside, outside}, {outside, inside}, {traveler, inside}, {traveler, outside}, {visitor, inside}, {inside, visitor}} {
		startTime := time.Now()
		call := dial(t, pair[0], pair[1], client.DialOptions{})
		requireResult(t, call, client.OutcomeBusy, client.ReasonUnavailable)
		require.True(t, call.IsCutOff(), "pair %d", index)
		t.Logf("pair %d has failed after %s", index, time.Since(startTime))
	}

	healLinks()
	for _, member := range members {
		waitForStatus(t, member.Phone, func(status client.Status) bool {
			return status.State == client.StateOnline && status.Cut == client.CutNone
		})
	}
	completeCall(t, inside, outside, 10)
	completeCall(t, visitor, traveler, 10)
}

func TestMemberInANearerRegionMovesToItsHomeDuringACut(t *testing.T) {
	t.Parallel()
	network, ctx, link := localphonetest.StartHomeNetwork(t), localphonetest.NewContext(t), new(accessNetwork)
	link.setFilter(func(_ []byte, destination netip.AddrPort) (time.Duration, bool) {
		if slices.ContainsFunc(network.Home.Portals, func(portal topology.PortalEntry) bool { return slices.Contains(portal.Addresses, destination) }) {
			return 400 * time.Millisecond, true
		}
		return 0, true
	})
	logIn := func(name string) localphonetest.Member {
		profile := network.NewRegionalProfile(t, name)
		phone := localphonetest.StartPhone(t, profile, link.getOptions())
		require.NoError(t, phone.Login(ctx))
		return localphonetest.Member{Phone: phone, Profile: profile}
	}
	earlier := logIn("Amara")
	status, _ := earlier.GetStatus()
	require.Equal(t, network.Abroad.Name, status.Region)

	network.CutHome(t)
	later := logIn("Bola")
	for _, member := range []localphonetest.Member{later, earlier} {
		waitForStatus(t, member.Phone, func(status client.Status) bool {
			return status.Cut == client.CutFromOtherHomes && status.Region == network.Home.Name
		})
	}
	completeCall(t, earlier, later, 10)
}
