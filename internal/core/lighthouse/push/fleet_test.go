package push

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	protocol "github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	fleetStep = time.Millisecond
	// fleetTriggerTime is when the slow gateways become slow.
	fleetTriggerTime = 2 * time.Second
	fleetDuration    = 7 * time.Second
	// modelPushCost and modelReadCost are a model gateway's CPU time for a new push, and for any other datagram.
	modelPushCost, modelReadCost = 4 * time.Millisecond, 100 * time.Microsecond
)

// fleetSpec describes the leaders of several groups that share their gateways.
type fleetSpec struct {
	groupCount, gatewayCount int
	// load is the offered share of all gateways' CPU time.
	load float64
	// maxRoundTrip is that to the farthest gateway. The others are spread evenly below it.
	maxRoundTrip time.Duration
	lossRate     float64
	// failureRate is the share of the pushes whose service fails every request.
	failureRate float64
	// getCPUShare returns a gateway's share of a CPU at a time since the trigger.
	getCPUShare func(gatewayIndex int, elapsed time.Duration) float64
}

type modelDatagram struct {
	groupIndex  int
	arrivalTime time.Duration
	request     protocol.Request
}

type modelGateway struct {
	socket   []modelDatagram
	cpuTime  time.Duration
	queue    protocol.QueueMeter
	attempts map[protocol.AttemptID]bool
}

// fleet is a queueing model of the gateways of a fleetSpec, before production clients.
type fleet struct {
	fleetSpec
	random   *rand.Rand
	elapsed  time.Duration
	groups   []*fixture
	gateways []modelGateway
	events   map[time.Duration][]func()
	// requestTimes holds when each push was first requested, and waits the time until it was first sent, without the path's delay.
	requestTimes                 map[protocol.AttemptID]time.Duration
	waits                        map[protocol.AttemptID]time.Duration
	refusalCount, duplicateCount int
}

func runFleet(t *testing.T, spec fleetSpec) *fleet {
	f := &fleet{
		fleetSpec: spec, random: rand.New(rand.NewPCG(1, 2)), gateways: make([]modelGateway, spec.gatewayCount), events: map[time.Duration][]func(){},
		requestTimes: map[protocol.AttemptID]time.Duration{}, waits: map[protocol.AttemptID]time.Duration{},
	}
	for index := range f.gateways {
		f.gateways[index].attempts = map[protocol.AttemptID]bool{}
	}
	for range spec.groupCount {
		group := newFixture(t, 0)
		if len(f.groups) > 0 {
			group.environment.Random = f.groups[0].environment.Random // Equal seeds would give equal attempt IDs.
		}
		group.now = group.now.Add(time.Duration(f.random.Int64N(int64(time.Second))))
		group.network.View.Push.Gateways = make([]netip.AddrPort, spec.gatewayCount)
		group.Gateways.SetView(group.network.View)
		f.groups = append(f.groups, group)
	}
	callRate := spec.load * float64(spec.gatewayCount) / modelPushCost.Seconds()
	for callCount, nextCallTime := 0, time.Duration(0); f.elapsed < fleetDuration+8*time.Second; f.elapsed += fleetStep {
		for ; nextCallTime <= f.elapsed && nextCallTime < fleetDuration; callCount++ {
			nextCallTime += time.Duration(f.random.ExpFloat64() / callRate * float64(time.Second))
			if group := f.groups[f.random.IntN(spec.groupCount)]; group.IsOverloaded(group.now) {
				f.refusalCount++
			} else {
				group.Request(group.now, newID(callCount), CauseSuspended, true)
			}
		}
		f.advance()
	}
	require.Zero(t, len(f.requestTimes)-len(f.waits), "pushes were never sent")
	return f
}

