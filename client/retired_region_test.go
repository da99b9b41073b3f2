package client_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func retireRegion(t *testing.T, network *cluster.Cluster, retiredRegion string) {
	t.Helper()
	portals := network.ListRouters(topology.Portal)
	publishDirectory(t, network, func(spec *topologyfile.Spec) {
		for index, router := range spec.Routers {
			spec.Routers[index].Retiring = slices.ContainsFunc(portals, func(portal *cluster.Router) bool {
				return portal.Name == router.Name && portal.GroupName == retiredRegion
			})
		}
	})
}

// retireRegionDuringCall connects a call, and retires the region that its caller has chosen.
func retireRegionDuringCall(t *testing.T, callerLink, calleeLink *accessNetwork) (caller *client.Phone, outgoing, incoming *client.Call) {
	t.Helper()
	network, _ := startRegions(t, 2)
	return retireFirstRegionDuringCall(t, network, callerLink, calleeLink)
}

func retireFirstRegionDuringCall(t *testing.T, network *cluster.Cluster, callerLink, calleeLink *accessNetwork) (caller *client.Phone, outgoing, incoming *client.Call) {
	t.Helper()
	portals := network.ListRouters(topology.Portal)
	retiredRegion := portals[0].GroupName
	callerOptions, calleeOptions := callerLink.getOptions(), calleeLink.getOptions()
	callerOptions.Region, calleeOptions.Region = retiredRegion, portals[len(portals)-1].GroupName
	callerOptions.DialContext, calleeOptions.DialContext = refuseTCP, refuseTCP
	alice, bob := localphonetest.LogIn(t, network, "Alice", callerOptions), localphonetest.LogIn(t, network, "Bob", calleeOptions)
	outgoing, incoming = startRinging(t, alice, bob, nil, client.DialOptions{})
	require.NoError(t, incoming.Answer(localphonetest.NewContext(t), nil))
	retireRegion(t, network, retiredRegion)
	_, err := alice.GetICEServers(localphonetest.NewContext(t)) // It waits for the directory.
	require.NoError(t, err)
	require.ErrorIs(t, alice.SetRegion(retiredRegion), client.ErrUnknownRegion)
	return alice.Phone, outgoing, incoming
}

func setPacketLoss(link *accessNetwork, isLost bool) {
	link.dropsIncoming.Store(isLost)
	link.setFilter(func([]byte, netip.AddrPort) (time.Duration, bool) { return 0, !isLost })
}

func requireOfflineWithoutRegion(t *testing.T, phone *client.Phone) {
	t.Helper()
	status := waitForStatus(t, phone, func(status client.Status) bool { return status.State == client.StateOffline })
	require.ErrorIs(t, status.Err, client.ErrUnknownRegion)
	require.ErrorIs(t, phone.Resume(localphonetest.NewContext(t)), client.ErrUnknownRegion)
}

func TestCallSurvivesTheRetirementOfAChosenRegion(t *testing.T) {
	t.Parallel()
	caller, outgoing, incoming := retireRegionDuringCall(t, new(accessNetwork), new(accessNetwork))
	previous, _ := caller.GetStatus()
	caller.ReportNetworkChange()
	duration := 2 * time.Minute
	if testing.Short() {
		duration = 5 * time.Second
	}
	select {
	case <-outgoing.Done():
		t.Fatal("the call has ended")
	case <-time.After(duration):
	}
	require.NoError(t, incoming.SendMessage([]byte("message")))
	require.Equal(t, "message", receiveMessage(t, outgoing))
	current, _ := caller.GetStatus()
	require.NotEmpty(t, current.Region)
	require.Equal(t, previous.Region, current.Region)

	require.NoError(t, caller.SetRegion(""))
	waitForStatus(t, caller, func(status client.Status) bool {
		return status.State == client.StateOnline && status.Region != previous.Region
	})
	require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
	localphonetest.Receive(t, incoming.Done())
	require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
}

func TestPhoneRepeatsItsHangupBeforeItLeavesARetiredRegion(t *testing.T) {
	t.Parallel()
	link := new(accessNetwork)
	caller, outgoing, incoming := retireRegionDuringCall(t, link, new(accessNetwork))
	setPacketLoss(link, true)
	time.AfterFunc(3*time.Second, func() { setPacketLoss(link, false) })
	require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
	require.Equal(t, client.ReasonHangup, outgoing.GetEndReason())
	localphonetest.Receive(t, incoming.Done())
	require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
	requireOfflineWithoutRegion(t, caller)
}

func TestPeerThatMissedTheHangupFromARetiredRegionGetsIt(t *testing.T) {
	t.Parallel()
	link := new(accessNetwork)
	caller, outgoing, incoming := retireRegionDuringCall(t, new(accessNetwork), link)
	setPacketLoss(link, true)
	require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
	requireOfflineWithoutRegion(t, caller)
	time.Sleep(timing.FrameLifetime) // A portal repeats the last HANGUP until it expires.
	setPacketLoss(link, false)
	localphonetest.Receive(t, incoming.Done())
	require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
}

func TestHangupArrivesAfterThePortalsOfARetiredRegionHaveStopped(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the callee stays connected", func(t *testing.T) {
		t.Helper()
		network, _ := startRegions(t, 2)
		portals := network.ListRouters(topology.Portal)
		retiredRegion := portals[0].GroupName
		_, outgoing, incoming := retireFirstRegionDuringCall(t, network, new(accessNetwork), new(accessNetwork))
		network.Kill(slices.DeleteFunc(portals, func(portal *cluster.Router) bool { return portal.GroupName != retiredRegion })...)
		timeout := time.After(time.Minute)
		require.NoError(t, outgoing.HangUp(localphonetest.NewContext(t)))
		select {
		case <-incoming.Done():
		case <-timeout:
			t.Fatal("the callee stays connected")
		}
	})
}
