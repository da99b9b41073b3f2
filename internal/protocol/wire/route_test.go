package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestFrameWithoutARouteHasOnlyFlagsAndPayload(t *testing.T) {
	up := Up{Flags: FlagDeferrable, Priority: PriorityAdmittedCall, OmitsRoute: true, Payload: []byte("mist")}
	for _, sender := range []topology.Level{topology.Relay, topology.Spine} {
		var parsed Up
		encoded := up.Append(nil, sender)
		require.Equal(t, []byte("\x0emist"), encoded)
		require.True(t, parsed.Parse(encoded, sender))
		require.Equal(t, up, parsed)
	}
	require.False(t, new(Up).Parse(append([]byte{0x0e}, make([]byte, 100)...), topology.Portal))
}

func TestRegistrationsNewCallsAndRetransmissionsKeepTheirRoute(t *testing.T) {
	admitted := Up{Flags: FlagDeferrable, Priority: PriorityAdmittedCall}
	require.True(t, admitted.MayOmitRoute(ClassInvite))
	require.True(t, (&Up{Flags: FlagBestEffort}).MayOmitRoute(ClassInCall))
	require.False(t, admitted.MayOmitRoute(ClassRegister))
	require.False(t, (&Up{Flags: FlagDeferrable, Priority: PriorityNewCall}).MayOmitRoute(ClassInvite))
	require.False(t, (&Up{Flags: FlagDeferrable | FlagRetransmission}).MayOmitRoute(ClassInCall))
	require.False(t, (&Up{Flags: FlagBestEffort, Priority: PriorityAdmittedCall}).MayOmitRoute(ClassInCall))
	require.False(t, new(Up).MayOmitRoute(ClassInCall))
}
