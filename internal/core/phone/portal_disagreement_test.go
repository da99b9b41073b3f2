package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
)

// Each portal adopts the relays' reports at its own time, as when the lighthouses return to one spine group before another.
func TestPhoneAvoidsASpineGroupUntilBothPortalsReachIt(t *testing.T) {
	f, first := newRegisteredFixture(t)
	var informed access.PortalStatus
	informed.UnreachableSpines.Add(first.SpineGroup)
	f.portalStatus = informed
	f.sendReply(f.sessions[f.phone.visit.attachments[0].session.ID], access.Reply{Kind: access.MessageEmpty})
	for range 3 {
		f.portalStatus = access.PortalStatus{}
		f.sendReply(f.sessions[f.phone.visit.attachments[1].session.ID], access.Reply{Kind: access.MessageEmpty})
		require.False(t, f.phone.IsCallable(), "the other portal's status has hidden the fault")
		require.True(t, f.phone.visit.shouldAvoidSpineGroup(first.SpineGroup))
		f.portalStatus = informed
		f.sendReply(f.sessions[f.phone.visit.attachments[0].session.ID], access.Reply{Kind: access.MessageEmpty})
	}
	f.portalStatus = access.PortalStatus{}
	f.sendReply(f.sessions[f.phone.visit.attachments[0].session.ID], access.Reply{Kind: access.MessageEmpty})
	require.True(t, f.phone.IsCallable())
}
