package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

func TestPhoneHangsUpWhenItsChosenRegionRetires(t *testing.T) {
	t.Parallel()
	network, _ := startRegions(t, 2)
	portals := network.ListRouters(topology.Portal)
	retiredRegion := portals[0].GroupName
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{Region: retiredRegion})
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{Region: portals[len(portals)-1].GroupName})
	outgoing, incoming := startRinging(t, alice, bob, nil, client.DialOptions{})
	require.NoError(t, incoming.Answer(localphonetest.NewContext(t), nil))
	publishDirectory(t, network, func(spec *topologyfile.Spec) {
		for index, router := range spec.Routers {
			spec.Routers[index].Retiring = slices.ContainsFunc(portals, func(portal *cluster.Router) bool {
				return portal.Name == router.Name && portal.GroupName == retiredRegion
			})
		}
	})
	localphonetest.Receive(t, outgoing.Done())
	require.Equal(t, client.ReasonHangup, outgoing.GetEndReason())
	localphonetest.Receive(t, incoming.Done())
	require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
}
