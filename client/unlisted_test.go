package client_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
)

// censor counts a phone's datagrams and connections, and drops those to listed portals while isBlocking is set.
type censor struct {
	link                       *portallink.Link
	isBlocking, passesProbes   atomic.Bool
	listedCount, unlistedCount atomic.Int32
}

type censoredSocket struct {
	net.PacketConn
	*censor
}

func (s censoredSocket) WriteTo(packet []byte, address net.Addr) (int, error) {
	if s.listedCount.Add(1); s.isBlocking.Load() && (!s.passesProbes.Load() || !isProbe(packet)) {
		return len(packet), nil
	}
	return s.PacketConn.WriteTo(packet, address)
}

func isProbe(data []byte) bool {
	var packet access.Packet
	return packet.Parse(data) && packet.Kind == access.PacketProbe
}

func (c *censor) getOptions() client.Options {
	return client.Options{
		ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp", nil)
			return censoredSocket{socket, c}, err
		},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if slices.ContainsFunc(c.link.Portals, func(portal portallink.Portal) bool { return portal.Host == address }) {
				c.unlistedCount.Add(1)
			} else if c.listedCount.Add(1); c.isBlocking.Load() {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}
}

func startCensoredNetwork(t *testing.T, options cluster.Options) (*cluster.Cluster, *censor, *client.Profile) {
	options.UnlistedSetCount = 1
	network := clustertest.Start(t, options)
	firewall, profile := &censor{link: network.ListPortalLinks()[0]}, localphonetest.NewProfile(t, network, "Alice")
	require.NoError(t, profile.AddPortalLink(firewall.link.Format()))
	firewall.isBlocking.Store(true)
	return network, firewall, profile
}

func waitForPortals(t *testing.T, phone *client.Phone, isUnlisted bool) {
	t.Helper()
	waitForStatus(t, phone, func(status client.Status) bool {
		return status.State == client.StateOnline && status.UsesUnlistedPortals == isUnlisted
	})
}

func TestPhoneRemembersABlockAndLaterReturnsToListedPortals(t *testing.T) {
	t.Parallel()
	service, ctx := pushtest.Start(t), localphonetest.NewContext(t)
	network, firewall, profile := startCensoredNetwork(t, cluster.Options{PushServices: []string{service.URL}})
	phone := localphonetest.StartPhone(t, profile, firewall.getOptions())
	require.NoError(t, phone.Resume(ctx))
	waitForPortals(t, phone, true)
	key, err := phone.GetVAPIDKey()
	require.NoError(t, err)
	subscription := service.Subscribe(key)
	suspend := func() {
		require.NoError(t, phone.Suspend(ctx, client.PushSubscription{Endpoint: subscription.Endpoint, PublicKey: subscription.PublicKey, AuthSecret: subscription.AuthSecret}))
	}
	restart := func() {
		require.NoError(t, phone.Close())
		phone = localphonetest.StartPhone(t, profile, firewall.getOptions())
	}

	t.Log("the phone starts with the unlisted portals, although listed ones would answer sooner")
	firewall.isBlocking.Store(false)
	for _, interrupt := range []func(){suspend, func() { suspend(); restart() }, restart, func() { phone.ReportNetworkChange() }} {
		interrupt()
		require.NoError(t, phone.Resume(ctx))
		require.NoError(t, phone.WaitOnline(ctx))
		status, _ := phone.GetStatus()
		require.True(t, status.UsesUnlistedPortals)
	}

	t.Log("a check that is due at a wake moves it back, and later wakes leave the unlisted portals alone")
	suspend()
	phone.ExpediteListedCheck()
	restart()
	require.NoError(t, phone.Resume(ctx))
	waitForPortals(t, phone, false)
	completeCall(t, localphonetest.LogIn(t, network, "Bob", client.Options{}), localphonetest.Member{Phone: phone, Profile: profile}, 10)
	suspend()
	restart()
	firewall.unlistedCount.Store(0)
	require.NoError(t, phone.Resume(ctx))
	require.Zero(t, firewall.unlistedCount.Load())

	t.Log("a block that has begun during its sleep does not keep it from waking")
	suspend()
	firewall.isBlocking.Store(true)
	require.NoError(t, phone.Resume(ctx))
	waitForPortals(t, phone, true)

	firewall.isBlocking.Store(false)
	require.NoError(t, phone.RemovePortalLinks())
	waitForPortals(t, phone, false)
	require.NoError(t, phone.Close())
	require.NotContains(t, readStateFile(t, localphonetest.Member{Profile: profile}), `"block"`)
}

