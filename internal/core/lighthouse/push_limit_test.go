package lighthouse

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestPushBeyondTheLimitCountsAsADrop(t *testing.T) {
	f := newFixture(t)
	holdInvite := func(number int) {
		header := recentDelivery{attempt: push.AttemptID{byte(number), byte(number >> 8), 1}, recipient: identity.ID{byte(number), byte(number >> 8)}}
		body := [signaling.MaxBodySize]byte{0: 1, 18: 1}
		f.holdInvite(f.now, &registry.Binding{PushToken: &push.SealedToken{60: 1}}, &header, body[:])
	}
	for number := range maxPendingPushes {
		holdInvite(number)
	}
	holdInvite(0)
	require.Zero(t, f.Metrics.GetLossCount("pending_pushes_full"))
	holdInvite(maxPendingPushes)
	require.Equal(t, 1, f.Metrics.GetLossCount("pending_pushes_full"))
}

// startPushClient returns the requests of f, and a function that holds an invite with number and runs Advance.
func startPushClient(f *fixture) (requests *[]push.Request, holdInvite func(number int)) {
	requests = new([]push.Request)
	f.view.Push = &topology.PushView{Gateways: make([]netip.AddrPort, 2)}
	f.SetPushSender(func(_ netip.AddrPort, datagram []byte) bool {
		*requests = append(*requests, push.Request{})
		return (*requests)[len(*requests)-1].Open(datagram, f.view.Push.RequestKey)
	})
	callee := identity.ID{1}
	require.True(f.t, f.replica.Submit(f.now, &registry.Request{
		Identity: callee, Device: 1, Incarnation: 1, RequestID: 1, Takeover: true, Route: registry.Route{SpineGroup: 1}, PushToken: &push.SealedToken{60: 1},
	}))
	f.run(10 * time.Second)
	return requests, func(number int) {
		binding, _ := f.replica.Lookup(&callee)
		body := [signaling.MaxBodySize]byte{0: 1, 18: 1}
		f.holdInvite(f.now, &binding, &recentDelivery{attempt: push.AttemptID{0, byte(number), 2}, recipient: callee}, body[:])
		f.run(time.Millisecond)
	}
}

func TestNewPushReplacesAFailedOneAtTheLimit(t *testing.T) {
	f := newFixture(t)
	requests, holdInvite := startPushClient(f)
	holdInvite(0)
	reply := push.Reply{Status: push.StatusFailed, GatewayIndex: (*requests)[0].GatewayIndex, Attempt: (*requests)[0].Attempt}
	f.HandlePushReply(f.now, reply.Seal(nil, f.view.Push.RequestKey))
	for len(f.pushes.pending) < maxPendingPushes {
		f.pushes.pending = append(f.pushes.pending, &pendingPush{timer: clock.Never})
	}
	holdInvite(1)
	require.Len(t, *requests, 2)
	require.Len(t, f.pushes.pending, maxPendingPushes)
	require.False(t, f.pushes.isKnown(reply.Attempt), "a retransmission cannot restart the evicted push")
}

// A push service may refuse one gateway's host, so not all attempts for a token may start there.
func TestAttemptsForOneTokenStartAtDifferentGateways(t *testing.T) {
	requests, holdInvite := startPushClient(newFixture(t))
	holdInvite(0)
	holdInvite(1)
	require.Len(t, *requests, 2)
	require.NotEqual(t, (*requests)[0].GatewayIndex, (*requests)[1].GatewayIndex)
}

func TestFailedPushIsRepeatedThroughAnotherGateway(t *testing.T) {
	f := newFixture(t)
	requests, holdInvite := startPushClient(f)
	holdInvite(0)
	reply := push.Reply{Status: push.StatusFailed, GatewayIndex: (*requests)[0].GatewayIndex, Attempt: (*requests)[0].Attempt}
	f.HandlePushReply(f.now, reply.Seal(nil, f.view.Push.RequestKey))
	f.run(timing.PushRetryInterval + time.Millisecond)
	require.Len(t, *requests, 2)
	require.NotEqual(t, reply.GatewayIndex, (*requests)[1].GatewayIndex)
}
