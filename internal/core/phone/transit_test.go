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
