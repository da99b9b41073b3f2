package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

// retireRegionDuringCall connects a call, and retires the region that its caller has chosen.
func retireRegionDuringCall(t *testing.T) (outgoing, incoming *client.Call) {
	t.Helper()
	network, _ := startRegions(t, 2)
	portals := network.ListRouters(topology.Portal)
	retiredRegion := portals[0].GroupName
	alice := localphonetest.LogIn(t, network, "Alice", client.Options{Region: retiredRegion})
	bob := localphonetest.LogIn(t, network, "Bob", client.Options{Region: portals[len(portals)-1].GroupName})
	outgoing, incoming = startRinging(t, alice, bob, nil, client.DialOptions{})
	require.NoError(t, incoming.Answer(localphonetest.NewContext(t), nil))
	publishDirectory(t, network, func(spec *topologyfile.Spec) {
		for index, router := range spec.Routers {
			spec.Routers[index].Retiring = slices.ContainsFunc(portals, func(portal *cluster.Router) bool {
				return portal.Name == router.Name && portal.GroupName == retiredRegion
			})
		}
	})
	return outgoing, incoming
}

func TestCallSurvivesTheRetirementOfAChosenRegion(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "the call has ended", func(t *testing.T) {
		outgoing, _ := retireRegionDuringCall(t)
		select {
		case <-outgoing.Done():
			t.Fatal("the call has ended")
		case <-time.After(2 * time.Minute):
		}
	})
}

func TestPhoneHangsUpWhenItsChosenRegionRetires(t *testing.T) {
	t.Parallel()
	outgoing, incoming := retireRegionDuringCall(t)
	localphonetest.Receive(t, outgoing.Done())
	require.Equal(t, client.ReasonHangup, outgoing.GetEndReason())
	localphonetest.Receive(t, incoming.Done())
	require.Equal(t, client.ReasonPeerHangup, incoming.GetEndReason())
}
