package distribution

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

const documentSize = corePartSize + regionCount*regionPartSize

func isUplink(from, to *router) bool {
	return from.Level == topology.Relay && to.Level == topology.Spine
}

func TestEachRouterReceivesOnlyItsScopeOnce(t *testing.T) {
	for _, level := range topology.Levels {
		n := newNetwork(t, 1)
		n.listRouters(level)[0].StoreDocument(n.signDocument(topology.KindTopology, 2))
		n.runUntilAll(15*time.Second, hasVersion(2))
		n.runFor(time.Minute)
		wholeCount := 0
		for _, r := range n.routers {
			expected := regionPartSize
			if r.documents[topology.KindTopology].IsWhole() {
				expected = documentSize
				wholeCount++
			}
			require.Less(t, n.countBytes(func(_, to *router) bool { return to == r }), expected*12/10, "%s %d", r.Level, r.ID)
		}
		coreCount := len(n.listRouters(topology.Spine)) + len(n.listRouters(topology.Lighthouse))
		require.Equal(t, coreCount+max(0, int(topology.Spine)-int(level)), wholeCount)
		require.Less(t, n.countBytes(isUplink), documentSize*12/10)
	}
}

func TestRevocationsStayOutOfOtherRegions(t *testing.T) {
	n := newNetwork(t, 1)
	n.routers[0].StoreDocument(n.signDocument(topology.KindRevocations, 1))
	n.runFor(time.Minute)
	for _, r := range n.routers {
		if r.Level >= topology.Spine || r.Group != n.routers[0].Group {
			require.Equal(t, r.Level >= topology.Spine, r.documents[topology.KindRevocations] != nil)
		}
	}
}

func TestUplinkRateIsLimited(t *testing.T) {
	for sendDelay, expectedRate := range map[time.Duration]int{0: 512 << 10, time.Millisecond: 128 << 10} {
		n := newNetwork(t, 1)
		relay := n.listRouters(topology.Relay)[0]
		relay.sendDelay = sendDelay
		relay.StoreDocument(n.signDocument(topology.KindTopology, 2))
		n.runFor(time.Second)
		clear(n.sentBytes)
		n.runFor(time.Second / 2)
		require.InEpsilon(t, expectedRate/2, n.countBytes(isUplink), 0.1)
	}
}

func TestUpdateLeavesItsRegionAlthoughItsFirstRecipientsCrash(t *testing.T) {
	n := newNetwork(t, 1)
	n.routers[0].StoreDocument(n.signDocument(topology.KindTopology, 2))
	hasCrashed := map[topology.Level]bool{topology.Portal: true}
	n.checkInvariants = func() {
		for _, r := range n.routers {
			if r.getVersion() == 2 && !hasCrashed[r.Level] {
				r.distributor, hasCrashed[r.Level] = nil, true
			}
		}
	}
	n.runUntilAll(30*time.Second, hasVersion(2))
}

func TestRoutersConvergeAfterRandomFaults(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	for seed := range byte(24) {
		n := newNetwork(t, seed)
		n.filter = func(_, _ *router, _ *message) bool { return n.random.IntN(100) > 0 }
		const lastVersion = 4
		for version := uint64(2); version <= lastVersion; {
			switch r := n.routers[n.random.IntN(len(n.routers))]; {
			case r.distributor == nil:
				r.start()
			case r.isCutOff:
				r.isCutOff = false
			case n.random.IntN(10) == 0:
				r.StoreDocument(n.signDocument(topology.KindTopology, version))
				version++
			case n.random.IntN(2) == 0:
				r.distributor = nil
			default:
				r.isCutOff = true
			}
			n.runFor(time.Second / 2)
		}
		for _, r := range n.routers {
			r.isCutOff = false
			if r.distributor == nil {
				r.start()
			}
		}
		n.runUntilAll(time.Minute, hasVersion(lastVersion))
		n.runUntilAll(timing.MaxRolloutTime, hasCompleted(lastVersion))
	}
}

