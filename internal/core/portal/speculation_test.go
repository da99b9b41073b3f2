package portal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/location/access"
	"github.com/vanterra/mist/internal/protocol/wire"
)

func TestOverloadDropsOnlySpeculativeRetransmissionsOfAdmittedRegistrations(t *testing.T) {
	f := newFixture(t)
	phone := f.attach()
	isForwarded := func(class wire.Class, flags wire.Flags) bool {
		f.sendRequest(phone, &access.Request{
			Kind: access.MessageFrame, Class: class, Flags: flags, Priority: wire.PriorityAdmittedCall, Deadline: clock.Never, Payload: make([]byte, 100),
		})
		return len(f.network.TakeSent()) > 0
	}
	f.network.QueueDelay = 300 * time.Millisecond
	require.True(t, isForwarded(wire.ClassRegister, wire.SpeculativeFlags), "a stall is no overload")

	for !f.relayGate.IsLimiting() {
		f.advance(time.Millisecond)
		f.admit(f.now, phoneEndpoint, admission.Request{Priority: wire.PriorityNewCall, Cost: 1}, 0)
	}
	require.False(t, isForwarded(wire.ClassRegister, wire.SpeculativeFlags))
	require.True(t, isForwarded(wire.ClassInvite, wire.SpeculativeFlags), "it may be a CANCEL")
	require.True(t, isForwarded(wire.ClassRegister, wire.FlagRetransmission))
	require.True(t, isForwarded(wire.ClassInCall, wire.SpeculativeFlags))

	f.network.QueueDelay = 0
	require.True(t, isForwarded(wire.ClassRegister, wire.SpeculativeFlags))
}
