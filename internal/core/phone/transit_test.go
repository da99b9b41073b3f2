package phone

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestCallToAnUnlistedHomeFetchesTheNewerDirectory(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	f.directoryVersion, f.signedDirectory = 2, []byte{1}
	_, err := f.phone.Call(f.now, Attempt{Callee: alice.PrivateKey.GetID(), CalleeHome: 1})
	require.NoError(t, err)
	f.run(100 * time.Millisecond)
	require.Equal(t, []string{"directory_fetched"}, f.takeEvents())
}

func TestCallToAnotherHomeStartsSoonAfterAMoveBetweenTwoGroups(t *testing.T) {
	f, _ := newRegisteredFixture(t)
	directory := newDirectory()
	directory.Lighthouses = append(directory.Lighthouses, topology.GroupKey{ID: 2, PublicKey: groupKey.Public})
	directory.Slots = slices.Repeat([]topology.GroupID{2}, topology.SlotCount)
	directory.Homes = []topology.HomeDirectory{{
		ID: 1, Lighthouses: []topology.GroupKey{{ID: 3, PublicKey: groupKey.Public}}, Slots: slices.Repeat([]topology.GroupID{3}, topology.SlotCount),
	}}
	f.host.SetDirectory(directory)
	f.phone.Advance(f.now)
	_, err := f.phone.Call(f.now, Attempt{Callee: alice.PrivateKey.GetID(), CalleeHome: 1})
	require.NoError(t, err)
	f.run(10 * time.Millisecond)
	request := f.takeRequest()
	f.acknowledge(request, 2)
	f.run(time.Second)
	invites := f.takeSubmissions(request, signaling.KindInvite)
	require.NotEmpty(t, invites)
	require.EqualValues(t, 1, invites[0].CalleeGroup)
}

func TestEachRegionalGroupUsesFewTransitGroupsAndAllGetEqualShares(t *testing.T) {
	const globalCount, regionalCount, peerCount = 25, 14, 10000
	f, _ := newRegisteredFixture(t)
	directory := *f.phone.directory
	groups := make([]topology.GroupID, globalCount)
	directory.Lighthouses = nil
	for index := range groups {
		groups[index] = topology.GroupID(index + 1)
		directory.Lighthouses = append(directory.Lighthouses, topology.GroupKey{ID: groups[index]})
	}
	directory.Slots = topology.NewSlotMap(groups)
	f.phone.directory, f.phone.registration.binding.lighthouseGroup = &directory, 0
	pairs, peerCounts := map[[2]int]bool{}, map[topology.GroupID]int{}
	for range peerCount {
		peer := Caller{Home: 1}
		f.random.Fill(peer.ID[:])
		transit := f.phone.selectFirstGroup(f.phone.getTransitPosition(&peer)).ID
		pairs[[2]int{peer.ID.GetSlot() * regionalCount / topology.SlotCount, int(transit)}] = true
		peerCounts[transit]++
	}
	require.Less(t, len(pairs), globalCount+regionalCount)
	require.Len(t, peerCounts, globalCount-1)
	for group, count := range peerCounts {
		require.InEpsilon(t, peerCount/(globalCount-1), count, 0.2, "group %d", group)
	}
}
