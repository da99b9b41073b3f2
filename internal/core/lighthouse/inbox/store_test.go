package inbox

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var allKeys = GetSlotRange(0, topology.SlotCount)

func makeID(number int) (id identity.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

func makeCallID(number int) (callID signaling.CallID) {
	binary.BigEndian.PutUint64(callID[:], uint64(number))
	return callID
}

// testStore applies each change as an entry of its own, to the inbox of one identity.
type testStore struct {
	Store
	id          identity.ID
	position    Position
	recordLimit uint8
}

func newTestStore() *testStore { return &testStore{id: makeID(1), recordLimit: MaxRecordCount} }

func (s *testStore) applyChange(change Change) {
	s.position.Index++
	s.ApplyChanges(s.position, (&LoggedChange{s.id, change, s.recordLimit}).Append(nil))
}

func buildChange(operation Operation, callNumber int, nonce signaling.ClaimNonce) Change {
	return Change{Operation: operation, Record: Record{CallID: makeCallID(callNumber), Nonce: nonce, UnixMinute: 100, Body: []byte{1, byte(callNumber)}}}
}

func (s *testStore) sweepAll(sweep Sweep) {
	for sweep.Step = range SweepStepCount {
		if s.NeedsSweep(&sweep) {
			s.position.Index++
			s.ApplySweep(s.position, &sweep)
		}
	}
}

func (s *testStore) getRecord(callNumber int) Record {
	record, _ := s.LookupRecord(&s.id, makeCallID(callNumber))
	return record
}

func (s *testStore) listCallNumbers() (numbers []int) {
	for _, record := range s.ListRecords(&s.id) {
		numbers = append(numbers, int(binary.BigEndian.Uint64(record.CallID[:])))
	}
	return numbers
}

func encodeStore(s *Store) []byte {
	encoded, _ := s.AppendExport(nil, allKeys, 1<<40, 0)
	return encoded
}

func TestStateOnlyRises(t *testing.T) {
	type step struct {
		operation Operation
		nonce     signaling.ClaimNonce
	}
	for name, test := range map[string]struct {
		steps []step
		state signaling.RecordState
		nonce signaling.ClaimNonce
	}{
		"append":                       {[]step{{Append, 7}}, signaling.RecordPending, 0},
		"claim of an absent record":    {[]step{{Claim, 7}, {Append, 0}}, signaling.RecordClaimed, 7},
		"second claim":                 {[]step{{Append, 0}, {Claim, 7}, {Claim, 8}}, signaling.RecordClaimed, 7},
		"cancellation":                 {[]step{{Append, 0}, {Miss, 0}, {Claim, 7}}, signaling.RecordMissed, 0},
		"cancellation after a claim":   {[]step{{Claim, 7}, {Miss, 0}, {Miss, 8}}, signaling.RecordClaimed, 7},
		"release":                      {[]step{{Claim, 7}, {Miss, 7}, {Claim, 7}}, signaling.RecordMissed, 0},
		"claim in a lost history":      {[]step{{Claim, 0}, {Miss, 0}, {Claim, 7}}, signaling.RecordClaimed, 0},
		"acknowledgment":               {[]step{{Claim, 7}, {Acknowledge, 0}, {Append, 0}, {Claim, 7}, {Miss, 7}}, signaling.RecordAcknowledged, 0},
		"acknowledgment before record": {[]step{{Acknowledge, 0}, {Claim, 7}}, signaling.RecordAcknowledged, 0},
	} {
		// With a limit of zero, every record is evicted at once.
		for _, recordLimit := range []uint8{MaxRecordCount, 0} {
			s := newTestStore()
			s.recordLimit = recordLimit
			for _, step := range test.steps {
				s.applyChange(buildChange(step.operation, 1, step.nonce))
				s.applyChange(buildChange(step.operation, 1, step.nonce))
			}
			record := s.getRecord(1)
			require.Equal(t, test.state, record.State, name)
			require.Equal(t, test.nonce, record.Nonce, name)
			require.Equal(t, recordLimit > 0 && test.state != signaling.RecordAcknowledged, len(record.Body) > 0, name)
			require.LessOrEqual(t, s.GetDroppedCount(&s.id), uint32(1), name)
		}
	}
}

func TestBodyCompletesARetainedID(t *testing.T) {
	s := newTestStore()
	s.applyChange(Change{Operation: Miss, Record: Record{CallID: makeCallID(1)}})
	require.Empty(t, s.listCallNumbers())
	s.applyChange(buildChange(Append, 1, 0))
	require.Equal(t, Record{CallID: makeCallID(1), Sequence: 1, State: signaling.RecordMissed, UnixMinute: 100, Body: []byte{1, 1}}, s.getRecord(1))
}

func TestFloodEvictsRecordsOfLowPriorityAndIsCounted(t *testing.T) {
	const floodCount = 1000
	s := newTestStore()
	s.applyChange(buildChange(Append, 0, 0))
	end := buildChange(Append, floodCount+1, 0)
	end.Record.Kind, end.Record.IsLowPriority = KindEnd, true
	s.applyChange(end)
	for number := 1; number <= floodCount; number++ {
		change := buildChange(Append, number, 0)
		change.Record.IsLowPriority = true
		s.applyChange(change)
	}
	numbers := s.listCallNumbers()
	require.Len(t, numbers, MaxRecordCount+1)
	require.Equal(t, []int{0, floodCount + 1, floodCount - MaxRecordCount + 2}, numbers[:3])
	droppedCount := uint32(floodCount + 1 - MaxRecordCount)
	require.Equal(t, droppedCount, s.GetDroppedCount(&s.id))

	s.applyChange(Change{Operation: AcknowledgeDrops, Record: Record{CallID: signaling.CallID{15: 0xff}}, DropCount: droppedCount})
	require.Zero(t, s.GetDroppedCount(&s.id))
	s.applyChange(buildChange(Append, floodCount+2, 0))
	s.applyChange(Change{Operation: AcknowledgeDrops, Record: Record{CallID: signaling.CallID{15: 0xff}}, DropCount: droppedCount})
	require.EqualValues(t, 1, s.GetDroppedCount(&s.id), "a retransmitted acknowledgment must not erase a later drop")
}

func TestNoFloodOfCallIDsPreventsAClaim(t *testing.T) {
	for _, body := range [][]byte{nil, {1}} {
		s := newTestStore()
		for number := range maxRetainedCount {
			s.applyChange(Change{Operation: Acknowledge, Record: Record{CallID: makeCallID(number), IsLowPriority: true, Body: body}})
		}
		require.LessOrEqual(t, s.GetTotals().RetainedCount, maxLowPriorityCount)
		s.applyChange(buildChange(Claim, -1, 7))
		require.Equal(t, signaling.RecordClaimed, s.getRecord(-1).State)
	}
}

func TestLargestInboxCanBeCopied(t *testing.T) {
	s := newTestStore()
	for number := range maxRetainedCount + 100 {
		change := buildChange(Append, number, 0)
		change.Record.Kind, change.Record.Body = Kind(number%2), make([]byte, signaling.MaxBodySize)
		s.applyChange(change)
	}
	s.sweepAll(Sweep{ExpiryMinute: 101})
	encoded, end := s.AppendCopy(nil, s.position, allKeys, 1)
	require.Equal(t, allKeys.End, end)
	require.Less(t, len(encoded), 768<<10)
	_, isValid := ParseCopy(encoded)
	require.True(t, isValid)
}

func TestThirdSweepErasesARetainedID(t *testing.T) {
	s := newTestStore()
	s.applyChange(buildChange(Claim, 1, 7))
	s.applyChange(buildChange(Acknowledge, 1, 0))
	for range retainedSweepCount {
		require.Equal(t, signaling.RecordAcknowledged, s.getRecord(1).State)
		s.sweepAll(Sweep{})
	}
	require.Zero(t, s.GetTotals())
}

func TestSweepCountsExpiredRecords(t *testing.T) {
	s := newTestStore()
	lowPriority := buildChange(Append, 2, 0)
	lowPriority.Record.IsLowPriority = true
	s.applyChange(buildChange(Append, 1, 0))
	s.applyChange(lowPriority)
	position := s.position
	s.sweepAll(Sweep{ExpiryMinute: 100})
	require.Equal(t, position, s.position, "an idle store needs no entry")
	s.sweepAll(Sweep{ExpiryMinute: 100, EvictsLowPriority: true})
	require.Equal(t, []int{1}, s.listCallNumbers())
	s.sweepAll(Sweep{ExpiryMinute: 101})
	require.Empty(t, s.listCallNumbers())
	require.EqualValues(t, 2, s.GetDroppedCount(&s.id))
}

func TestRecordLimitFallsInTheLastFifthOfAStore(t *testing.T) {
	limits := Limits{Retention: time.Hour, MaxSize: 1000}
	for size, expected := range map[int]uint8{0: 16, 800: 16, 900: 8, 999: 1, 1000: 0, 2000: 0} {
		require.Equal(t, expected, limits.GetRecordLimit(Totals{Size: size}), "size %d", size)
		require.Equal(t, Sweep{3, 40, size > 800}, limits.BuildSweep(3, Totals{Size: size}, time.Unix(100*60, 0)))
	}
}

func TestDefaultLimitsHoldAFifthOfAGroupsPhonesWithFullInboxes(t *testing.T) {
	size := 800_000 / 25 * (inboxOverhead + MaxRecordCount*(recordOverhead+signaling.MaxBodySize))
	require.EqualValues(t, MaxRecordCount, DefaultLimits.GetRecordLimit(Totals{Size: size}))
}

func TestStoreDoesNotShowTheOrderOfAcknowledgments(t *testing.T) {
	var encodings [2][]byte
	for index := range encodings {
		s := newTestStore()
		for _, operation := range []Operation{Append, Acknowledge} {
			for _, number := range rand.New(rand.NewPCG(uint64(index), uint64(operation))).Perm(20_000) {
				s.id = makeID(number / 2)
				s.applyChange(buildChange(operation, number, 0))
			}
		}
		encodings[index] = encodeStore(&s.Store)
	}
	require.Equal(t, encodings[0], encodings[1])
}

func TestImportRestartsTheRetention(t *testing.T) {
	source, target := newTestStore(), newTestStore()
	source.applyChange(buildChange(Acknowledge, 1, 0))
	source.applyChange(buildChange(Append, 2, 0))
	source.sweepAll(Sweep{})
	source.sweepAll(Sweep{})
	target.ApplyImport(Position{Index: 1}, encodeStore(&source.Store))
	target.sweepAll(Sweep{})
	target.sweepAll(Sweep{})
	require.Equal(t, signaling.RecordAcknowledged, target.getRecord(1).State)
	require.Equal(t, source.getRecord(2), target.getRecord(2))

	exported, _ := source.AppendExport(nil, allKeys, 1, 100)
	target.ApplyImport(Position{Index: 9}, exported)
	require.Equal(t, signaling.RecordClaimed, target.getRecord(2).State, "a forced recovery may have lost the claim")
}

// replayer applies a log, and takes copies from other replayers.
type replayer struct {
	Store
	applied Position
}

func (r *replayer) applyNextEntry(entries []func(*Store, Position)) {
	r.applied.Index++
	entries[r.applied.Index-1](&r.Store, r.applied)
	r.MarkApplied(r.applied)
}

func drawEntry(random *rand.Rand) func(*Store, Position) {
	const identityCount = 40
	id := makeID(random.IntN(identityCount))
	switch random.IntN(20) {
	case 0:
		return func(s *Store, position Position) { s.EraseSlot(position, id.GetSlot()) }
	case 1, 2, 3, 4:
		sweep := Sweep{uint8(id.GetSlot() % SweepStepCount), uint32(random.IntN(3)), random.IntN(4) == 0}
		return func(s *Store, position Position) { s.ApplySweep(position, &sweep) }
	}
	var data []byte
	for range 1 + random.IntN(8) {
		change := buildChange(Operation(random.IntN(int(operationCount))), random.IntN(8), signaling.ClaimNonce(random.IntN(3)))
		change.DropCount, change.Record.UnixMinute, change.Record.IsLowPriority = uint32(random.IntN(3)), uint32(random.IntN(10)), random.IntN(2) == 0
		change.Record.Body = change.Record.Body[:random.IntN(3)]
		data = (&LoggedChange{makeID(random.IntN(identityCount)), change, uint8(random.IntN(4))}).Append(data)
	}
	return func(s *Store, position Position) { s.ApplyChanges(position, data) }
}

// Three stores exchange copies of random ranges, which are delayed, repeated and reordered, and some skip entries as after a snapshot.
func TestCopiesAndReplayEqualTheWholeLog(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var entries []func(*Store, Position)
		var reference replayer
		for range 300 {
			entries = append(entries, drawEntry(random))
			reference.applyNextEntry(entries)
		}
		var replayers [3]replayer
		var copies [][]byte
		for slices.ContainsFunc(replayers[:], func(r replayer) bool { return r.applied != reference.applied }) {
			r, source := &replayers[random.IntN(3)], &replayers[0]
			switch action := random.IntN(40); {
			case action < 4:
				first := random.IntN(topology.SlotCount)
				encoded, _ := r.AppendCopy(nil, r.applied, GetSlotRange(first, first+1+random.IntN(topology.SlotCount-first)), random.IntN(3000))
				copies = append(copies, encoded)
			case action < 12 && len(copies) > 0:
				mergeCopy(t, r, copies[random.IntN(len(copies))])
			case action == 12 && r.applied.IsBefore(source.applied):
				base := source.applied
				for keys := allKeys; !keys.IsEmpty(); {
					var encoded []byte
					encoded, keys.First = source.AppendCopy(nil, source.applied, keys, 2000)
					mergeCopy(t, r, encoded)
					if source.applied != reference.applied {
						source.applyNextEntry(entries)
					}
				}
				r.applied = base
				r.MarkApplied(base)
			case r.applied != reference.applied:
				r.applyNextEntry(entries)
			}
		}
		for index := range replayers {
			require.True(t, bytes.Equal(encodeStore(&reference.Store), encodeStore(&replayers[index].Store)), "seed %d, store %d", seed, index)
			require.Equal(t, reference.GetTotals(), replayers[index].GetTotals())
			require.Empty(t, replayers[index].copied.steps)
		}
	}
}

