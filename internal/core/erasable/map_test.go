package erasable

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMapHoldsExactlyTheEntriesOfAGoMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[int]int{}
	var m Map[int, int]
	for step := range 5000 {
		key, previousSlots := random.IntN(4+step/25), m.slots
		switch operation := random.IntN(100); {
		case operation < 60:
			m.Set(key, step)
			expected[key] = step
		case operation < 98:
			m.Delete(key)
			delete(expected, key)
		default:
			hasOddValue := func(_, value int) bool { return value%2 == 1 }
			m.DeleteFunc(hasOddValue)
			maps.DeleteFunc(expected, hasOddValue)
		}
		actual := map[int]int{}
		for _, entry := range m.slots {
			if entry != (slot[int, int]{}) {
				actual[entry.key] = m.Get(entry.key)
			}
		}
		require.Equal(t, expected, actual)
		require.Len(t, expected, m.Len())
		_, isExpected := expected[key]
		_, found := m.Lookup(key)
		require.Equal(t, isExpected, found)
		if len(previousSlots) != len(m.slots) {
			for _, entry := range previousSlots {
				require.Zero(t, entry)
			}
		}
	}
}
