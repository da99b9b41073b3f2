package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/revocation"
)

func TestRevocationRowsDoNotDelayTheNoticeOfARevokedPhone(t *testing.T) {
	const listLength = 16 * chunkRowCount
	g := startTestGroup(t)
	g.populate(0, 1)
	g.commitList(buildList(1, 1+listLength, revocation.Never), 1)
	leader, _, _ := g.getRoles()
	g.waitUntil(func() bool { return leader.revocationScan.unreadCount == 0 && leader.revocationScan.added == nil })
	leader.TakeDisplacements()
	hash := new(makeID(0)).Hash()
	leader.NotifyRevoked(hash[:])
	leader.scanForRevokedPhones(0)
	displacements := leader.TakeDisplacements()
	require.Len(t, displacements, 1, "the first step of the scan has not reached the only binding")
	require.True(t, displacements[0].IsRevocation)
}
