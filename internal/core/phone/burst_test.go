package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRefusedInviteDoesNotRingAfterItsEviction(t *testing.T) {
	f, request := newRegisteredFixture(t)
	first, firstID, _ := f.newInvite()
	refused, _, _ := f.newInvite()
	f.deliver(request, first)
	f.deliver(request, refused)
	require.Equal(t, []string{"ring"}, f.takeEvents())
	require.Len(t, f.takeFrames(node.ClassInCall), 2, "RINGING and BUSY")
	for range maxRememberedCalls {
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
	}
	require.NoError(t, f.phone.Ignore(f.now, firstID))
	f.run(2 * timing.MaxFrameLifetime)
	f.takeEvents()

	f.deliver(request, refused)
	require.Empty(t, f.takeEvents(), "an attempt rings after its BUSY")
	f.run(timing.SentRefusalRetention + time.Second)
	f.phone.Advance(f.now)
	require.Nil(t, f.phone.calls.responses)
}

func TestInviteBeyondTheQuotaRingsAtALaterTransmission(t *testing.T) {
	f, request := newRegisteredFixture(t)
	limit := admission.SenderLimits[node.ClassInCall]
	f.phone.config.MaxCalls = uint16(2 * limit)
	for range limit {
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
	}
	require.Len(t, f.takeEvents(), limit)
	delayed, _, _ := f.newInvite()
	f.run(timing.QuotaWindow)
	f.deliver(request, delayed)
	require.Empty(t, f.takeEvents())
	f.run(frameSlotDuration)
	f.deliver(request, delayed)
	require.Equal(t, []string{"ring"}, f.takeEvents())
}

func TestExhaustedQuotaDoesNotDelayTheOnlyRing(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.phone.config.MaxCalls = 2
	for range admission.SenderLimits[node.ClassInCall] {
		f.phone.calls.noteSentRecord(f.now, CallID{}, recordProbeAck)
	}
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	require.Equal(t, []string{"ring"}, f.takeEvents())
}

func TestInviteDoesNotRingWhileTheSendQueueIsFull(t *testing.T) {
	f, request := newRegisteredFixture(t)
	f.phone.config.MaxCalls = 200
	sendPacket := f.host.config.SendPacket
	f.host.config.SendPacket = func(*Phone, *topology.PortalEntry, node.Class, []byte) {}
	for range f.phone.config.MaxCalls {
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
	}
	f.host.config.SendPacket = sendPacket
	f.run(time.Second)
	require.Len(t, f.takeFrames(node.ClassInCall), len(f.takeEvents()), "each ring has its RINGING")
}

func TestFrameCounterCoversAQuotaWindow(t *testing.T) {
	const interval = 10 * time.Millisecond
	var counter frameCounter
	for index := range 1000 {
		now := clock.Time(time.Hour).Add(time.Duration(index) * interval)
		counter.addFrame(now)
		require.GreaterOrEqual(t, counter.countFrames(now), min(index+1, int(timing.QuotaWindow/interval)))
		require.LessOrEqual(t, counter.countFrames(now), int((timing.QuotaWindow+frameSlotDuration)/interval))
	}
	require.Zero(t, counter.countFrames(clock.Time(2*time.Hour)))
}
