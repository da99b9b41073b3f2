package topologyfile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestLighthouseGroupIsAddedAndRemoved(t *testing.T) {
	spec := newSpec(t, "small")
	network, err := Resolve(spec, nil)
	require.NoError(t, err)
	initialSlots, initialRouters := network.Slots, spec.Routers
	publish := func(expectedMove uint64) {
		t.Helper()
		network, err = Resolve(spec, network)
		require.NoError(t, err)
		require.Equal(t, expectedMove, network.Move)
	}
	requireRefusal := func(expected string) {
		t.Helper()
		_, err := Resolve(spec, network)
		require.ErrorContains(t, err, expected)
	}
	publish(0)
	require.Nil(t, network.InitialSlots)

	for _, name := range []string{"a", "b", "c"} {
		spec.Routers = append(spec.Routers, RouterSpec{Name: name, Level: topology.Lighthouse, Group: "new", Address: name + ".example:1"})
	}
	publish(3)
	movedCount, grownSlots := 0, network.Slots
	for slot, group := range network.Slots {
		if group != initialSlots[slot] {
			require.EqualValues(t, 3, group)
			movedCount++
		}
	}
	require.Equal(t, topology.SlotCount/3, movedCount)

	allRouters := slices.Clone(spec.Routers)
	for index := range topology.LighthouseGroupSize {
		if index > 0 {
			requireRefusal("on all of its lighthouses or on none")
		}
		spec.Routers[len(initialRouters)+index].Retiring = true
	}
	publish(4)
	require.NotContains(t, network.Slots, topology.GroupID(3))
	require.Equal(t, initialSlots, network.InitialSlots)
	require.Equal(t, []topology.SlotMapVersion{{Version: 3, Slots: grownSlots}}, network.IntermediateSlots)

	spec.Routers, spec.FinishedMove = initialRouters, 3
	requireRefusal("may still have bindings")
	spec.FinishedMove = 4
	publish(4)
	spec.Routers = allRouters
	requireRefusal("needs new names")
}

func TestRemovalOfAnAbsentGroupDoesNotPermitThatOfItsSource(t *testing.T) {
	spec := newSpec(t, "small")
	var network *Network
	publishSpec := func() error {
		next, err := Resolve(spec, network)
		if err == nil {
			network = next
		}
		return err
	}
	retireGroup := func(group string) {
		for index := range spec.Routers {
			router := &spec.Routers[index]
			router.Retiring = router.Retiring || router.Level == topology.Lighthouse && router.Group == group
		}
		require.NoError(t, publishSpec())
	}
	require.NoError(t, publishSpec())
	initialCount := len(spec.Routers)
	source := spec.Routers[slices.IndexFunc(spec.Routers, func(router RouterSpec) bool { return router.Level == topology.Lighthouse })].Group
	for _, name := range []string{"a", "b", "c"} {
		spec.Routers = append(spec.Routers, RouterSpec{Name: name, Level: topology.Lighthouse, Group: "absent", Address: name + ".example:1"})
	}
	retireGroup(source)
	retireGroup("absent")
	spec.Routers, spec.FinishedMove = spec.Routers[:initialCount], 3
	require.NoError(t, publishSpec())
	spec.Routers = slices.DeleteFunc(spec.Routers, func(router RouterSpec) bool { return router.Retiring })
	require.ErrorContains(t, publishSpec(), "may still have bindings")
	spec.FinishedMove = 4
	require.NoError(t, publishSpec())
}
