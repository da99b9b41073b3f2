package push

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity"
	protocol "github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/nodetest"
)

// fixture is a client with two gateways.
type fixture struct {
	*Client
	t       *testing.T
	network *nodetest.Network
	now     clock.Time
	// statuses holds each gateway's reply. With zero it is silent.
	statuses [2]protocol.Status
	// requests omits probes, which datagramCount includes.
	requests      []protocol.Request
	unanswered    []protocol.Request
	datagramCount int
	noticeCount   int
}

func newFixture(t *testing.T, status protocol.Status) *fixture {
	f := &fixture{t: t, network: nodetest.NewNetwork(topology.Router{}), now: clock.Time(time.Hour), statuses: [2]protocol.Status{status, status}}
	token := protocol.SealedToken{60: 1}
	f.Client = NewClient(f.network.NewEnvironment(), func(*identity.ID) *protocol.SealedToken { return &token })
	f.network.View.Push = &topology.PushView{Gateways: make([]netip.AddrPort, 2)}
	f.SetGroup(Group{
		SendNotice: func(clock.Time, identity.ID, time.Duration) { f.noticeCount++ },
		NeedsPush:  func(clock.Time, identity.ID) bool { return true },
	})
	f.SetServing(f.now, true)
	f.Gateways.SetView(f.network.View)
	f.Gateways.SetSender(func(_ netip.AddrPort, datagram []byte) bool {
		var request protocol.Request
		require.True(t, request.Open(datagram, f.network.View.Push.RequestKey))
		f.datagramCount++
		f.unanswered = append(f.unanswered, request)
		if request.Attempt != (protocol.AttemptID{}) {
			f.requests = append(f.requests, request)
		}
		return true
	})
	return f
}

func (f *fixture) run(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		next := min(f.Advance(f.now), end)
		for _, request := range f.unanswered {
			if status := f.statuses[request.GatewayIndex]; status != 0 {
				reply := protocol.Reply{Status: status, GatewayIndex: request.GatewayIndex, Attempt: request.Attempt}
				f.HandleReply(f.now, reply.Seal(nil, f.network.View.Push.RequestKey))
				next = f.now
			}
		}
		f.unanswered, f.now = nil, max(next, f.now+1)
	}
}

func newID(number int) *identity.ID {
	var id identity.ID
	binary.BigEndian.PutUint32(id[:], uint32(number))
	return &id
}

func TestPushesMergeUntilThePhoneRuns(t *testing.T) {
	f := newFixture(t, protocol.StatusAccepted)
	for range 5 {
		f.Request(f.now, newID(1), CauseSuspended, false)
		f.Request(f.now, newID(1), CauseRepeated, true)
		f.run(timing.PushMergeTime / 5)
	}
	require.Len(t, f.requests, 1)
	f.Cancel(f.now, newID(1))
	f.Request(f.now, newID(1), CauseSuspended, true)
	f.run(time.Millisecond)
	require.Len(t, f.requests, 2)
	f.run(3 * timing.PushRefillInterval)
	require.Zero(t, f.targets.Len()+f.byRequest.Len())
}

func TestEachNewAttemptGetsItsOwnPushOutsideTheReserve(t *testing.T) {
	f := newFixture(t, protocol.StatusAccepted)
	for range protocol.UrgentBurstSize {
		require.Zero(t, f.Request(f.now, newID(1), CauseSuspended, true))
		f.run(50 * time.Millisecond)
	}
	// The budget's time is rounded up, which withholds the last of them.
	require.Len(t, f.requests, maxUnmergedCount-1)
}

func TestFloodStaysWithinTheGatewaysLimitAndLeavesAReserve(t *testing.T) {
	const floodDuration = 10 * time.Minute
	f := newFixture(t, protocol.StatusAccepted)
	requestPush := func(isUrgent bool) {
		f.Cancel(f.now, newID(1))
		f.Request(f.now, newID(1), CauseSuspended, isUrgent)
		f.run(100 * time.Millisecond)
	}
	for range floodDuration / (100 * time.Millisecond) {
		requestPush(false)
	}
	floodCount := len(f.requests)
	require.InDelta(t, protocol.OrdinaryBurstSize+int(floodDuration/timing.PushRefillInterval), floodCount, 1)
	for range 2 * protocol.UrgentBurstSize {
		requestPush(true)
	}
	require.Len(t, f.requests, floodCount+protocol.UrgentBurstSize)
}

// A push service may refuse one gateway's host, so not all pushes for a token may start there.
func TestPushesForOneTokenStartAtDifferentGateways(t *testing.T) {
	f := newFixture(t, protocol.StatusAccepted)
	var counts [2]int
	for index := range 20 {
		f.Request(f.now, newID(1), CauseSuspended, true)
		f.run(timing.PushRefillInterval)
		counts[f.requests[index].GatewayIndex]++
	}
	require.NotContains(t, counts, 0)
}

