package lighthouse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The fixture has one member, so four callers stand for two that each use all members of their group.
func TestFewCallersCannotExhaustACallee(t *testing.T) {
	knownissue.ExpectFailure(t, "the callee's quota is exhausted", func(t *testing.T) {
		f := newFixture(t)
		caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
		var flooders []*testPhone
		for index := range 4 {
			flooders = append(flooders, f.register(f.newPhone(byte(3+index)), full))
		}
		for _, flooder := range flooders {
			for range admission.SenderLimits[node.ClassInvite] {
				f.submit(flooder, node.ClassInvite, f.newInvite(callee))
			}
		}
		f.network.TakeSent()
		f.submit(caller, node.ClassInvite, f.newInvite(callee))
		sent := f.network.TakeOne(t)
		var down wire.Down
		require.True(t, down.Parse(sent.Payload, topology.Spine))
		require.Equal(t, callee.spineHandle[:], down.Route, "the callee's quota is exhausted")
		require.Equal(t, signaling.KindInvite, f.openDelivery(callee, sent).Kind)
	})
}

// isInviteHeldAfterFlood holds one invite amid those of flooderCount callers. They use every member of their group, at
// the end of one callerWindow and the start of the next.
func isInviteHeldAfterFlood(flooderCount int) bool {
	h, attemptCount := newHeldInvites(), uint32(0)
	var members [topology.LighthouseGroupSize]recentCallers
	holdInvite := func(now clock.Time, member *recentCallers, callerKey uint64) push.AttemptID {
		attemptCount++
		header := recentDelivery{attempt: deriveAttemptID(attemptCount, 1), isLowPriority: member.recordAttempt(now, callerKey, attemptCount)}
		h.addFragment(now, &header, signaling.PadBody([]byte{1, 18: 1}))
		return header.attempt
	}
	flood := func(now clock.Time) {
		for index := range members {
			members[index].erase(now)
			for number := range flooderCount * admission.SenderLimits[node.ClassInvite] {
				holdInvite(now, &members[index], uint64(1+number%flooderCount))
			}
		}
	}
	start := clock.Time(30 * callerWindow)
	for index := range members {
		members[index].recordAttempt(start, 99, 1)
	}
	first := holdInvite(start.Add(callerWindow-time.Second), &members[0], 0)
	flood(start.Add(callerWindow - time.Second))
	flood(start.Add(callerWindow))
	return h.byAttempt.Get(first) != nil
}

func TestOneCallerCannotEvictAHeldInvite(t *testing.T) {
	require.True(t, isInviteHeldAfterFlood(1), "the first caller's invite is evicted")
}

func TestTwoCallersCannotEvictAHeldInvite(t *testing.T) {
	knownissue.ExpectFailure(t, "the first caller's invite is evicted", func(t *testing.T) {
		require.True(t, isInviteHeldAfterFlood(2), "the first caller's invite is evicted")
	})
}

func TestRetransmissionsKeepTheirPriorityAndCallersAreErased(t *testing.T) {
	f := newFixture(t)
	caller, callee := f.register(f.newPhone(1), full), f.register(f.newPhone(2), full)
	for _, tag := range []uint32{0, 1, 2, 0, 2, 1} {
		invite := f.newInvite(callee)
		invite.CalleeGroup, invite.Tag = otherLighthouse.Group, tag
		f.submit(caller, node.ClassInvite, invite)
		var forward signaling.Forward
		require.True(t, forward.Parse(f.network.TakeOne(t).Payload))
		require.Equal(t, tag == 2, forward.IsLowPriority, "tag %d", tag)
	}
	f.run(callerWindow + time.Second)
	require.Zero(t, f.callers)
}
