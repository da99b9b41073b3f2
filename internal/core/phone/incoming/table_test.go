package incoming

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const startTime = clock.Time(time.Hour)

type testTable = Table[struct{}]

func newCallID(number int) (id signaling.CallID) {
	binary.BigEndian.PutUint64(id[:], uint64(number))
	return id
}

func insertRing(table *testTable, now clock.Time, number int) *Attempt[struct{}] {
	attempt := table.FindOrInsert(now, newCallID(number))
	attempt.Advance(now, StateRung)
	return attempt
}

// commitRequests answers requests as an empty inbox does, and returns them.
func commitRequests(table *testTable, now clock.Time) (requests []signaling.Submission) {
	for table.IsRequestDue() {
		request := table.StartRequest(1)
		table.ReceiveResponse(now, &request, &signaling.Delivery{})
		requests = append(requests, request)
	}
	return requests
}

// A ring may be forgotten only if no delivery can show its claim with the current nonce any more.
func TestTableHoldsEveryRingThatCouldBeGrantedAgain(t *testing.T) {
	type ring struct {
		nonce      signaling.ClaimNonce
		commitTime clock.Time
	}
	for _, commitShare := range []float64{0, 0.001, 0.5} {
		random := rand.New(rand.NewPCG(1, 2))
		table, now, rings := NewTable[struct{}](1), startTime, map[signaling.CallID]*ring{}
		for number := range 2 * MaxAttempts {
			now = now.Add(time.Duration(random.IntN(20)) * time.Millisecond)
			attempt := table.FindOrInsert(now, newCallID(number))
			if random.IntN(4) > 0 {
				attempt.Advance(now, StateRung)
				attempt.EndCall()
				rings[attempt.ID] = &ring{table.GetNonce(), clock.Never}
			}
			table.Acknowledge(now, attempt)
			if random.Float64() < commitShare {
				for _, request := range commitRequests(&table, now) {
					for _, id := range request.Acknowledged {
						if rings[id] != nil {
							rings[id].commitTime = now
						}
					}
				}
			}
			table.RemoveExpired(now)
			require.LessOrEqual(t, len(table.attempts), MaxAttempts)
		}
		for id, rung := range rings {
			mayBeGranted := rung.nonce == table.GetNonce() && rung.commitTime >= now.Add(-timing.StaleGrantLifetime)
			require.True(t, !mayBeGranted || table.Find(id) != nil)
		}
		require.Equal(t, commitShare == 0.5, table.GetNonce() == 1, "the nonce must change only if the table is full of recent rings")
	}
}

func TestFloodOfRefusedAttemptsEvictsNoRingAndNoUndecidedAttempt(t *testing.T) {
	table := NewTable[struct{}](1)
	rung, undecided := insertRing(&table, startTime, 0), table.FindOrInsert(startTime, newCallID(1))
	for number := range 2 * MaxAttempts {
		table.Release(startTime, table.FindOrInsert(startTime, newCallID(2+number)))
	}
	require.Same(t, rung, table.Find(rung.ID))
	require.Same(t, undecided, table.Find(undecided.ID))
	require.EqualValues(t, 1, table.GetNonce())
}

func TestReportedClaimOutlastsItsGrantsInATableOfRings(t *testing.T) {
	table := NewTable[struct{}](1)
	for number := range MaxAttempts - 1 {
		insertRing(&table, startTime, number)
	}
	claim := signaling.Delivery{CallID: newCallID(MaxAttempts), State: signaling.RecordClaimed, Nonce: 1}
	require.Nil(t, table.ReceiveRecord(startTime, &claim))
	commitRequests(&table, startTime)
	table.Find(claim.CallID).Advance(startTime, StateReported)
	table.FindOrInsert(startTime, newCallID(MaxAttempts+1))
	require.False(t, table.Find(claim.CallID) == nil && table.IsOwnClaim(&claim), "a delayed invite with the claim would ring")
}

func TestRingStaysUntilItsAcknowledgmentIsCommitted(t *testing.T) {
	table := NewTable[struct{}](1)
	attempt := insertRing(&table, startTime, 0)
	table.Release(startTime, attempt)
	require.Equal(t, StateRung, attempt.GetState(), "an attempt that has rung was released")
	table.Acknowledge(startTime, attempt)
	require.True(t, attempt.CarryAcknowledgment())
	attempt.EndCall()
	now := startTime.Add(24 * time.Hour)
	table.RemoveExpired(now)
	require.True(t, table.IsSynchronized())

	table.FlushAcknowledgments(1)
	require.Empty(t, commitRequests(&table, now))
	table.FlushAcknowledgments(0)
	require.Equal(t, []signaling.CallID{attempt.ID}, commitRequests(&table, now)[0].Acknowledged)
	table.RemoveExpired(now.Add(timing.CallIDRetention))
	require.Len(t, table.attempts, 1)
	table.RemoveExpired(now.Add(timing.CallIDRetention + 1))
	require.Nil(t, table.attempts)
}

func TestRequestsAreBoundedAndAReleaseRestartsTheFetch(t *testing.T) {
	table := NewTable[struct{}](1)
	table.StartFetch()
	request := table.StartRequest(1)
	table.ReceiveResponse(startTime, &request, &signaling.Delivery{State: signaling.RecordMissed, HasMore: true, Cursor: 9})
	require.EqualValues(t, 9, table.StartRequest(1).Cursor)
	for number := range signaling.MaxListedCalls + 1 {
		table.Release(startTime, table.FindOrInsert(startTime, newCallID(number)))
	}
	requests := commitRequests(&table, startTime)
	require.Len(t, requests, 2)
	require.Len(t, requests[0].Released, signaling.MaxListedCalls)
	require.True(t, requests[0].Fetches && requests[0].Cursor == 0)
}

func TestIgnoredAttemptDoesNotDelayASuspension(t *testing.T) {
	table := NewTable[struct{}](1)
	table.Acknowledge(startTime, table.FindOrInsert(startTime, newCallID(0)))
	require.False(t, table.DelaysSuspension())
	reported := table.ReceiveRecord(startTime, &signaling.Delivery{CallID: newCallID(1), State: signaling.RecordMissed})
	reported.Advance(startTime, StateReported)
	require.False(t, table.DelaysSuspension(), "the suspension waits for the application")
	table.Acknowledge(startTime, reported)
	require.True(t, table.DelaysSuspension())
	require.Equal(t, []signaling.CallID{reported.ID}, table.ListAcknowledgments(1))
}
