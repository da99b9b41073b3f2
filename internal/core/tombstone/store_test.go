package tombstone

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

var (
	testID          = &[32]byte{1, 2, 3, 4, 5, 6, 7, 8}
	testTime        = time.Unix(1_800_000_000, 0)
	spine           = topology.Router{ID: 1, Level: topology.Spine, Group: 3}
	lighthouse      = topology.Router{ID: 2, Level: topology.Lighthouse, Group: 1}
	otherLighthouse = topology.Router{ID: 3, Level: topology.Lighthouse, Group: 2}
	relay           = topology.Router{ID: 4, Level: topology.Relay, Group: 1}
)

// recordingNetwork keeps the payloads for each neighbor. All its links have started at startTime.
type recordingNetwork struct {
	node.Network
	startTime clock.Time
	payloads  map[topology.RouterID][][]byte
}

func (n *recordingNetwork) GetPeer(topology.RouterID) node.Peer {
	return node.Peer{Connected: true, StartTime: n.startTime}
}

func (n *recordingNetwork) Send(to topology.RouterID, _ node.Class, _ clock.Time, payload []byte) bool {
	n.payloads[to] = append(n.payloads[to], slices.Clone(payload))
	return true
}

func startSpineStore() (*Store, *recordingNetwork) {
	network := &recordingNetwork{payloads: map[topology.RouterID][][]byte{}}
	view := &topology.View{Self: spine, Neighbors: []topology.Router{lighthouse, otherLighthouse, relay}}
	return NewStore(node.Environment{Network: network, Metrics: metrics.NewSet()}, view), network
}

func buildSet(count int) (set recordSet) {
	for device := range uint64(count) {
		set = append(set, buildRecord(deriveSecret(testID, device), 7, testTime))
	}
	slices.SortFunc(set, func(a, b record) int { return bytes.Compare(a[:], b[:]) })
	return set
}

func TestAlteredRecordHasNoEffect(t *testing.T) {
	secret := deriveSecret(testID, 1)
	original := buildRecord(secret, 7, testTime)
	require.EqualValues(t, 9, recordSet{original}.insertRecord(buildRecord(secret, 9, testTime)).findVersion(secret))
	require.Zero(t, recordSet{original}.findVersion(deriveSecret(testID, 2)))
	for offset := range weekOffset {
		altered := original
		altered[offset] ^= 0x80
		require.Zero(t, recordSet{altered}.findVersion(secret), "offset %d", offset)
	}
}

func TestFullSetKeepsTheLatestWeeks(t *testing.T) {
	const week = secondsPerWeek * time.Second
	earlier, later := deriveSecret(testID, maxRecordCount), deriveSecret(testID, maxRecordCount+1)
	set := buildSet(maxRecordCount).insertRecord(buildRecord(later, 7, testTime.Add(week))).insertRecord(buildRecord(earlier, 7, testTime.Add(-week)))
	require.Len(t, set, maxRecordCount)
	require.NotZero(t, set.findVersion(later))
	require.Zero(t, set.findVersion(earlier))
}

func TestSpineSendsAllRecordsInSmallBatchesOnlyToTheirGroup(t *testing.T) {
	store, network := startSpineStore()
	store.sets[lighthouse.Group] = buildSet(maxRecordCount)
	now := clock.Time(0)
	for range 2 {
		clear(network.payloads)
		network.startTime++
		for range 2 * bucketCount {
			now = store.Advance(now)
		}
		require.Len(t, network.payloads, 1)
		for _, payload := range network.payloads[lighthouse.ID] {
			require.Less(t, len(payload), 3*batchSize*optionSize)
			require.Empty(t, codec.SkipOptions(payload), "an earlier release would parse this")
		}
		require.Len(t, slices.Concat(network.payloads[lighthouse.ID]...), maxRecordCount*optionSize)
	}
}

func TestSpineLimitsTheRecordsOfEachNeighbor(t *testing.T) {
	store, _ := startSpineStore()
	payload := appendRecords(nil, buildSet(2*maxReceivedCount))
	require.False(t, store.HandleFrame(&node.Frame{From: &relay, Payload: payload}))
	require.False(t, store.HandleFrame(&node.Frame{From: &lighthouse, Payload: payload[:optionSize-1]}))
	require.True(t, store.HandleFrame(&node.Frame{From: &lighthouse, Payload: payload}))
	require.Len(t, store.sets[lighthouse.Group], maxReceivedCount)
	store.SetView(&topology.View{Self: spine, Neighbors: []topology.Router{lighthouse}})
	require.Len(t, store.sets[lighthouse.Group], maxReceivedCount)
	store.SetView(&topology.View{Self: spine, Neighbors: []topology.Router{otherLighthouse}})
	require.Empty(t, store.sets)
}

// keepsRecordAfterFlood reports whether a lighthouse keeps a new record after maxRecordCount forged ones that state forgedTime.
func keepsRecordAfterFlood(forgedTime time.Time) bool {
	environment := node.Environment{Metrics: metrics.NewSet(), ReadWallClock: func() time.Time { return testTime }}
	store := NewStore(environment, &topology.View{Self: lighthouse, Neighbors: []topology.Router{spine}})
	for device := range uint64(maxRecordCount) {
		forged := buildRecord(deriveSecret(new([32]byte), device), 7, forgedTime)
		copy(forged[indexSize:weekOffset], bytes.Repeat([]byte{0xFF}, recordSize))
		store.links[0].receivedCount = 0
		store.HandleFrame(&node.Frame{From: &spine, Payload: appendRecords(nil, []record{forged})})
	}
	store.RecordDisplacement(testID, 1, 7)
	return store.FindDisplacement(testID, 1) != 0
}

func TestLighthouseDropsRecordsOfFutureWeeks(t *testing.T) {
	require.True(t, keepsRecordAfterFlood(testTime.Add(2*secondsPerWeek*time.Second)))
}

func TestSpineCannotEvictRecordsOfTheCurrentWeek(t *testing.T) {
	knownissue.ExpectFailure(t, "the authentic record was evicted", func(t *testing.T) {
		require.True(t, keepsRecordAfterFlood(testTime), "the authentic record was evicted")
	})
}
