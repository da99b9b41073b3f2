package attempt

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const startTime = clock.Time(time.Hour)

// addFragment adds the only fragment of the attempt with number, which has started at startTime.
func addFragment(table *Table[struct{}], now clock.Time, number int, isLowPriority bool, serial byte) *Attempt[struct{}] {
	var key Key
	binary.BigEndian.PutUint32(key.CallID[:], uint32(number))
	body := [signaling.MaxBodySize]byte{0: 1, 18: 1, 19: serial}
	forward := signaling.Forward{Kind: signaling.KindInvite, Age: now.Sub(startTime) - 100*time.Millisecond, IsLowPriority: isLowPriority, Callee: signaling.Box{1}, Body: body[:]}
	attempt, _ := table.Add(now, key, &Transmission{Forward: &forward, Deadline: now.Add(timing.CoreLifetime), ConfirmationTime: now, IsBoxOpened: true})
	return attempt
}

// A caller retransmits until its receipt arrives.
func TestAttemptDoesNotShowHowOftenItsCallerHasTransmittedInOneStep(t *testing.T) {
	var near, far Table[struct{}]
	expected := addFragment(&near, startTime.Add(110*time.Millisecond), 1, false, 0)
	var actual *Attempt[struct{}]
	for serial := range byte(2) {
		actual = addFragment(&far, startTime.Add(time.Duration(140+350*int(serial))*time.Millisecond), 1, false, serial)
	}
	expected.element, actual.element = nil, nil
	require.Equal(t, expected, actual)
}

func TestExpiredAttemptLeavesNothing(t *testing.T) {
	var table Table[struct{}]
	attempt := addFragment(&table, startTime, 1, false, 0)
	fragment := attempt.GetFirstFragment()
	require.Greater(t, table.GetNextTime().Sub(startTime), timing.MaxFrameLifetime)
	table.Advance(startTime.Add(timing.AttemptRetention), nil, func(clock.Time, *Attempt[struct{}]) {})
	require.Zero(t, *attempt)
	require.Zero(t, slices.Max(fragment))
	require.Zero(t, table.size+table.byKey.Len()+table.byCallee.Len()+table.byBox.Len())
	require.Equal(t, clock.Never, table.GetNextTime())
}

func TestLowPriorityAttemptsLeaveRoomAndHideNoOther(t *testing.T) {
	var table Table[struct{}]
	expected := addFragment(&table, startTime, 0, false, 0)
	for number := 1; table.HasRoom(true); number++ {
		addFragment(&table, startTime, number, true, 0)
	}
	require.True(t, table.HasRoom(false))
	recent := slices.Collect(table.IterateRecent(expected.Callee))
	require.Len(t, recent, 1+maxListedAttempts)
	require.Same(t, expected, recent[0])
	table.Advance(startTime.Add(timing.AttemptRetention), nil, func(clock.Time, *Attempt[struct{}]) {})
	require.Zero(t, table.size)
}
