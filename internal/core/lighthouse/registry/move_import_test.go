package registry

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Release 569f4cb sends the number of spines, and no optional field.
func TestTargetComparesSpinesWithASourceThatCountsNoGroups(t *testing.T) {
	chunk := &moveMessage{Version: protocolVersion, Kind: moveChunk, SpineCount: 2}
	for healthyCount := range uint16(3) {
		target := mover{spineLinks: &spineLinks{groupCount: min(healthyCount, 1), healthyCount: healthyCount}}
		require.Equal(t, healthyCount == 2, target.reachesSpinesOfSource(chunk, appendFixed(nil, chunk)))
	}
}
