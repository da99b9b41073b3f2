package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemberThatReturnsFromAnEarlierReleaseKeepsItsData(t *testing.T) {
	g, _ := startSecondHistory(t, false)
	m := g.members[0]
	m.wipe()
	m.start()
	g.verifyRecovery()

	m.restore(newMemoryStorage(convertToFormat3(listRecords(t, m.disk.Clone(0)))...))
	m.start()
	require.Zero(t, m.store.history)
	g.run(time.Second)
	require.NoError(t, m.advanceErr, "the member refuses its data")
	g.verifyRecovery()
}

func TestMemberThatReturnsFromAnEarlierReleaseWithAnOldBackupIsRefused(t *testing.T) {
	g, backups := startSecondHistory(t, false)
	m := g.members[0]
	m.wipe()
	m.start()
	g.verifyRecovery()

	m.restore(newMemoryStorage(convertToFormat3(listRecords(t, backups[0]))...))
	m.start()
	g.run(time.Second)
	require.ErrorIs(t, m.advanceErr, errOtherHistory)
}