func TestFaultySourceOnlyDelaysItsNeighbors(t *testing.T) {
	for name, alter := range map[string]func(*message) bool{
		"claims a higher version": func(m *message) bool {
			m.State.Documents[0].Version, m.State.Documents[0].IsOffered = math.MaxUint64, true
			return true
		},
		"alters the manifest": func(m *message) bool {
			if m.Type == typeManifest {
				m.Data[len(m.Data)/2]++
			}
			return true
		},
		"alters blocks": func(m *message) bool {
			if m.Type == typeChunk {
				m.Data[0]++
			}
			return true
		},
		"sends oversized chunks": func(m *message) bool {
			if m.Type == typeChunk {
				m.Data = make([]byte, topology.MaxBlockSize+1)
			}
			return true
		},
		"stops after a block": func(m *message) bool { return m.Type != typeChunk || m.BlockIndex == 0 },
		"forwards nothing":    func(m *message) bool { m.State.Documents[0].IsOffered = false; return true },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			var faulty *router
			n.filter = func(from, _ *router, m *message) bool {
				if faulty == nil && from.Level == topology.Spine && m.Type == typeRequest {
					faulty = from
				}
				return from != faulty || alter(m)
			}
			n.listRouters(topology.Relay)[0].StoreDocument(n.signDocument(topology.KindTopology, 2))
			n.runUntilAll(40*time.Second, hasVersion(2))
		})
	}
}

func TestFloodOfRequestsGetsABoundedRate(t *testing.T) {
	n := newNetwork(t, 1)
	spine, relay := n.listRouters(topology.Spine)[0], n.listRouters(topology.Relay)[0]
	n.filter = func(from, _ *router, _ *message) bool { return from != spine }
	relay.StoreDocument(n.signDocument(topology.KindTopology, 2))
	for range 2 {
		clear(n.sentBytes)
		for range time.Minute / timing.DistributionTick {
			for range 5 {
				spine.sendMessage(relay, &message{Type: typeQuery})
				spine.sendMessage(relay, &message{Type: typeRequest, Version: 2})
			}
			n.runTick()
		}
	}
	require.InEpsilon(t, directionLimits[towardCore].rate/excessSlowdown, n.sentBytes[[2]*router{relay, spine}]/60, 0.1)
}

func TestIdleNetworkSendsNothing(t *testing.T) {
	n := newNetwork(t, 1)
	for kind := range topology.DocumentKindCount {
		n.routers[0].StoreDocument(n.signDocument(kind, 2))
	}
	n.runFor(timing.KeyRetirementDelay + time.Minute)
	clear(n.sentBytes)
	n.runFor(time.Minute)
	require.Empty(t, n.sentBytes)
}

func FuzzHandleFrame(f *testing.F) {
	update := newNetwork(f, 1).signDocument(topology.KindTopology, 2)
	for _, seed := range []message{
		{Type: typeQuery}, {Type: typeRequest, Version: 2, BlockIndex: math.MaxUint16},
		{Type: typeManifest, Version: 2, Data: update.SignedManifest}, {Type: typeChunk, Version: 2, Data: []byte{1}},
	} {
		f.Add(seed.encode(), uint8(30))
	}
	f.Fuzz(func(t *testing.T, payload []byte, tickCount uint8) {
		n := newNetwork(t, 1)
		n.routers[0].StoreDocument(update)
		n.runFor(time.Duration(tickCount) * timing.DistributionTick)
		for _, relay := range n.listRouters(topology.Relay) {
			relay.distributor.HandleFrame(n.now, node.Frame{From: &n.routers[0].Router, Payload: payload})
			n.routers[0].distributor.HandleFrame(n.now, node.Frame{From: &relay.Router, Payload: payload})
		}
		n.runUntilAll(time.Minute, hasVersion(2))
	})
}
