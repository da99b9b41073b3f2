package tombstone

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// linkedStores is a lighthouse and one spine that answers it.
type linkedStores struct {
	lighthouse, spine               *Store
	lighthouseNetwork, spineNetwork *recordingNetwork
	now                             clock.Time
}

func startLinkedStores() *linkedStores {
	var s linkedStores
	s.lighthouse, s.lighthouseNetwork = startLighthouseStore()
	s.spine, s.spineNetwork = startSpineStore()
	return &s
}

// fill gives both stores set, as if they had exchanged it.
func (s *linkedStores) fill(set recordSet) {
	for _, store := range []*Store{s.lighthouse, s.spine} {
		store.sets[lighthouse.Group] = slices.Clone(set)
		for index := range store.links {
			store.links[index].sentBucketCount = bucketCount
		}
	}
}

func (s *linkedStores) run(duration time.Duration) {
	for end := s.now.Add(duration); s.now < end; s.now = s.now.Add(bulkInterval) {
		s.lighthouse.Advance(s.now)
		s.spine.Advance(s.now)
		deliverPayloads(s.lighthouseNetwork, &lighthouse, s.spine)
		deliverPayloads(s.spineNetwork, &spine, s.lighthouse)
	}
}

func makeID(number int) *[32]byte {
	var id [32]byte
	binary.BigEndian.PutUint64(id[8:], uint64(number)+1)
	return &id
}

func TestAlternatingDevicesKeepOneRecordEach(t *testing.T) {
	s, id := startLinkedStores(), makeID(0)
	for version := range uint64(500) {
		s.lighthouse.RecordDisplacement(id, 1+version%2, Displacement{Version: version + 1, Successor: 2 - version%2})
		s.lighthouse.RecordReturn(id, 2-version%2, version+1)
		s.run(300 * time.Millisecond)
	}
	s.run(DeliveryDelay)
	require.Len(t, s.spine.sets[lighthouse.Group], 2)
	require.Equal(t, s.spine.sets, s.lighthouse.sets)
	require.EqualValues(t, 500, s.lighthouse.FindDisplacement(id, 2).Version)
	require.Zero(t, s.lighthouse.FindDisplacement(id, 1))
}

func TestOneIdentityEvictsNoMoreThanItsShare(t *testing.T) {
	s, id := startLinkedStores(), makeID(0)
	var others recordSet
	for _, r := range buildSet(maxRecordCount - maxDeviceCount) {
		others = append(others, r.withWeekField(r.getWeek()-1))
	}
	s.fill(others)
	const deviceCount = 300
	for device := range uint64(deviceCount) {
		s.lighthouse.RecordDisplacement(id, device, Displacement{Version: device + 1, Successor: device + 1})
		s.run(300 * time.Millisecond)
	}
	s.run(DeliveryDelay)
	set := s.spine.sets[lighthouse.Group]
	require.False(t, slices.ContainsFunc(others, func(r record) bool { return !set.contains(r) }), "another identity's record is evicted")
	require.True(t, slices.Equal(set, s.lighthouse.sets[lighthouse.Group]))
	for device := uint64(deviceCount - maxDeviceCount); device < deviceCount; device++ {
		require.NotZero(t, s.lighthouse.FindDisplacement(id, device))
	}
}

func TestEarlierDevicesOfAnIdentityStayWhileTheSetHasRoom(t *testing.T) {
	s := startLinkedStores()
	for device := range uint64(3 * maxDeviceCount) {
		s.lighthouse.RecordDisplacement(testID, device, Displacement{Version: device + 1})
		s.run(batchInterval)
	}
	require.EqualValues(t, 1, s.spine.sets[lighthouse.Group].findVersion(0))
}