func TestUnlistedOnlyPhoneLogsInAndRenewsWithoutAListedPortal(t *testing.T) {
	t.Parallel()
	network, firewall, profile := startCensoredNetwork(t, cluster.Options{HasIssuer: true})
	signer, err := network.ReadAuthority()
	require.NoError(t, err)
	id, err := identity.ParseID(profile.GetAddress().String())
	require.NoError(t, err)
	expiring, err := signer.IssueMembership(id, "Alice", time.Now().Add(100*24*time.Hour))
	require.NoError(t, err)
	require.NoError(t, profile.InstallMembership(membership.EncodeCertificate(&expiring)))

	options := firewall.getOptions()
	options.UnlistedOnly = true
	phone := localphonetest.StartPhone(t, profile, options)
	require.NoError(t, phone.Resume(localphonetest.NewContext(t)))
	phone.ExpediteListedCheck()
	require.Eventually(t, func() bool {
		renewed, err := profile.ReadMembership()
		return err == nil && renewed.Expiry.After(expiring.GetExpiry())
	}, localphonetest.Timeout, 10*time.Millisecond)
	require.Zero(t, firewall.listedCount.Load())
}

func signPortalLink(t *testing.T, signer topology.Signer, set string, version uint64) string {
	link, err := portallink.Sign(signer, &portallink.Contents{
		Set: portallink.DeriveSetID(set), Version: version, Region: portallink.RegionName{ID: 1, Name: "de"}, Homes: []portallink.RegionName{{ID: 2, Name: "fr"}},
		Portals: []portallink.Portal{{ID: 1, Host: "example.org", IP: netip.MustParseAddr("192.0.2.1")}},
	})
	require.NoError(t, err)
	return link.Format()
}

func TestProfileKeepsTheNewestLinksOfItsOwnNetwork(t *testing.T) {
	signer := topology.NewSigner(pki.GenerateKey())
	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	readLinks := func() string {
		contents, err := os.ReadFile(filepath.Join(profile.GetDirectory(), "portal-links.txt"))
		require.NoError(t, err)
		return string(contents)
	}
	for _, version := range []uint64{1, 3, 2} {
		require.NoError(t, profile.AddPortalLink(signPortalLink(t, signer, "a", version)))
	}
	require.ErrorIs(t, profile.AddPortalLink(signPortalLink(t, topology.NewSigner(pki.GenerateKey()), "a", 4)), client.ErrForeignPortalLink)
	require.ErrorIs(t, profile.AddPortalLink(signPortalLink(t, signer, "a", 4)[:100]), client.ErrMalformedPortalLink)
	require.Equal(t, signPortalLink(t, signer, "a", 3)+"\n", readLinks())

	for index := range 8 {
		require.NoError(t, profile.AddPortalLink(signPortalLink(t, signer, fmt.Sprint(index), 1)))
	}
	count, err := profile.CountPortalLinks()
	require.NoError(t, err)
	require.Equal(t, 8, count)
	require.NotContains(t, readLinks(), signPortalLink(t, signer, "a", 3))

	require.NoError(t, profile.RemovePortalLinks())
	require.ErrorIs(t, profile.AddPortalLink(signPortalLink(t, topology.NewSigner(pki.GenerateKey()), "a", 4)), client.ErrForeignPortalLink)
}

func TestLinkOfAFormerNetworkDoesNotOutrankANewOne(t *testing.T) {
	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, profile.AddPortalLink(signPortalLink(t, topology.NewSigner(pki.GenerateKey()), "a", 9)))
	signer := topology.NewSigner(pki.GenerateKey())
	text := signPortalLink(t, signer, "a", 1)
	link, _, err := portallink.Parse(text)
	require.NoError(t, err)
	bootstrap, err := signer.SignBootstrap(link.GetTrustAnchor())
	require.NoError(t, err)
	require.NoError(t, profile.InstallBootstrap(bootstrap))
	require.NoError(t, profile.AddPortalLink(text))
	stored, err := os.ReadFile(filepath.Join(profile.GetDirectory(), "portal-links.txt"))
	require.NoError(t, err)
	require.Equal(t, text+"\n", string(stored))
}

func TestInvitationWithALinkOffersAHomeAndAnExportKeepsTheLink(t *testing.T) {
	t.Parallel()
	topologyPath := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(topologyPath, []byte("[generate]\nlighthouse_groups = 3\nspine_groups = 1\nspines_per_group = 2\nregions = 2\n"+
		"relays_per_region = 2\nportals_per_region = 2\nregional_spine_groups = 1\nregional_lighthouse_groups = 1\nunlisted_sets = 2\n"), 0o600))
	network, ctx := clustertest.Start(t, cluster.Options{Topology: topologyPath, HasIssuer: true}), localphonetest.NewContext(t)
	firewall := &censor{link: network.ListPortalLinks()[1]}
	firewall.isBlocking.Store(true)
	home := firewall.link.Homes[0]
	require.NotEqual(t, home, firewall.link.Region)
	code, err := network.CreateHomeInvitation("Alice", home.Name)
	require.NoError(t, err)
	profile, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	offer, _, err := profile.ReadHomeOffer(firewall.link.FormatInvitation(code))
	require.NoError(t, err)
	require.Equal(t, home.Name, offer.Region)
	require.NoError(t, client.EnrollInHome(ctx, profile, firewall.link.FormatInvitation(code), firewall.getOptions()))
	require.Contains(t, readStateFile(t, localphonetest.Member{Profile: profile}), `"block"`)

	exported, err := profile.Export()
	require.NoError(t, err)
	imported, err := client.ImportProfile(t.TempDir(), exported)
	require.NoError(t, err)
	phone := localphonetest.StartPhone(t, imported, firewall.getOptions())
	require.NoError(t, phone.Login(ctx))
	completeCall(t, localphonetest.LogIn(t, network, "Bob", client.Options{}), localphonetest.Member{Phone: phone, Profile: imported}, 10)
}

