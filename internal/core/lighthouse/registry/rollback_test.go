package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestMemberThatReturnsFromAnEarlierReleaseKeepsItsData(t *testing.T) {
	knownissue.ExpectFailure(t, "the member refuses its data", func(t *testing.T) {
		g, _ := startSecondHistory(t, false)
		m := g.members[0]
		m.wipe()
		m.omitsStatus = true
		m.start()
		g.verifyRecovery()

		m.restore(newMemoryStorage(convertToFormat3(listRecords(t, m.disk.Clone(0)))...))
		m.omitsStatus = false
		m.start()
		require.Zero(t, m.store.history)
		g.run(time.Second)
		require.NoError(t, m.advanceErr, "the member refuses its data")
		g.verifyRecovery()
	})
}
