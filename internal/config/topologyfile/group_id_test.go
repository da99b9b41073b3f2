package topologyfile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestNewSpineGroupSharesNoHealthBit(t *testing.T) {
	spec := newSpec(t, "small")
	network, err := Resolve(spec, nil)
	require.NoError(t, err)
	network.LastGroupID[topology.Spine] = 32
	for index := range 2 {
		spec.Routers = append(spec.Routers, RouterSpec{
			Name: fmt.Sprint("added-", index), Level: topology.Spine, Group: "added", Address: fmt.Sprintf("192.0.2.%d:7000", index+1),
		})
	}
	network, err = Resolve(spec, network)
	require.NoError(t, err)
	require.Equal(t, topology.GroupID(35), network.FindGroup(topology.Spine, "added").Key.ID, "33 and 34 share the bits of groups 1 and 2")
}
