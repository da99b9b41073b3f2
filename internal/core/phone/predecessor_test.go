package phone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/location/access"
)

func TestRecordOfFormat4UpgradesAndThenKeepsPredecessors(t *testing.T) {
	saved, parsed := newSavedState(4), savedState{}
	saved.region, saved.lostPortals = 7, *newPortalSet(3, 200)
	require.True(t, parsed.parse(UpgradeRecord(codec.Append(nil, saved.transcode))))
	saved.format = savedStateFormat
	require.Equal(t, saved, parsed)

	saved.predecessors, parsed = []access.DeliverySecret{{1}, {2}}, savedState{}
	require.True(t, parsed.parse(codec.Append(nil, saved.transcode)))
	require.Equal(t, saved, parsed)
}