func TestBlockedPhoneGetsTheTURNURLOfItsLink(t *testing.T) {
	t.Parallel()
	const unlistedURL = "turns:media.example.org:443"
	network, firewall, profile := startCensoredNetwork(t, cluster.Options{})
	authoritytest.Publish(t, network.Manifest, func(_ *authority.Authority, publication *authority.Publication) error {
		publication.OutputDirectory = network.Path
		publication.Spec.UnlistedTURNServers = []topologyfile.UnlistedTURNSpec{{Set: "set-1", URL: unlistedURL}}
		return nil
	})
	phone, ctx := localphonetest.StartPhone(t, profile, firewall.getOptions()), localphonetest.NewContext(t)
	getURL := func() string {
		servers, err := phone.GetICEServers(ctx)
		require.NoError(t, err)
		return servers[0].URL
	}
	require.NoError(t, phone.Resume(ctx))
	listedURL := getURL()
	require.Contains(t, listedURL, network.TURNAddress.String())
	require.NoError(t, phone.AddPortalLink(network.ListPortalLinks()[0].Format()))
	for _, expected := range []string{unlistedURL, listedURL, unlistedURL} {
		require.Equal(t, expected, getURL())
		phone.ReportICEServerFailure(expected)
	}
}

func TestPhoneLeavesListedPortalsThatAnswerOnlyProbes(t *testing.T) {
	t.Parallel()
	network, firewall, profile := startCensoredNetwork(t, cluster.Options{})
	firewall.passesProbes.Store(true)
	phone := localphonetest.StartPhone(t, profile, firewall.getOptions())
	require.NoError(t, phone.Resume(localphonetest.NewContext(t)))
	waitForPortals(t, phone, true)

	t.Log("a return that fails leaves the next wake to the unlisted portals")
	phone.ExpediteListedCheck()
	waitForStatus(t, phone, func(status client.Status) bool { return !status.UsesUnlistedPortals })
	require.NoError(t, phone.Close())
	require.Contains(t, readStateFile(t, localphonetest.Member{Profile: profile}), `"set"`)
	phone = localphonetest.StartPhone(t, profile, firewall.getOptions())
	require.NoError(t, phone.Resume(localphonetest.NewContext(t)))
	phone.ExpediteListedCheck()
	waitForStatus(t, phone, func(status client.Status) bool { return !status.UsesUnlistedPortals })
	start := time.Now()
	waitForPortals(t, phone, true)
	t.Log("the failed return took", time.Since(start))
	completeCall(t, localphonetest.LogIn(t, network, "Bob", client.Options{}), localphonetest.Member{Phone: phone, Profile: profile}, 10)
}

func TestPhoneAvoidsARevokedPortalOfItsLink(t *testing.T) {
	t.Parallel()
	network, firewall, profile := startCensoredNetwork(t, cluster.Options{})
	phone := localphonetest.StartPhone(t, profile, firewall.getOptions())
	require.NoError(t, phone.Resume(localphonetest.NewContext(t)))
	revoked := firewall.link.Portals[0].GetEntry()
	require.Contains(t, phone.ListWebSocketURLs(), revoked.WebSocketURL)

	routers := network.GetRouters()
	seized := routers[slices.IndexFunc(routers, func(router *cluster.Router) bool { return router.ID == revoked.ID })]
	authoritytest.Publish(t, network.Manifest, func(signer *authority.Authority, publication *authority.Publication) error {
		publication.OutputDirectory = network.Path
		_, err := signer.RevokeRouter(seized.Name, publication.Now)
		return err
	})
	for _, router := range routers {
		if router != seized {
			require.NoError(t, status.RequestReload(t.Context(), router.AdminAddress))
		}
	}
	require.Eventually(t, func() bool { return len(phone.ListWebSocketURLs()) == 2 }, localphonetest.Timeout, 10*time.Millisecond)
	require.NoError(t, phone.Close())

	options := firewall.getOptions()
	options.DialContext = func(ctx context.Context, protocol, address string) (net.Conn, error) {
		assert.NotEqual(t, firewall.link.Portals[0].Host, address)
		return firewall.getOptions().DialContext(ctx, protocol, address)
	}
	phone = localphonetest.StartPhone(t, profile, options)
	for range 8 {
		require.NoError(t, phone.Resume(localphonetest.NewContext(t)))
		phone.ReportNetworkChange()
	}
}
