package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestPortalSetSeparates256ConsecutiveIDs(t *testing.T) {
	const firstID, idCount = 1000, 8 * PortalSetSize
	for member := topology.RouterID(firstID); member < firstID+idCount; member++ {
		var set PortalSet
		set.Add(member)
		for id := topology.RouterID(firstID); id < firstID+idCount; id++ {
			require.Equal(t, id == member, set.Contains(id))
		}
	}
}

func FuzzPortalSetOption(f *testing.F) {
	const optionType = 0xb1
	f.Add([]byte{optionType, 2, 0, 1})
	f.Add([]byte{optionType, 2, 1, 0})
	f.Add(append([]byte{optionType, PortalSetSize + 1}, make([]byte, PortalSetSize+1)...))
	f.Fuzz(func(t *testing.T, message []byte) {
		var set, parsed PortalSet
		if set.ParseOption(message, optionType) {
			require.True(t, parsed.ParseOption(set.AppendOption(nil, optionType), optionType))
			require.Equal(t, set, parsed)
		}
	})
}
