package tombstone

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

var (
	testID          = &[32]byte{1, 2, 3, 4, 5, 6, 7, 8}
	testTime        = time.Unix(1_800_000_000, 0)
	spine           = topology.Router{ID: 1, Level: topology.Spine, Group: 3}
	lighthouse      = topology.Router{ID: 2, Level: topology.Lighthouse, Group: 1}
	otherLighthouse = topology.Router{ID: 3, Level: topology.Lighthouse, Group: 2}
	otherSpine      = topology.Router{ID: 5, Level: topology.Spine, Group: 3}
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

func (n *recordingNetwork) Send(to topology.RouterID, _ wire.Class, _ clock.Time, payload []byte) bool {
	n.payloads[to] = append(n.payloads[to], slices.Clone(payload))
	return true
}

func startSpineStore() (*Store, *recordingNetwork) {
	network := &recordingNetwork{payloads: map[topology.RouterID][][]byte{}}
	view := &topology.View{Self: spine, Neighbors: []topology.Router{lighthouse, otherLighthouse, relay}}
	return NewStore(node.Environment{Network: network, Metrics: metrics.NewSet()}, view), network
}

func buildTombstone(device, version uint64, wallTime time.Time) record {
	return buildRecord(testID, device, event{kindDisplacement, Displacement{Version: version}}, wallTime)
}

func buildSet(count int) (set recordSet) {
	for device := range uint64(count) {
		set = append(set, buildTombstone(device, 7, testTime))
	}
	slices.SortFunc(set, func(a, b record) int { return bytes.Compare(a[:], b[:]) })
	return set
}

// findVersion returns the version of the displacement of device at a lighthouse that has s.
func (s recordSet) findVersion(device uint64) uint64 {
	store, _ := startLighthouseStore()
	store.sets[lighthouse.Group] = slices.Clone(s)
	return store.FindDisplacement(testID, device).Version
}

func TestAlteredRecordHasNoEffect(t *testing.T) {
	original := buildTombstone(1, 7, testTime)
	require.EqualValues(t, 9, recordSet{original}.insertRecords(buildTombstone(1, 9, testTime)).findVersion(1))
	require.Zero(t, recordSet{original}.findVersion(2))
	for offset := range tagOffset {
		altered := original
		altered[offset] ^= 0x80
		require.Zero(t, recordSet{altered}.findVersion(1), "offset %d", offset)
	}
}

func TestFullSetKeepsTheLatestWeeks(t *testing.T) {
	const week = secondsPerWeek * time.Second
	set := buildSet(maxRecordCount).insertRecords(buildTombstone(maxRecordCount+1, 7, testTime.Add(week))).insertRecords(buildTombstone(maxRecordCount, 7, testTime.Add(-week)))
	require.Len(t, set, maxRecordCount)
	require.NotZero(t, set.findVersion(maxRecordCount+1))
	require.Zero(t, set.findVersion(maxRecordCount))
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

func startLighthouseStore() (*Store, *recordingNetwork) {
	network := &recordingNetwork{payloads: map[topology.RouterID][][]byte{}}
	environment := node.Environment{Network: network, Metrics: metrics.NewSet(), ReadWallClock: func() time.Time { return testTime }}
	return NewStore(environment, &topology.View{Self: lighthouse, Neighbors: []topology.Router{spine, otherSpine}}), network
}

// deliverRecord bypasses maxReceivedCount.
func deliverRecord(store *Store, delivered record, senders ...*topology.Router) {
	for _, sender := range senders {
		store.findLink(sender.ID).receivedCount = 0
		store.HandleFrame(&node.Frame{From: sender, Payload: appendRecords(nil, []record{delivered})})
	}
}

// floodStore delivers maxRecordCount forged records, which outrank every authentic one of forgedTime.
func floodStore(store *Store, forgedTime time.Time, senders ...*topology.Router) {
	forged := buildTombstone(0, 7, forgedTime)
	copy(forged[indexSize:weekOffset], bytes.Repeat([]byte{0xFF}, recordSize))
	for index := range uint16(maxRecordCount) {
		binary.BigEndian.PutUint16(forged[:], 4*index)
		deliverRecord(store, forged, senders...)
	}
}

// keepsRecordAfterFlood reports whether a lighthouse keeps a new record after floodStore.
func keepsRecordAfterFlood(forgedTime time.Time, senders ...*topology.Router) bool {
	store, _ := startLighthouseStore()
	floodStore(store, forgedTime, senders...)
	store.RecordDisplacement(testID, 1, Displacement{Version: 7})
	return store.FindDisplacement(testID, 1).Version != 0
}

func TestLighthouseDropsRecordsOfFutureWeeks(t *testing.T) {
	require.True(t, keepsRecordAfterFlood(testTime.Add(2*secondsPerWeek*time.Second), &spine, &otherSpine))
}

func TestSpineCannotEvictRecordsOfTheCurrentWeek(t *testing.T) {
	require.True(t, keepsRecordAfterFlood(testTime, &spine), "the authentic record was evicted")
}

func TestSpineCannotEvictTheRecordsOfAnotherSpine(t *testing.T) {
	store, network := startLighthouseStore()
	deliverRecord(store, buildTombstone(1, 7, testTime), &otherSpine)
	deliverRecord(store, buildTombstone(2, 7, testTime), &spine, &otherSpine)
	floodStore(store, testTime, &spine, &spine)
	require.NotZero(t, store.FindDisplacement(testID, 1))
	require.NotZero(t, store.FindDisplacement(testID, 2))
	now := clock.Time(0)
	for range bucketCount {
		now = store.Advance(now)
	}
	require.Len(t, slices.Concat(network.payloads[otherSpine.ID]...), 2*optionSize)
}

func deliverPayloads(network *recordingNetwork, sender *topology.Router, receiver *Store) {
	payloads := network.payloads[receiver.self.ID]
	delete(network.payloads, receiver.self.ID)
	for _, payload := range payloads {
		receiver.HandleFrame(&node.Frame{From: sender, Payload: payload})
	}
}

func TestFetchWaitsForAllRecordsOfASpineThatReplies(t *testing.T) {
	const roundTripTime = 50 * time.Millisecond
	spineStore, spineNetwork := startSpineStore()
	spineStore.sets[lighthouse.Group] = buildSet(maxRecordCount)
	store, network := startLighthouseStore()
	now := clock.Time(0)
	for ; !store.FetchRecords(now); now = now.Add(roundTripTime) {
		require.Len(t, network.payloads[spine.ID], 1)
		deliverPayloads(network, &lighthouse, spineStore)
		deliverPayloads(spineNetwork, &spine, store)
	}
	require.EqualValues(t, maxRecordCount, store.GetReceivedCount())
	require.LessOrEqual(t, time.Duration(now), bucketCount*roundTripTime)
}

func TestFetchEndsAlthoughASpineNeverCompletes(t *testing.T) {
	for timeout, reply := range map[time.Duration][]byte{fetchReplyTimeout: nil, fetchTimeout: {optionIncomplete, 0}} {
		store, _ := startLighthouseStore()
		for now := clock.Time(0); now < clock.Time(timeout); now = now.Add(time.Second) {
			require.False(t, store.FetchRecords(now))
			store.HandleFrame(&node.Frame{From: &spine, Payload: reply})
		}
		require.True(t, store.FetchRecords(clock.Time(timeout)))
	}
}
