package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func newPortalSet(ids ...topology.RouterID) *wire.PortalSet {
	var set wire.PortalSet
	for _, id := range ids {
		set.Add(id)
	}
	return &set
}

func TestOnePortalCannotMakeAPhoneAvoidAnother(t *testing.T) {
	connections := portalConnections{region: 1}
	for range 2 {
		connections.recordLostPortals(1, newPortalSet(3, 4))
	}
	require.False(t, connections.isPortalLost(3))

	connections.recordLostPortals(2, newPortalSet(3, 5))
	require.True(t, connections.isPortalLost(3))
	require.False(t, connections.isPortalLost(4) || connections.isPortalLost(5))

	connections.region = 2
	require.False(t, connections.isPortalLost(3), "the reports concern another region")
}

func TestSavedStateKeepsTheLostPortals(t *testing.T) {
	saved, parsed := savedState{format: savedStateFormat, region: 7, lostPortals: *newPortalSet(3, 200)}, savedState{}
	require.True(t, parsed.parse(codec.Append(nil, saved.transcode)))
	require.Equal(t, saved, parsed)
}

func TestSavedStateOfFormat3Opens(t *testing.T) {
	saved, parsed := savedState{format: 3, device: 5, version: 9, acknowledgedVersion: 8, roundTripMilliseconds: 140}, savedState{}
	record := codec.Append(nil, saved.transcode)
	require.Len(t, record, 1+4*8+2+1+len(saved.digest)+4+2+1+len(saved.resumption.secret)+len(saved.resumption.handle))
	require.True(t, parsed.parse(record))
	require.Equal(t, saved, parsed)
}
