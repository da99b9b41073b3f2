package lighthouse

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// hasPushAfterSuspension wakes a phone for a held invite with the prefix {7}, lets no verdict arrive, and applies suspension.
func hasPushAfterSuspension(t *testing.T, suspension notice) bool {
	f := newFixture(t)
	requests, _ := startPushClient(f)
	callee, attempt := identity.ID{1}, push.AttemptID{1}
	binding, _ := f.replica.Lookup(&callee)
	header := recentDelivery{
		attempt: attempt, recipient: callee, device: binding.Device, sendTime: f.now, deadline: f.now,
		delivery: signaling.Delivery{Kind: signaling.KindInvite, Version: binding.Version},
	}
	body := [signaling.MaxBodySize]byte{0: 1, 1: 7, 18: 1}
	f.holdInvite(f.now, &binding, &header, body[:])
	f.applyNotice(f.now, &notice{kind: noticePushed, attempt: attempt})
	f.announceWake(f.now, &callee, &signaling.Registration{Device: binding.Device, SendsVerdicts: true})
	require.True(t, f.replica.Submit(f.now, &registry.Request{
		Identity: callee, Device: 1, Incarnation: 2, RequestID: 2, ExpectedVersion: binding.Version, Takeover: true, Route: binding.Route, PushToken: binding.PushToken,
	}))
	f.run(2 * time.Second)
	binding, _ = f.replica.Lookup(&callee)
	require.Greater(t, binding.Version, header.delivery.Version)

	suspension.kind, suspension.phone, suspension.version = noticeSuspended, callee, binding.Version
	f.applyNotice(f.now, &suspension)
	f.run(timing.InviteHoldTime)
	return slices.ContainsFunc(*requests, func(request push.Request) bool { return request.Attempt != push.AttemptID{} })
}

func TestSuspensionThatListsADecidedCallPreventsItsFinalPush(t *testing.T) {
	for prefix, isPushExpected := range map[byte]bool{7: false, 8: true} {
		suspension := notice{hasVerdict: true, decidedCalls: [signaling.DecidedCallsSize]byte{signaling.CallPrefixSize: prefix}}
		require.Equal(t, isPushExpected, hasPushAfterSuspension(t, suspension))
	}
}

// A member of release 569f4cb drops the verdict, and its notice has no optional fields.
func TestSuspensionAtALegacyMemberAfterAVerdictCausesNoFinalPush(t *testing.T) {
	knownissue.ExpectFailure(t, "a push followed the verdict", func(t *testing.T) {
		require.False(t, hasPushAfterSuspension(t, notice{}), "a push followed the verdict")
	})
}
