package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLineageCoversABoundedNumberOfVersions(t *testing.T) {
	var lineage Lineage
	for version := range uint64(LineageLength + 10) {
		lineage = lineage.Merge(Revision{Version: version + 1, Tag: 1})
	}
	require.Len(t, lineage, LineageLength)
	require.False(t, lineage.Includes(Revision{Version: 10, Tag: 2}), "a revision counts as included because of its age")
	require.True(t, lineage.Includes(Revision{Version: 11, Tag: 1}))
	other := Revision{Version: 12, Tag: 2}
	require.False(t, lineage.Includes(other))
	require.True(t, lineage.Merge(other).Includes(other))
	require.Equal(t, lineage.GetNewest(), lineage.Merge(other).GetNewest())
}
