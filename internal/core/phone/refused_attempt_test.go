package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A router redirects the frames of a silent link, so one transmission can both ring and be refused.
func TestAttemptWhoseOnlyTransmissionWasRefusedIsCancelledAtALateResponse(t *testing.T) {
	f, request := newRegisteredFixture(t)
	id := f.callAlice()
	ringing := f.newRinging(id)
	f.portalStatus = access.PortalStatus{Throttle: 1}
	f.refuse(f.takeFrame(wire.ClassInvite), wire.ReasonOverload, 0)
	f.run(2 * timing.CallLinger)
	require.Equal(t, []string{"busy overload"}, f.takeEvents())
	f.deliver(request, ringing)
	require.True(t, f.phone.IsClosing(id), "the callee gets no response")
}
