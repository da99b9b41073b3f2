package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
)

func TestMembersKnowTheReleaseOfALostMemberAfterAForcedRecovery(t *testing.T) {
	g, lost, first, second := startRegisteredGroup(t)
	g.run(2 * timing.RowErasureDelay) // Each member writes a checkpoint.
	lost.crash()
	second.wipe()
	first.restartByForce()
	second.start()
	g.waitUntil(func() bool { return first.hasLease() && second.hasLease() })
	require.False(t, first.MayHaveLegacyMember())
	require.False(t, second.MayHaveLegacyMember())
}
