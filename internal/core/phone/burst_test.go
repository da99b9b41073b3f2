package phone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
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

// newDelayingFixture returns a phone with one ringing call and an exhausted quota, so that mustDelayRing holds.
func newDelayingFixture(t *testing.T, maxCalls uint16) (*fixture, *openedRequest) {
	t.Helper()
	f, request := newRegisteredFixture(t)
	f.phone.config.MaxCalls = maxCalls
	invite, _, _ := f.newInvite()
	f.deliver(request, invite)
	require.Equal(t, []string{"ring"}, f.takeEvents())
	f.takeFrames(node.ClassInCall)
	for range admission.SenderLimits[node.ClassInCall] {
		f.phone.calls.noteSentRecord(f.now, CallID{}, recordProbeAck)
	}
	return f, request
}

func (f *fixture) countEvents(kind EventKind, id CallID) (eventCount int) {
	for _, event := range f.events {
		if event.Kind == kind && event.Call == id {
			eventCount++
		}
	}
	return eventCount
}

func TestDelayedInviteIsShownOnce(t *testing.T) {
	const inviteCount = 3 * maxMissedCalls
	for _, ending := range []string{"cancel", "timeout", "close", "retransmission"} {
		t.Run(ending, func(t *testing.T) {
			f, request := newDelayingFixture(t, inviteCount+1)
			invites := make(map[CallID]signaling.Delivery)
			for range inviteCount {
				invite, id, _ := f.newInvite()
				invites[id] = invite
				f.deliver(request, invite)
			}
			require.Empty(t, f.takeEvents())
			require.Empty(t, f.takeFrames(node.ClassInCall))

			expectedRingCount := 0
			switch ending {
			case "cancel":
				for id := range invites {
					f.phone.calls.handleBlindCancel(f.now, path{}, id)
				}
			case "timeout":
				f.run(clock.Stretch(newAttempt(false).Timeout))
			case "close":
				f.phone.EndCalls(f.now, ReasonHangup)
			default:
				expectedRingCount = 1
			}
			f.run(timing.QuotaWindow + frameSlotDuration)
			for id, invite := range invites {
				require.Equal(t, 1-expectedRingCount, f.countEvents(EventMissedCall, id))
				f.deliver(request, invite)
			}
			f.run(2 * timing.MaxAttempt)
			for id := range invites {
				require.Equal(t, expectedRingCount, f.countEvents(EventRing, id))
				require.Equal(t, 1-expectedRingCount, f.countEvents(EventMissedCall, id))
			}
			require.Empty(t, f.phone.calls.partialInvites)
		})
	}
}

func TestDelayedInviteOfAnIgnoredCallerIsNotShown(t *testing.T) {
	f, request := newDelayingFixture(t, 2)
	invite, id, _ := f.newInvite()
	f.deliver(request, invite)
	f.host.config.ScreenCaller = func(*Phone, Caller) Screening { return ScreeningIgnore }
	f.run(2 * timing.MaxAttempt)
	require.Zero(t, f.countEvents(EventMissedCall, id))
}

func TestDelayedInvitesDoNotDiscardEachOther(t *testing.T) {
	f, request := newDelayingFixture(t, 2)
	first, firstID, _ := f.newInvite()
	f.deliver(request, first)
	for range 2 * maxPartialInvites {
		invite, _, _ := f.newInvite()
		f.deliver(request, invite)
	}
	require.Len(t, f.phone.calls.partialInvites, 2)
	f.run(timing.QuotaWindow + frameSlotDuration)
	f.deliver(request, first)
	require.Equal(t, 1, f.countEvents(EventRing, firstID))
}
