package inbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func TestClaimsInProgressAreNotCountedAsDroppedAndEvictNoMissedCall(t *testing.T) {
	const claimCount = claimFactor * MaxRecordCount
	s := newTestStore()
	for number := range MaxRecordCount {
		s.applyChange(buildChange(Miss, -1-number, 0))
	}
	for _, operation := range []Operation{Claim, Acknowledge} {
		for number := range claimCount {
			s.applyChange(buildChange(operation, number, 7))
		}
	}
	require.Zero(t, s.GetDroppedCount(&s.id))
	require.Len(t, s.ListRecords(&s.id), MaxRecordCount)
}

func TestClaimsAndReleasedClaimsStayWithinTheirLimits(t *testing.T) {
	const claimCount, excessCount = claimFactor * MaxRecordCount, 3
	s := newTestStore()
	for number := range claimCount + excessCount {
		s.applyChange(buildChange(Append, number, 0))
		s.applyChange(buildChange(Claim, number, 7))
	}
	require.Len(t, s.ListRecords(&s.id), claimCount)
	require.EqualValues(t, excessCount, s.GetDroppedCount(&s.id))
	for number := range claimCount + excessCount {
		s.applyChange(buildChange(Miss, number, 7))
	}
	require.Len(t, s.ListRecords(&s.id), MaxRecordCount)
	require.EqualValues(t, claimCount+excessCount-MaxRecordCount, s.GetDroppedCount(&s.id))
}

// A member that needs a snapshot gets each inbox in one frame of at most 1 MiB.
func TestInboxWithEveryLimitReachedCanBeCopied(t *testing.T) {
	s := newTestStore()
	for number := range maxRetainedCount + (1+claimFactor+endRecordFactor)*MaxRecordCount {
		change := buildChange([]Operation{Append, Claim, Append}[number%3], number, 7)
		change.Record.Body = make([]byte, signaling.MaxBodySize)
		if number%3 == 2 {
			change.Record.Kind, change.Record.Body = KindEnd, make([]byte, signaling.MaxFinalBodySize)
		}
		s.applyChange(change)
	}
	require.Len(t, s.ListRecords(&s.id), (1+claimFactor+endRecordFactor)*MaxRecordCount)
	encoded, _ := s.AppendCopy(nil, s.position, allKeys, 1)
	require.Less(t, len(encoded), 960<<10)
	_, isValid := ParseCopy(encoded)
	require.True(t, isValid)
}
