package operations

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/servicefile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/turnserver"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/pushtest"
	"github.com/vanterra/mist/internal/testutil/turntest"
)

// getRegions returns the first region, which twoRegionsWithHome gives a home, and the last one.
func (n *network) getRegions() (home, abroad string) {
	relays := n.ListRouters(topology.Relay)
	return relays[0].GroupName, relays[len(relays)-1].GroupName
}

func (n *network) listHomeRouters(level topology.Level) []*cluster.Router {
	return slices.DeleteFunc(n.ListRouters(level), func(router *cluster.Router) bool { return !router.Home.IsRegional() })
}

// addHomeGroup enrolls the routers of a new group, and adds them to n.spec.
func (n *network) addHomeGroup(level topology.Level, group, home string) (added []topologyfile.RouterSpec) {
	for index := range topology.LighthouseGroupSize {
		router := topologyfile.RouterSpec{Name: fmt.Sprint(level, "-", group, "-", index), Level: level, Group: group, Home: home}
		n.prepareMachine(&router)
		added = append(added, router)
	}
	n.spec.Routers = append(n.spec.Routers, added...)
	return added
}

// enrollByInvitation redeems a new code that offers home.
func (n *network) enrollByInvitation(displayName, home string, acceptsOffer bool) *client.Profile {
	n.t.Helper()
	code := strings.Fields(mustRunMist(n.t, n.getIssuerArguments("invite", "--offer-home", home, displayName)...))[0]
	profile, err := client.CreateProfile(n.t.TempDir())
	require.NoError(n.t, err)
	require.NoError(n.t, profile.InstallBootstrap(readFile(n.t, n.GetBootstrapPath())))
	enroll := client.Enroll
	if acceptsOffer {
		enroll = client.EnrollInHome
	}
	require.NoError(n.t, enroll(localphonetest.NewContext(n.t), profile, code, client.Options{}))
	require.Equal(n.t, acceptsOffer, strings.Contains(profile.GetAddress().String(), "_"))
	return profile
}

// requireCalls connects each of members to each other one.
func (n *network) requireCalls(members ...localphonetest.Member) {
	n.t.Helper()
	for callerIndex, caller := range members {
		for calleeIndex, callee := range members {
			if callerIndex != calleeIndex {
				require.NoError(n.t, completeCall(n.t.Context(), caller, callee), "from member %d to %d", callerIndex, calleeIndex)
			}
		}
	}
}

// waitUntilCallConnects leaves it to the phones to recover from a fault.
func (n *network) waitUntilCallConnects(caller, callee localphonetest.Member) {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return completeCall(n.t.Context(), caller, callee) == nil }, timeout, time.Second)
}

// requireWake requires that a call to the suspended callee causes a push at service, and then rings.
func (n *network) requireWake(service *pushtest.Service, caller, callee localphonetest.Member) {
	t := n.t
	t.Helper()
	key, err := callee.GetVAPIDKey()
	require.NoError(t, err)
	issued := service.Subscribe(key)
	startTime := time.Now()
	require.NoError(t, callee.Suspend(localphonetest.NewContext(t), client.PushSubscription{Endpoint: issued.Endpoint, PublicKey: issued.PublicKey, AuthSecret: issued.AuthSecret}))
	require.Less(t, time.Since(startTime), timing.SuspendRenewalTimeout, "the suspension has waited for a renewal")
	result := make(chan error, 1)
	go func() { result <- completeCall(t.Context(), caller, callee) }()
	localphonetest.Receive(t, issued.Messages)
	require.NoError(t, callee.Resume(localphonetest.NewContext(t)))
	require.NoError(t, localphonetest.Receive(t, result))
}

func (n *network) newHomePushSpec(service *pushtest.Service) *topologyfile.PushSpec {
	return &topologyfile.PushSpec{Services: []string{service.URL}, Contact: "mailto:operator@example.org", Gateways: []topologyfile.PushGatewaySpec{{Address: n.drawEndpoint()}}}
}

func (n *network) startHomePushGateway(home string) {
	n.startMist("push-gateway", "--config", filepath.Join(n.Path, authority.GetHomeFile(home, servicefile.PushGatewayName)))
}

func (n *network) startHomeTURNServer(home string, address netip.AddrPort) {
	secret, err := n.ReadHomeTURNSecret(home)
	require.NoError(n.t, err)
	n.t.Cleanup(turntest.StartPion(n.t, address, secret))
}

func TestOnePublicationAddsAHomeDuringCalls(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n, service := startNetwork(t, twoOfEachGroup, topologyfile.DefaultHandleEpoch), pushtest.Start(t)
	home, abroad := n.getRegions()
	n.listIssuer(0)
	n.startIssuer()
	earlierProbe := writeTemporaryFile(t, string(readFile(t, n.issueProbe())))
	_, err := runMist(t, n.getIssuerArguments("invite", "--offer-home", home, "Amara")...)
	require.ErrorContains(t, err, "after adding a home, copy the new issuer.json")
	earlierMember := n.logIn("earlier", "", home)

	turnAddress := n.drawEndpoint()
	n.runWithCalls(func(n *network) {
		added := slices.Concat(n.addHomeGroup(topology.Spine, "own", home), n.addHomeGroup(topology.Lighthouse, "own", home))
		n.spec.SetHome(home, topologyfile.HomeSpec{TURNServers: []topologyfile.TURNServerSpec{{URLs: turnserver.ListURLs(turnAddress)}}, Push: n.newHomePushSpec(service)})
		n.publishUpdate()
		for _, router := range added {
			n.startRouter(&router)
		}
		n.startHomePushGateway(home)
		n.startHomeTURNServer(home, turnAddress)
		n.submitUpdate(n.Routers[0])
		n.waitForReports(n.Routers, maxDistributionTime, hasCompleted(3))
	})
	require.Regexp(t, "lighthouse of "+home+" +3/3 (?s:.*)spine of "+home+" +3/3", n.getStatusOutput())

	inside := n.logInProfile(n.enrollByInvitation("Amara", home, true), home)
	traveler := n.logInProfile(n.enrollByInvitation("Inés", home, true), abroad)
	declining := n.logInProfile(n.enrollByInvitation("Зоя", home, false), home)
	n.requireCalls(inside, traveler, declining, earlierMember)
	n.requireWake(service, declining, inside)
	for member, expected := range map[localphonetest.Member]netip.AddrPort{inside: turnAddress, declining: n.TURNAddress} {
		servers, err := member.GetICEServers(localphonetest.NewContext(t))
		require.NoError(t, err)
		require.Equal(t, "turn:"+expected.String(), servers[0].URL)
	}

	output, _ := runMist(t, "probe", earlierProbe)
	require.Regexp(t, "lighthouse +[0-9]+ +unknown +no_identity", output)
	require.Regexp(t, "spine +own +ok.*\nlighthouse +own +ok", mustRunMist(t, "probe", n.issueProbe()))
}

