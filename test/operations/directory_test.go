package operations

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// fiveRegions has one region that the default bootstrap file omits, which is the last.
var fiveRegions = topologyfile.Shape{LighthouseGroups: 2, SpineGroups: 1, SpinesPerGroup: 2, Regions: 5, RelaysPerRegion: 2, PortalsPerRegion: 2}

func listAddresses(regions []topology.Region) (addresses []netip.AddrPort) {
	for _, region := range regions {
		for _, portal := range region.Portals {
			addresses = append(addresses, portal.Addresses...)
		}
	}
	return addresses
}

func (n *network) readDirectory() *topology.Directory {
	directory, _, err := n.ReadDirectory()
	require.NoError(n.t, err)
	return directory
}

// listKnownAddresses returns the portals' addresses that the profile's directory of the current version decrypts to, or holds in cleartext.
func (n *network) listKnownAddresses(t require.TestingT, profile *client.Profile) (addresses []netip.AddrPort) {
	current := n.readDirectory()
	encoded, err := profile.GetStorage().Read(client.DirectoryRecord)
	require.NoError(t, err)
	cache, err := topology.ParseDirectoryCache(encoded, current.Authorities)
	require.NoError(t, err)
	require.Equal(t, current.Version, cache.Directory.Version)
	return slices.DeleteFunc(listAddresses(current.Regions), func(address netip.AddrPort) bool {
		raw, _ := address.MarshalBinary()
		return !bytes.Contains(encoded, raw) && !slices.Contains(listAddresses(cache.Directory.Regions), address)
	})
}

// addPortal starts a portal of region, which the topology file lists before the region's other portals.
func (n *network) addPortal(region string) netip.AddrPort {
	router := topologyfile.RouterSpec{Name: "replacement", Level: topology.Portal, Group: region}
	n.prepareMachine(&router)
	n.spec.Routers = slices.Insert(n.spec.Routers, slices.IndexFunc(n.spec.Routers, func(other topologyfile.RouterSpec) bool {
		return other.Level == topology.Portal && other.Group == region
	}), router)
	n.distributeTopology()
	n.startRouter(&router)
	n.waitUntilHealthy()
	return router.UDP[0]
}

func TestOnlyMembersLearnPortalsBeyondTheBootstrapFile(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegions, topologyfile.DefaultHandleEpoch)
	n.listIssuer(0)
	n.startIssuer()
	member, revoked := localphonetest.LogIn(t, n.Cluster, "member", client.Options{}), localphonetest.LogIn(t, n.Cluster, "revoked", client.Options{})
	earlierAddresses := listAddresses(n.readDirectory().Regions)
	require.Equal(t, earlierAddresses, n.listKnownAddresses(t, revoked.Profile))
	require.NoError(t, revoked.Close())

	expired := localphonetest.NewProfile(t, n.Cluster, "expired")
	signer, err := n.ReadAuthority()
	require.NoError(t, err)
	address, err := identity.ParseAddress(expired.GetAddress().String())
	require.NoError(t, err)
	certificate, err := identity.IssueCertificate(signer.GetIssuingKey(), address.ID, "expired", time.Now().Add(-time.Minute))
	require.NoError(t, err)
	require.NoError(t, expired.InstallMembership(membership.EncodeCertificate(&certificate)))

	code := n.inviteMember("cancelled")
	mustRunMist(t, n.getIssuerArguments("cancel", code)...)
	outsider, err := client.CreateProfile(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, outsider.InstallBootstrap(readFile(t, n.GetBootstrapPath())))

	n.runAuthority("revoke-member", revoked.GetAddress().String())
	n.runAuthority("publish-revocations", "--output", n.Path)
	n.distributeRevocations(1)
	n.addPortal(n.readDirectory().Regions[0].Name)

	require.ErrorIs(t, client.Enroll(localphonetest.NewContext(t), outsider, code, client.Options{}), client.ErrInvitationRefused)
	require.Empty(t, n.listKnownAddresses(t, outsider))
	for profile, expected := range map[*client.Profile][]netip.AddrPort{expired: nil, revoked.Profile: earlierAddresses} {
		// The download would otherwise race with the denial.
		require.ErrorIs(t, client.Enroll(localphonetest.NewContext(t), profile, code, client.Options{}), client.ErrInvitationRefused)
		phone := localphonetest.StartPhone(t, profile, client.Options{})
		require.ErrorIs(t, phone.Login(localphonetest.NewContext(t)), client.ErrDenied)
		require.NoError(t, phone.Close())
		require.ElementsMatch(t, expected, n.listKnownAddresses(t, profile))
	}
	member.ReportNetworkChange()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, listAddresses(n.readDirectory().Regions), n.listKnownAddresses(t, member.Profile))
	}, timeout, pollInterval)
}

// A phone without a pass would otherwise wait on unregistered attachments, which would show the portals its group.
func TestFirstLoginGetsTheKeyWhileItsOwnGroupIsDown(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, fiveRegions, topologyfile.DefaultHandleEpoch)
	profile, directory := localphonetest.NewProfile(t, n.Cluster, "member"), n.readDirectory()
	address, err := identity.ParseAddress(profile.GetAddress().String())
	require.NoError(t, err)
	group := slices.DeleteFunc(n.ListRouters(topology.Lighthouse), func(router *cluster.Router) bool { return router.Group != directory.Slots[address.ID.GetSlot()] })
	n.Kill(group...)

	chosen, result := directory.Regions[4].Name, make(chan error, 1)
	phone := localphonetest.StartPhone(t, profile, client.Options{Region: chosen})
	go func() { result <- phone.Login(t.Context()) }()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, listAddresses(directory.Regions), n.listKnownAddresses(t, profile))
	}, 2*timeout, pollInterval)
	require.NoError(t, n.Restart(group...))
	require.NoError(t, localphonetest.Receive(t, result))
	status, _ := phone.GetStatus()
	require.Equal(t, chosen, status.Region)
}