func mergeCopy(t *testing.T, r *replayer, encoded []byte) {
	incoming, isValid := ParseCopy(encoded)
	require.True(t, isValid)
	r.MergeCopy(r.applied, &incoming)
}

func FuzzParse(f *testing.F) {
	s := newTestStore()
	s.applyChange(buildChange(Claim, 1, 7))
	s.applyChange(buildChange(Acknowledge, 2, 0))
	encoded, _ := s.AppendCopy(nil, s.position, allKeys, 1000)
	changes := (&LoggedChange{s.id, buildChange(Miss, 1, 7), 1}).Append(nil)
	require.Len(f, changes, LoggedChangeOverhead+2)
	f.Add(encoded, changes)
	f.Fuzz(func(t *testing.T, encoded, changes []byte) {
		var store Store
		if incoming, isValid := ParseCopy(encoded); isValid {
			store.MergeCopy(Position{}, &incoming)
		}
		if AreChangesValid(changes) {
			store.ApplyChanges(Position{Term: 1}, changes)
		}
		require.LessOrEqual(t, len(encodeStore(&store)), store.GetTotals().Size)
	})
}

func TestEndsOfLowPriorityEvictOnlyEachOther(t *testing.T) {
	const endCount = endRecordFactor * MaxRecordCount
	s := newTestStore()
	appendEnd := func(number int, isLowPriority bool) {
		change := buildChange(Append, number, 0)
		change.Record.Kind, change.Record.IsLowPriority = KindEnd, isLowPriority
		s.applyChange(change)
	}
	for number := range 100 {
		appendEnd(endCount+number, true)
	}
	require.Len(t, s.listCallNumbers(), MaxRecordCount)
	for number := range endCount {
		appendEnd(number, false)
	}
	appendEnd(2*endCount, true)
	require.Len(t, s.listCallNumbers(), endCount)
	require.Equal(t, endCount-1, slices.Max(s.listCallNumbers()))
	require.Zero(t, s.GetDroppedCount(&s.id))
	encoded := codec.Append(nil, s.findInbox(&s.id).transcode)
	require.True(t, codec.Parse(encoded, new(inbox).transcode))
}

func TestFullInboxKeepsItsOldestAndLatestRecords(t *testing.T) {
	s := newTestStore()
	for number := range 100 {
		s.applyChange(buildChange(Append, number, 0))
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 5, 6, 7, 92, 93, 94, 95, 96, 97, 98, 99}, s.listCallNumbers())
}
