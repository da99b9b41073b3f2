package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestIssuerWitnessCountsTheUnrevokedLighthousesOfAllGroups(t *testing.T) {
	view := topology.View{Self: topology.Router{ID: 7, Level: topology.Lighthouse, Group: 1}, Neighbors: []topology.Router{
		{ID: 1, Level: topology.Spine, Group: 1, PublicKey: [32]byte{1}},
		{ID: 8, Level: topology.Lighthouse, Group: 1, PublicKey: [32]byte{8}},
		{ID: 9, Level: topology.Lighthouse, Group: 1}, // It is revoked.
		{ID: 10, Level: topology.Lighthouse, Group: 2, PublicKey: [32]byte{10}},
	}}
	require.Equal(t, enrollment.Witness{RouterID: 7, LighthouseCount: 3}, getIssuerWitness(&view))
}
