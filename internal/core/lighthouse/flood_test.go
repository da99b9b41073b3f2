package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The fixture has one member, so each three flooders stand for one that uses all members of its group.
func TestFewCallersCannotExhaustACallee(t *testing.T) {
	for name, reusesAttempt := range map[string]bool{"new attempts": false, "retransmissions of one attempt": true} {
		t.Run(name, func(t *testing.T) {
			f := newCallFixture(t)
			flooders, invites := make([]*testPhone, 12), make([]*signaling.Submission, 12)
			for index := range flooders {
				flooders[index], invites[index] = f.register(f.newPhone(byte(3+index)), full), f.newInvite(f.callee)
			}
			f.runUntilNextCallerWindow()
			for index, flooder := range flooders {
				for range admission.SenderLimits[wire.ClassInvite] {
					if !reusesAttempt {
						invites[index] = f.newInvite(f.callee)
					}
					f.submit(flooder, wire.ClassInvite, invites[index])
				}
			}
			f.network.TakeSent()
			f.requireRing(f.newInvite(f.callee))
		})
	}
}

func (f *fixture) runUntilNextCallerWindow() {
	f.run(timing.CallerWindow - f.now.Sub(0)%timing.CallerWindow)
}

// floodFromAllMembers sends callee each flooder's whole quota through each member, all with one tag, and runs for timing.QuotaWindow.
func (f *callFixture) floodFromAllMembers(flooders ...*testPhone) {
	invite := f.newInvite(f.callee)
	for range admission.SenderLimits[wire.ClassInvite] {
		for _, router := range groupRouters {
			f.Lighthouse = f.members[router.ID].core
			for _, flooder := range flooders {
				f.Random.Fill(invite.Body[1:17])
				f.submit(flooder, wire.ClassInvite, invite)
			}
		}
		f.run(timing.QuotaWindow / time.Duration(admission.SenderLimits[wire.ClassInvite]))
	}
	f.selectMember(true)
	f.output = nil
}

// isRecordKeptAfterFlood stores one call amid those of flooderCount callers. They use every member of their group, at the end
// of one timing.CallerWindow and the start of the next. The call follows the first of these floods if isCallBetween is set.
func isRecordKeptAfterFlood(t *testing.T, flooderCount int, isCallBetween bool) bool {
	f := newCallFixture(t)
	f.suspendCallee()
	var flooders []*testPhone
	for index := range flooderCount {
		flooders = append(flooders, f.register(f.newPhone(byte(3+index)), full))
	}
	f.runUntilNextCallerWindow()
	f.run(timing.CallerWindow - timing.QuotaWindow - time.Second)
	if isCallBetween {
		f.floodFromAllMembers(flooders...)
	}
	invite := f.newInvite(f.callee)
	f.exchange(f.caller, invite)
	f.floodFromAllMembers(flooders...)
	f.floodFromAllMembers(flooders...)
	return len(f.lookupRecord(invite).Body) > 0
}

func TestOneCallerCannotEvictARecord(t *testing.T) {
	for _, isCallBetween := range []bool{false, true} {
		require.True(t, isRecordKeptAfterFlood(t, 1, isCallBetween), "the other caller's record is evicted")
	}
}

func TestLaterCallersCannotEvictARecord(t *testing.T) {
	for _, flooderCount := range []int{2, 8} {
		require.True(t, isRecordKeptAfterFlood(t, flooderCount, false), "%d callers evict the first caller's record", flooderCount)
	}
}

func TestTwoCallersCannotEvictARecordBetweenTheirFloods(t *testing.T) {
	knownissue.ExpectFailure(t, "the other caller's record is evicted", func(t *testing.T) {
		require.True(t, isRecordKeptAfterFlood(t, 2, true), "the other caller's record is evicted")
	})
}

// The flood outlasts the retention of call IDs, so the callee's inbox reaches its largest size.
func TestCallToASleepingPhoneRingsDuringAnEndlessFlood(t *testing.T) {
	f := newCallFixture(t)
	flooder := f.register(f.newPhone(3), full)
	f.suspendCallee()
	floodDuration := 2 * timing.CallerWindow
	if testing.Short() {
		floodDuration = 30 * time.Second
	}
	start := f.now
	for f.now.Sub(start) < floodDuration {
		f.floodFromAllMembers(flooder)
	}
	priorityAttemptCount := 2 * maxPriorityAttempts * len(f.members)
	require.LessOrEqual(t, len(f.pushTimes), push.OrdinaryBurstSize+int(floodDuration/timing.PushRefillInterval)+priorityAttemptCount)
	require.Len(t, f.replica.ListRecords(&f.calleeID), inbox.MaxRecordCount)
	t.Logf("pushes: %d; inboxes: %+v", len(f.pushTimes), f.replica.GetInboxTotals())

	f.run(timing.PushMergeTime + time.Second)
	invite, dialTime := f.newInvite(f.callee), f.now
	f.exchange(f.caller, invite)
	require.InDelta(t, 0, f.pushTimes[len(f.pushTimes)-1].Sub(dialTime), float64(time.Millisecond), "the push is delayed")
	f.floodFromAllMembers(flooder)
	deliveries := f.wakeCallee(testNonce)
	require.Less(t, len(deliveries), 40, "one registration draws too many frames")
	index := slices.IndexFunc(deliveries, func(delivery signaling.Delivery) bool { return slices.Equal(delivery.Body, invite.Body) })
	require.GreaterOrEqual(t, index, 0, "the invite is not delivered")
	require.Equal(t, testNonce, deliveries[index].Nonce)
}

func TestFloodDoesNotDelayARegistration(t *testing.T) {
	f := newCallFixture(t)
	flooder := f.register(f.newPhone(3), full)
	f.suspendCallee()
	f.floodFromAllMembers(flooder)
	f.caller.registration.Takeover = false
	f.startRegistration(f.caller, resumed)
	for range topology.LighthouseGroupSize {
		f.submit(flooder, wire.ClassInvite, f.newInvite(f.callee))
	}
	f.run(timing.MaxProposalDelay + time.Millisecond)
	require.Equal(t, signaling.KindRegistration, f.openDeliveries(f.caller, f.output)[0].Kind)
}

func TestRetransmissionsKeepTheirPriorityAndCallersAreErased(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	invites := []*signaling.Submission{f.newInvite(callee), f.newInvite(callee), f.newInvite(callee)}
	for _, index := range []int{0, 1, 2, 0, 2, 1} {
		invite := invites[index]
		invite.CalleeGroup = otherLighthouse.Group
		f.submit(caller, wire.ClassInvite, invite)
		var forward signaling.Forward
		require.True(t, forward.Parse(f.network.TakeOne(t).Payload))
		require.Equal(t, index == 2, forward.IsLowPriority, "attempt %d", index)
	}
	f.run(timing.CallerWindow + 2*timing.PriorityAge)
	require.Zero(t, f.callers)
}
