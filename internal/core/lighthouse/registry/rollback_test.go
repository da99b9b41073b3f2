package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemberThatReturnsFromAnEarlierReleaseKeepsItsData(t *testing.T) {
	for count := 1; count < memberCount; count++ {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			g, backups := startSecondHistory(t, false)
			for _, m := range g.members[:count] {
				m.wipe()
				m.omitsStatus = true
				m.start()
				g.verifyRecovery()
			}
			for _, m := range g.members[:count] {
				m.restore(newMemoryStorage(convertToFormat3(listRecords(t, m.disk.Clone(0)))...))
				m.omitsStatus = false
				m.start()
				require.Zero(t, m.store.history)
				g.run(time.Second)
				require.NoError(t, m.advanceErr)
				g.verifyRecovery()
			}
			g.members[0].restore(newMemoryStorage(convertToFormat3(listRecords(t, backups[0]))...))
			g.startAll()
			g.run(time.Second)
			require.ErrorIs(t, g.members[0].advanceErr, errOtherHistory, "the exception must end with the upgrade")
		})
	}
}
