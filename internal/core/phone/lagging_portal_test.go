package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// The portals learn of a repair one by one, so a visitor's phone can back off for the cut while one of its portals works.
func TestVisitorResumesItsMessagesAfterTheStatusOfALaggingPortal(t *testing.T) {
	for name, startMessage := range map[string]func(*fixture, CallID){
		"hang-up": func(f *fixture, id CallID) { require.NoError(f, f.phone.Hangup(f.now, id)) },
		"probe":   func(f *fixture, _ CallID) { f.phone.calls.resumeCalls(f.now) },
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newRegisteredFixture(t)
			id, _ := f.connectIncomingCall(request)
			f.run(timing.ClosingPeriod)
			var cut access.PortalStatus
			cut.UnreachableHomes.Add(topology.GlobalHome)
			sendStatus := func(index int, portalStatus access.PortalStatus) {
				f.portalStatus = portalStatus
				f.sendReply(f.sessions[f.phone.visit.attachments[index].session.ID], access.Reply{Kind: access.MessageEmpty})
			}
			startMessage(f, id)
			require.NotEmpty(t, f.takeFrames(wire.ClassInCall))

			// The retransmission follows the lagging portal's status, and its own response has the status of the other portal.
			sendStatus(0, cut)
			f.portalStatus = access.PortalStatus{}
			f.run(2 * time.Second)
			require.NotEmpty(t, f.takeFrames(wire.ClassInCall))
			sendStatus(0, access.PortalStatus{})
			f.run(timing.CutRetryInterval / 2)
			require.NotEmpty(t, f.takeFrames(wire.ClassInCall), "the message still waits for timing.CutRetryInterval")
		})
	}
}
