package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// takeFirstPriority removes the unsent packets, and returns the priority of the first initiation among them.
func (f *fixture) takeFirstPriority() wire.Priority {
	f.Helper()
	sent := f.outbox
	f.outbox = nil
	for _, datagram := range sent {
		var packet access.Packet
		if packet.Parse(datagram.data) && packet.Kind == access.PacketInitiation {
			return packet.Priority
		}
	}
	require.Fail(f, "the phone sent no initiation")
	return 0
}

func newSuspensionRecord() []byte {
	saved := savedState{format: savedStateFormat, device: bob.Device, version: 1, tenure: 1, acknowledgedVersion: 1}
	return codec.Append(nil, saved.transcode)
}

func TestInitiationStatesItsPriority(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.phone.Login(f.now, 1, false))
	require.Equal(t, wire.PriorityBackground, f.takeFirstPriority(), "login")

	f = newFixture(t)
	require.NoError(t, f.phone.Wake(f.now, 1, newSuspensionRecord(), 0))
	require.Equal(t, wire.PriorityAdmittedCall, f.takeFirstPriority(), "pushed callee")

	f = newFixture(t)
	require.NoError(t, f.phone.WakeToCall(f.now, 1, newSuspensionRecord(), 0))
	f.phone.Advance(f.now)
	require.Equal(t, wire.PriorityNewCall, f.takeFirstPriority(), "caller")
	f.phone.HandlePush(f.now)
	require.NoError(t, f.phone.ChangeNetwork(f.now, 1))
	require.Equal(t, wire.PriorityAdmittedCall, f.takeFirstPriority(), "caller that was pushed")

	f, _ = newRegisteredFixture(t)
	require.NoError(t, f.phone.ChangeNetwork(f.now, 1))
	require.Equal(t, wire.PriorityAdmittedCall, f.takeFirstPriority(), "idle roam")

	f, request := newRegisteredFixture(t)
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	require.NoError(t, f.phone.ChangeNetwork(f.now, 1))
	require.Equal(t, wire.PriorityAdmittedCall, f.takeFirstPriority(), "roam of a ringing phone")
}