func TestPushMovesToAnotherGateway(t *testing.T) {
	for status, delay := range map[protocol.Status]time.Duration{protocol.StatusFailed: timing.PushRetryInterval, 0: timing.PushFailoverTimeout} {
		f := newFixture(t, status)
		f.Request(f.now, newID(1), CauseSuspended, true)
		f.run(delay + time.Millisecond)
		first, last := f.requests[0], f.requests[len(f.requests)-1]
		require.Equal(t, first.Attempt, last.Attempt)
		require.NotEqual(t, first.GatewayIndex, last.GatewayIndex)
	}
}

func TestUrgentRequestEndsTheBackoffOfAFailedPush(t *testing.T) {
	f := newFixture(t, protocol.StatusFailed)
	f.Request(f.now, newID(1), CauseSuspended, true)
	f.run(13 * time.Second)
	f.requests, f.statuses = nil, [2]protocol.Status{protocol.StatusAccepted, protocol.StatusAccepted}
	f.Request(f.now, newID(1), CauseSuspended, true)
	f.run(time.Millisecond)
	require.Len(t, f.requests, 1)
}

func TestGoneTokenIsReported(t *testing.T) {
	f := newFixture(t, 0)
	f.Request(f.now, newID(1), CauseSuspended, true)
	f.run(time.Millisecond)
	reply := protocol.Reply{Status: protocol.StatusGone, Attempt: f.requests[0].Attempt}
	id, tokenID := f.HandleReply(f.now, reply.Seal(nil, f.network.View.Push.RequestKey))
	require.Equal(t, *newID(1), id)
	require.Equal(t, f.requests[0].Token.GetStatus().ID, tokenID)
}

func TestGoneTokenIsReportedIfAWakeOvertakesTheReply(t *testing.T) {
	f := newFixture(t, protocol.StatusPending)
	handleFirstReply := func(status protocol.Status) (identity.ID, protocol.TokenID) {
		reply := protocol.Reply{Status: status, Attempt: f.requests[0].Attempt}
		return f.HandleReply(f.now, reply.Seal(nil, f.network.View.Push.RequestKey))
	}
	f.Request(f.now, newID(1), CauseSuspended, true)
	f.run(time.Millisecond)
	f.Cancel(f.now, newID(1))
	f.Cancel(f.now, newID(1))
	f.run(timing.PushServiceTimeout)
	require.Len(t, f.requests, 1)
	f.Request(f.now, newID(1), CauseSuspended, true)
	_, tokenID := handleFirstReply(protocol.StatusAccepted)
	require.Zero(t, tokenID)
	id, tokenID := handleFirstReply(protocol.StatusGone)
	require.Equal(t, *newID(1), id)
	require.Equal(t, f.requests[0].Token.GetStatus().ID, tokenID)

	f.run(time.Millisecond)
	require.Len(t, f.requests, 2, "the result of the cancelled request has ended the next one")
	f.Cancel(f.now, newID(1))
	f.run(3 * timing.PushRefillInterval)
	require.Zero(t, f.targets.Len()+f.byRequest.Len())
}

func TestOutageOfAllGatewaysCostsOnlyProbes(t *testing.T) {
	const pushCount, outage = 6000, time.Minute
	f := newFixture(t, 0)
	for number := range pushCount {
		if number == pushCount/30 {
			f.datagramCount = 0
		}
		f.Request(f.now, newID(number), CauseSuspended, true)
		f.run(outage / pushCount)
	}
	require.LessOrEqual(t, f.datagramCount, len(f.statuses)*int(outage/timing.PushPollInterval))
	require.Less(t, f.noticeCount, pushCount+2*int(outage/timing.PushNoticeSpacing))

	f.requests, f.statuses[1] = nil, protocol.StatusAccepted
	latestID := f.targets.Get(*newID(pushCount - 1)).request.id
	f.run(timing.PushPollInterval + time.Millisecond)
	require.Equal(t, latestID, f.requests[0].Attempt, "the latest caller must be served first")
	f.run(pushCount / backlogBatchSize * timing.PushBacklogInterval)
	require.Len(t, f.requests, pushCount)
}

func TestPushExpires(t *testing.T) {
	f := newFixture(t, 0)
	f.Request(f.now, newID(1), CauseSuspended, true)
	f.run(timing.PushLifetime + 2*timing.RetainedTimeStep)
	require.Equal(t, 1, f.network.GetCount(t, "push_expired"))
	require.Equal(t, clock.Never, f.Advance(f.now))
}

func TestNewPushReplacesAnotherAtTheLimit(t *testing.T) {
	f := newFixture(t, protocol.StatusAccepted)
	for number := range maxTargetCount {
		f.timers.Set(f.getTarget(f.now, newID(number)), f.now.Add(time.Minute))
	}
	require.Zero(t, f.network.GetCount(t, "pending_pushes_full"))
	f.Request(f.now, newID(maxTargetCount), CauseSuspended, true)
	f.run(time.Millisecond)
	require.Len(t, f.requests, 1)
	require.Equal(t, maxTargetCount, f.targets.Len())
	require.Equal(t, 1, f.network.GetCount(t, "pending_pushes_full"))
}