// censoredSocket sends nothing to blocked.
type censoredSocket struct {
	net.PacketConn
	blocked []netip.AddrPort
}

func (s censoredSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	if slices.Contains(s.blocked, netip.MustParseAddrPort(destination.String())) {
		return len(packet), nil
	}
	return s.PacketConn.WriteTo(packet, destination)
}

func newCensoredOptions(region string, blocked []netip.AddrPort) client.Options {
	return client.Options{
		Region: region,
		ListenPacket: func() (net.PacketConn, error) {
			socket, err := net.ListenUDP("udp", nil)
			return censoredSocket{socket, blocked}, err
		},
		DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, os.ErrPermission },
	}
}

func TestNewBootstrapFileBringsAStrandedPhoneBack(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, fiveRegions, topologyfile.DefaultHandleEpoch)
	regions := n.readDirectory().Regions
	blocked, chosen := listAddresses(regions), regions[4].Name
	var profiles []*client.Profile
	for range 4 {
		member := localphonetest.LogIn(t, n.Cluster, "member", client.Options{})
		require.NoError(t, member.Close())
		profiles = append(profiles, member.Profile)
	}
	replacement := n.addPortal(chosen)
	published, err := pki.ParseBootstrap(readFile(t, n.GetBootstrapPath()))
	require.NoError(t, err)
	require.Contains(t, listAddresses(published.Regions), replacement)
	caller := localphonetest.LogIn(t, n.Cluster, "caller", client.Options{})
	otherRegionFile := writeTemporaryFile(t, n.runAuthority("issue-bootstrap", "--region", regions[0].Name))

	for name, test := range map[string]struct {
		profile *client.Profile
		options client.Options
		install func(*testing.T, localphonetest.Member)
	}{
		"running phone": {profiles[0], newCensoredOptions("", blocked), func(t *testing.T, member localphonetest.Member) {
			require.NoError(t, member.Phone.InstallBootstrap(readFile(t, n.GetBootstrapPath())))
		}},
		"another process": {profiles[1], newCensoredOptions("", blocked), func(t *testing.T, member localphonetest.Member) {
			mustRunMist(t, "phone", "--profile", member.GetDirectory(), "install", n.GetBootstrapPath())
		}},
		"file of another region than the chosen one": {profiles[2], newCensoredOptions(chosen, listAddresses(regions[4:])), func(t *testing.T, member localphonetest.Member) {
			require.NoError(t, member.Phone.InstallBootstrap(readFile(t, otherRegionFile)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			member, result := localphonetest.Member{Profile: test.profile, Phone: localphonetest.StartPhone(t, test.profile, test.options)}, make(chan error, 1)
			go func() { result <- member.Login(t.Context()) }()
			require.Eventually(t, func() bool { status, _ := member.GetStatus(); return status.Err != nil }, timeout, pollInterval)
			test.install(t, member)
			require.NoError(t, localphonetest.Receive(t, result))
			status, _ := member.GetStatus()
			require.Equal(t, chosen, status.Region)
			require.NoError(t, completeCall(t.Context(), caller, member))
		})
	}
	t.Run("file whose portals are blocked", func(t *testing.T) {
		require.NoError(t, profiles[3].InstallBootstrap(readFile(t, otherRegionFile)))
		phone := localphonetest.StartPhone(t, profiles[3], newCensoredOptions("", listAddresses(regions[:1])))
		require.NoError(t, phone.Login(localphonetest.NewContext(t)))
	})
	t.Run("flag of mist phone", func(t *testing.T) {
		member := localphonetest.NewProfile(t, n.Cluster, "console")
		process := localphonetest.StartProcess(t, clustertest.BuildBinary(t), "phone", "--profile", member.GetDirectory(), "--bootstrap", otherRegionFile)
		require.Equal(t, "console", callFromConsole(t, process, caller))
		installed, err := pki.ParseBootstrap(readFile(t, member.GetDirectory(), "bootstrap.pem"))
		require.NoError(t, err)
		require.Equal(t, listAddresses(regions[:1]), listAddresses(installed.Regions))
	})
}

func TestOperatorChoosesThePortalsOfABootstrapFile(t *testing.T) {
	d := newDeployment(t)
	_, err := d.runAuthority("issue-bootstrap", "relay-de-1")
	require.ErrorContains(t, err, `"relay-de-1" is not a listed portal`)
	_, err = d.runAuthority("issue-bootstrap", "--region", "xx")
	require.ErrorContains(t, err, `"xx" is not a region`)
	published, err := pki.ParseBootstrap([]byte(d.readFile("bootstrap.pem")))
	require.NoError(t, err)
	for _, test := range []struct {
		arguments []string
		expected  []netip.AddrPort
	}{
		{[]string{"portal-de-1"}, published.Regions[0].Portals[0].Addresses},
		{[]string{"--region", "de"}, listAddresses(published.Regions[:1])},
		{nil, listAddresses(published.Regions)},
	} {
		bootstrap, err := pki.ParseBootstrap([]byte(d.mustRunAuthority(append([]string{"issue-bootstrap"}, test.arguments...)...)))
		require.NoError(t, err)
		require.Equal(t, test.expected, listAddresses(bootstrap.Regions), test.arguments)
		bootstrap.Regions = published.Regions
		require.Equal(t, published, bootstrap)
	}
}
