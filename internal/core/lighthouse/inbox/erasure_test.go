package inbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
)

func TestStoreTellsAnErasedIDFromAnUnknownOneUntilItForgets(t *testing.T) {
	id, erasedID, unknownID := identity.ID{1}, signaling.CallID{1}, signaling.CallID{2}
	for name, erase := range map[string]func(*Store, Position){
		"sweeps": func(s *Store, position Position) {
			for range retainedSweepCount {
				s.ApplySweep(position, &Sweep{Step: uint8(id.GetSlot() % SweepStepCount)})
			}
		},
		"move": func(s *Store, position Position) { s.EraseSlot(position, id.GetSlot()) },
	} {
		t.Run(name, func(t *testing.T) {
			var s Store
			start, change, erasure := Position{1, 1}, Position{1, 2}, Position{1, 3}
			s.ApplyChanges(change, (&LoggedChange{Identity: id, Change: Change{Operation: Acknowledge, Record: Record{CallID: erasedID}}}).Append(nil))
			erase(&s, erasure)
			s.ForgetErasures(change)
			require.Zero(t, s.GetTotals())
			require.True(t, s.MayHaveErasedID(&id, erasedID, start))
			require.False(t, s.MayHaveErasedID(&id, unknownID, start))

			s.ForgetErasures(erasure)
			require.False(t, s.HasErasedID(&id, erasedID))
			require.True(t, s.MayHaveErasedID(&id, unknownID, start))
			require.False(t, s.MayHaveErasedID(&id, unknownID, erasure))
		})
	}
}