// Earlier releases kept every event of a device.
func TestFirstLookupRemovesAccumulatedRecords(t *testing.T) {
	s := startLinkedStores()
	var accumulated []record
	for version := range uint64(1000) {
		accumulated = append(accumulated, buildTombstone(1, version+1, testTime))
	}
	s.spine.sets[lighthouse.Group] = recordSet(nil).insertRecords(accumulated...)
	s.run(2 * batchInterval)
	require.EqualValues(t, 1000, s.lighthouse.FindDisplacement(testID, 1).Version)
	s.run(2 * batchInterval)
	for _, store := range []*Store{s.lighthouse, s.spine} {
		require.Equal(t, recordSet{accumulated[999]}, store.sets[lighthouse.Group])
	}
	require.Empty(t, s.lighthouse.findLink(spine.ID).unconfirmed)
}

func TestDeliveryLastsUntilASpineHasTheRecord(t *testing.T) {
	const identityCount = 8 * newBatchSize
	s := startLinkedStores()
	for number := range identityCount {
		s.lighthouse.RecordDisplacement(makeID(number), 1, Displacement{Version: 1})
	}
	for range 10 {
		for number := range identityCount {
			secret := deriveSecret(makeID(number), 1)
			require.Equal(t, len(s.spine.sets[lighthouse.Group].selectPrefix(secret[:indexSize])) == 0, s.lighthouse.IsDelivering(makeID(number)))
		}
		s.lighthouse.findLink(spine.ID).sentBucketCount = bucketCount
		s.run(batchInterval)
	}
	require.Len(t, s.spine.sets[lighthouse.Group], identityCount)
	require.Empty(t, s.lighthouse.outbox.recordCounts)
}

func TestImportedRecordsEvictNoneOfTheTarget(t *testing.T) {
	s := startLinkedStores()
	own := buildSet(maxRecordCount)
	s.fill(own)
	var chunk []byte
	for number := range maxImportedCount + chunkRecordCount {
		forged := own[number%maxRecordCount].withWeekField(own[0].getWeek() + 1)
		forged[indexSize] ^= byte(1 + number/maxRecordCount)
		if chunk = append(chunk, forged[:]...); len(chunk) == chunkRecordCount*recordSize {
			s.lighthouse.ImportChunk(chunk)
			s.run(bulkInterval)
			require.False(t, s.lighthouse.IsDeliveringChunk(chunk))
			chunk = nil
		}
	}
	set := s.spine.sets[lighthouse.Group]
	require.Len(t, set, maxRecordCount+maxImportedCount)
	require.False(t, slices.ContainsFunc(own, func(r record) bool { return !set.contains(r) }), "a record of the target is evicted")
	require.True(t, slices.Equal(set, s.lighthouse.sets[lighthouse.Group]))
}

func TestSetMatchesASortedList(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 2)), buildSet(50)
	drawRecords := func() (records []record) {
		for range random.IntN(20) {
			records = append(records, all[random.IntN(len(all))])
		}
		return records
	}
	var set recordSet
	isMember := map[record]bool{}
	for range 1000 {
		added, removed := drawRecords(), drawRecords()
		set = set.mergeRecords(added).removeRecords(removed)
		for _, r := range all {
			isMember[r] = (isMember[r] || slices.Contains(added, r)) && !slices.Contains(removed, r)
		}
		require.True(t, slices.Equal(set, slices.DeleteFunc(slices.Clone(all), func(r record) bool { return !isMember[r] })))
	}
}

func FuzzHandleFrame(f *testing.F) {
	set := buildSet(3)
	f.Add((&batch{id: 1, updates: []update{{added: set[0], removed: set[1:]}}}).encode())
	f.Add(appendBatchID(nil, 1))
	f.Add([]byte{optionFetch, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := startLinkedStores()
		s.fill(set)
		s.spine.HandleFrame(&node.Frame{From: &lighthouse, Payload: payload})
		s.lighthouse.HandleFrame(&node.Frame{From: &spine, Payload: payload})
		require.True(t, slices.IsSortedFunc(s.spine.sets[lighthouse.Group], compareBytes))
		require.Equal(t, set, s.lighthouse.sets[lighthouse.Group], "one spine has changed the confirmed records")
	})
}