func TestHomeIsReshardedAndGetsNewKeysDuringCalls(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegionsWithHome, timing.MinHandleEpoch)
	home, abroad := n.getRegions()
	n.callersHome = home
	traveler, global := n.logIn("traveler", home, abroad), n.logIn("global", "", home)
	n.runWithCalls(func(n *network) {
		old := n.listHomeRouters(topology.Lighthouse)
		for _, router := range old {
			n.findSpec(router.Name).Retiring = true
		}
		added := slices.Concat(n.addHomeGroup(topology.Lighthouse, "first", home), n.addHomeGroup(topology.Lighthouse, "second", home))
		n.publishUpdate()
		for _, router := range added {
			n.startRouter(&router)
		}
		n.submitUpdate(n.listHomeRouters(topology.Spine)[0])
		require.Eventually(t, func() bool {
			return strings.Contains(n.getStatusOutput(), fmt.Sprintf("Home %s: The move is finished. Set finished_move = 2 in [home.%[1]s]", home))
		}, 3*time.Minute, time.Second)

		n.spec.Routers = slices.DeleteFunc(n.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Retiring })
		settings := n.spec.GetHome(home)
		settings.FinishedMove = 2
		n.spec.SetHome(home, settings)
		n.runAuthority("rotate-keys", "add", "lighthouse/first", "lighthouse/second", "spine/"+n.listHomeRouters(topology.Spine)[0].GroupName)
		n.publishUpdate()
		n.submitUpdate(n.ListRouters(topology.Portal)[0])
		n.Kill(old...)
		for _, router := range added {
			n.waitForReports([]*cluster.Router{{AdminAddress: router.AdminAddress}}, timing.MaxRolloutTime, func(report *status.Report) bool {
				return hasCompleted(3)(report) && report.KeyGeneration == 2
			})
		}
	})
	n.requireCalls(traveler, global, n.logIn("new", home, home))
}

func TestSeizedHomeIsReplacedDuringGlobalCalls(t *testing.T) {
	clustertest.SkipIfShort(t)
	t.Parallel()
	n := startNetwork(t, twoRegionsWithHome, timing.MinHandleEpoch)
	home, abroad := n.getRegions()
	n.listIssuer(0)
	n.startIssuer()
	unusedCode := n.inviteMember("later")
	first, second := n.logIn("first", home, home), n.logIn("second", home, abroad)
	seized := slices.Concat(n.listHomeRouters(topology.Spine), n.listHomeRouters(topology.Lighthouse))
	others := slices.DeleteFunc(slices.Clone(n.Routers), func(router *cluster.Router) bool { return slices.Contains(seized, router) })
	turnAddress := n.drawEndpoint()
	n.runWithCalls(func(n *network) {
		for _, router := range seized {
			n.runAuthority("revoke-router", router.Name)
		}
		n.spec.SetHome(home, topologyfile.HomeSpec{TURNSecretGeneration: 1, TURNServers: []topologyfile.TURNServerSpec{{URLs: turnserver.ListURLs(turnAddress)}}})
		n.publishUpdate()
		n.startHomeTURNServer(home, turnAddress)
		n.submitUpdate(others[0])
		n.waitForReports(others, maxDistributionTime, hasCompleted(3))
		n.waitForReports(n.listHomeRouters(topology.Lighthouse), timeout, func(report *status.Report) bool {
			return report.TopologyVersion == 2 && slices.Contains(report.UnreachableHomes, topology.GlobalHome)
		})
		output, _ := runMist(t, "probe", n.issueProbe(), "--timeout", "8s")
		require.Regexp(t, "lighthouse +"+seized[len(seized)-1].GroupName+" +failed", output)

		n.Kill(seized...)
		for _, router := range seized {
			require.NoError(t, os.RemoveAll(router.Directory))
			n.prepareMachine(n.findSpec(router.Name))
		}
		n.publishUpdate()
		n.submitUpdate(others[0])
		for _, router := range seized {
			n.startRouter(n.findSpec(router.Name))
		}
		n.waitForReports(others, maxDistributionTime, hasCompleted(4))
	})
	// The members keep their addresses, and their running phones register with the new group by themselves.
	n.waitUntilCallConnects(first, second)
	n.requireCalls(first, second, n.logIn("global", "", ""))
	mustRunMist(t, "probe", n.issueProbe()) // It allocates at each TURN server with the credential of that server's home.
	n.startInvitedPhone(t.TempDir(), unusedCode).WaitForLine(`"online"`)
}