func (f *fleet) advance() {
	for groupIndex, group := range f.groups {
		group.Advance(group.now)
		for _, request := range group.unanswered {
			if _, isKnown := f.requestTimes[request.Attempt]; !isKnown && request.Attempt != (protocol.AttemptID{}) && !f.isFailing(&request) {
				f.requestTimes[request.Attempt] = f.elapsed
			}
			f.transmit(groupIndex, request.GatewayIndex, func() {
				gateway := &f.gateways[request.GatewayIndex]
				gateway.socket = append(gateway.socket, modelDatagram{groupIndex, f.elapsed, request})
			})
		}
		group.now, group.unanswered, group.requests = group.now.Add(fleetStep), group.unanswered[:0], group.requests[:0]
	}
	for index := range f.gateways {
		gateway, share := &f.gateways[index], 1.0
		if f.elapsed >= fleetTriggerTime {
			share = f.getCPUShare(index, f.elapsed-fleetTriggerTime)
		}
		gateway.cpuTime = min(gateway.cpuTime, 0) + time.Duration(share*float64(fleetStep))
		for ; gateway.cpuTime > 0 && len(gateway.socket) > 0; gateway.socket = gateway.socket[1:] {
			gateway.cpuTime -= f.readDatagram(gateway, &gateway.socket[0])
		}
	}
	for _, event := range f.events[f.elapsed] {
		event()
	}
	delete(f.events, f.elapsed)
}

func (f *fleet) getPathDelay(groupIndex int, gatewayIndex uint8) time.Duration {
	return (f.maxRoundTrip / 2 * time.Duration((groupIndex+int(gatewayIndex))%f.gatewayCount+1) / time.Duration(f.gatewayCount)).Truncate(fleetStep)
}

func (f *fleet) transmit(groupIndex int, gatewayIndex uint8, deliver func()) {
	if arrivalTime := f.elapsed + f.getPathDelay(groupIndex, gatewayIndex); f.random.Float64() >= f.lossRate {
		f.events[arrivalTime] = append(f.events[arrivalTime], deliver)
	}
}

func (f *fleet) isFailing(request *protocol.Request) bool {
	return float64(request.Attempt[len(request.Attempt)-1]) < 256*f.failureRate
}

func (f *fleet) readDatagram(gateway *modelGateway, datagram *modelDatagram) (cost time.Duration) {
	request, group := &datagram.request, f.groups[datagram.groupIndex]
	reply := protocol.Reply{Status: protocol.StatusAccepted, GatewayIndex: request.GatewayIndex, Attempt: request.Attempt, Echo: request.Echo}
	queueDelay := gateway.queue.RecordRead(time.Time{}.Add(f.elapsed), f.elapsed-datagram.arrivalTime)
	switch cost = modelReadCost; {
	case gateway.attempts[request.Attempt]:
	case request.Attempt == protocol.AttemptID{} || request.IsLate(f.elapsed-datagram.arrivalTime):
		reply.Status, reply.Attempt = protocol.StatusRefused, protocol.AttemptID{}
	case request.IsDeferred(queueDelay):
		reply.Status = protocol.StatusFailed
	case f.isFailing(request):
		reply.Status, cost = protocol.StatusFailed, modelPushCost
	default:
		gateway.attempts[request.Attempt], cost = true, modelPushCost
		if _, isSent := f.waits[request.Attempt]; isSent {
			f.duplicateCount++
		} else {
			f.waits[request.Attempt] = f.elapsed - f.requestTimes[request.Attempt] - f.getPathDelay(datagram.groupIndex, request.GatewayIndex)
		}
	}
	f.transmit(datagram.groupIndex, request.GatewayIndex, func() { group.HandleReply(group.now, reply.Seal(nil, group.network.View.Push.RequestKey)) })
	return cost
}

// getWait returns a quantile of the waits of the pushes that were requested from startTime on.
func (f *fleet) getWait(startTime time.Duration, quantile float64) time.Duration {
	var waits []time.Duration
	for attempt, wait := range f.waits {
		if f.requestTimes[attempt] >= startTime {
			waits = append(waits, wait)
		}
	}
	slices.Sort(waits)
	return waits[int(quantile*float64(len(waits)-1))]
}

// newStall returns a fleetSpec.getCPUShare in which the first slowCount gateways run for runTime of each period.
func newStall(slowCount int, runTime, period time.Duration) func(int, time.Duration) float64 {
	return func(index int, elapsed time.Duration) float64 {
		if index < slowCount && (elapsed+time.Duration(index)*37*time.Millisecond)%period < period-runTime {
			return 0
		}
		return 1
	}
}

