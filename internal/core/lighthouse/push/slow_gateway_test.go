package push

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	protocol "github.com/vanterra/mist/internal/protocol/push"
)

// Gateway 0 runs for 10 ms of every 200 ms, in which it reads 150 datagrams a second. Gateway 1 replies at once.
func TestStarvedGatewayBesideAnIdleOneCausesNoRefusal(t *testing.T) {
	const callCount, callInterval, readsPerInterval = 5000, 2 * time.Millisecond, 6
	f := newFixture(t, 0)
	var queues [2][]protocol.Request
	readRequests := func(gatewayIndex, maxCount int) {
		count := min(maxCount, len(queues[gatewayIndex]))
		for _, request := range queues[gatewayIndex][:count] {
			reply := protocol.Reply{Status: protocol.StatusAccepted, GatewayIndex: request.GatewayIndex, Attempt: request.Attempt}
			f.HandleReply(f.now, reply.Seal(nil, f.network.View.Push.RequestKey))
		}
		queues[gatewayIndex] = queues[gatewayIndex][count:]
	}
	refusalCount := 0
	for index := range callCount {
		f.now = f.now.Add(callInterval)
		if f.IsOverloaded(f.now) {
			refusalCount++
		} else {
			f.Request(f.now, newID(index), CauseSuspended, true)
		}
		f.Advance(f.now)
		for _, request := range f.unanswered {
			queues[request.GatewayIndex] = append(queues[request.GatewayIndex], request)
		}
		f.unanswered = nil
		if time.Duration(index)*callInterval%(200*time.Millisecond) < 10*time.Millisecond {
			readRequests(0, readsPerInterval)
		}
		readRequests(1, len(queues[1]))
	}
	require.Less(t, refusalCount, callCount/100, "calls are refused although one gateway is idle")
}
