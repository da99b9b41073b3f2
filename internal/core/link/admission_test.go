package link

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// A relay refuses work by the backlog of its links, so they seldom have one. The two controllers must still fill the uplink.
func TestUplinkStaysFullBehindAdmissionControl(t *testing.T) {
	for _, capacity := range []int{2 * megabit, 4 * megabit, 10 * megabit} {
		t.Run(fmt.Sprint(capacity/megabit, " Mbit"), func(t *testing.T) {
			t.Parallel()
			const seconds, frameSize = 40, 460
			u, view := newTestUplink(t, 6, capacity), &topology.View{}
			for _, p := range u.relay.peers {
				view.Neighbors = append(view.Neighbors, *p.router)
			}
			gates := admission.NewGatesAcrossUplink(u.relay, view, topology.Spine, admission.GetLinkDelay)
			start, payload, result := u.elapsed, make([]byte, frameSize), uplinkResult{}
			u.runEach(seconds*time.Second, func() {
				now := u.relay.readClock()
				gates.Advance(now)
				binary.BigEndian.PutUint64(payload, uint64(u.elapsed))
				for range int(float64(2*capacity/frameSize)*testResolution.Seconds() + u.random.Float64()) {
					id, _ := u.relay.Select(topology.Spine, testGroup, node.SelectUniform)
					if gates[testGroup].Admit(now, admission.Request{Priority: wire.PriorityNewCall, Cost: 1.0 / 6, Tag: u.random.Uint32()}) {
						u.relay.Send(id, wire.ClassRegister, clock.Never, payload)
						result.offeredCount++
					}
				}
				u.collectFrames(start, &result)
			})
			slices.Sort(result.latencies)
			goodput := float64(result.payloadBytes) / float64(seconds*capacity)
			t.Logf("goodput %.2f, delivered %.3f, %d drops, p50 %v, p90 %v", goodput, result.getDeliveredShare(), u.upward.dropCount, result.getLatency(500), result.getLatency(900))
			require.Greater(t, goodput, 0.85)
			require.Greater(t, result.getDeliveredShare(), 0.88, "admitted frames must seldom be dropped")
		})
	}
}

func (*testRouter) GetClockDispute() node.ClockDispute { return node.ClockDispute{} }