func TestSlowGatewaysDelayFewPushes(t *testing.T) {
	const millisecond, settlingTime = time.Millisecond, time.Second
	starve := func(slowCount int) func(int, time.Duration) float64 {
		return newStall(slowCount, 10*millisecond, 200*millisecond)
	}
	getTenth := func(index int, _ time.Duration) float64 { return min(0.1+float64(index/5), 1) }
	for name, spec := range map[string]fleetSpec{
		"none of 12 at a high load":   {8, 12, 0.85, 300 * millisecond, 0, 0, starve(0)},
		"1 of 2 starves":              {1, 2, 0.4, 2 * millisecond, 0, 0, starve(1)},
		"1 of 2 starves, with loss":   {6, 2, 0.4, 100 * millisecond, 0.002, 0, starve(1)},
		"8 of 12 starve":              {8, 12, 0.25, 150 * millisecond, 0, 0, starve(8)},
		"5 of 12 have a tenth":        {8, 12, 0.45, 60 * millisecond, 0, 0, getTenth},
		"5 of 12 stall for 500 ms":    {8, 12, 0.45, 300 * millisecond, 0, 0, newStall(5, 200*millisecond, 700*millisecond)},
		"1 of 2 stops for 2 s of 4 s": {6, 2, 0.4, 300 * millisecond, 0, 0, newStall(1, 2*time.Second, 4*time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := runFleet(t, spec)
			require.Zero(t, f.refusalCount)
			require.LessOrEqual(t, f.duplicateCount, int(spec.lossRate*float64(len(f.waits))))
			require.Less(t, f.getWait(fleetTriggerTime+settlingTime, 0.99), timing.PushFailoverTimeout*2/3)
			require.Less(t, f.getWait(0, 1), 3*timing.PushFailoverTimeout)
		})
	}
}

func TestOnlyGatewayServesDespiteLongStalls(t *testing.T) {
	t.Parallel()
	f := runFleet(t, fleetSpec{2, 1, 0.05, 60 * time.Millisecond, 0, 0, newStall(1, 100*time.Millisecond, 900*time.Millisecond)})
	require.Zero(t, f.duplicateCount)
	require.Less(t, f.getWait(fleetTriggerTime+time.Second, 0.99), 2*time.Second)
}

func TestOverloadBesideSlowGatewaysKeepsTheOthersBusy(t *testing.T) {
	t.Parallel()
	const fastCount = 3
	f := runFleet(t, fleetSpec{4, fastCount + 2, 1.5, 150 * time.Millisecond, 0, 0, newStall(2, 10*time.Millisecond, 200*time.Millisecond)})
	require.Positive(t, f.refusalCount)
	require.Greater(t, len(f.waits), fastCount*int(fleetDuration/modelPushCost))
	require.Less(t, f.duplicateCount, len(f.waits)/1000)
	require.Less(t, f.getWait(fleetTriggerTime+time.Second, 0.95), timing.MaxPushQueueDelay*3/2)
}

func TestFailingServiceDelaysNoOtherAndCausesNoRefusal(t *testing.T) {
	t.Parallel()
	f := runFleet(t, fleetSpec{4, 4, 0.6, 100 * time.Millisecond, 0, 0.5, newStall(0, 0, 1)})
	require.Zero(t, f.refusalCount)
	require.Less(t, f.getWait(0, 0.99), 3*timing.MaxPushRetryWait)
}

func TestFirstPushOfAnotherAttemptIsNoRetry(t *testing.T) {
	f := newFixture(t, protocol.StatusFailed)
	var flags []bool
	for _, cause := range []Cause{CauseSuspended, CauseRepeated, CauseSuspended} {
		f.Request(f.now, newID(1), cause, true)
		f.run(time.Millisecond)
		flags = append(flags, f.requests[len(f.requests)-1].IsRetry)
	}
	require.Equal(t, []bool{false, true, false}, flags)
}
