package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/push"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// buildLargeCheckpoint returns the records of a checkpoint with bindingCount bindings.
func buildLargeCheckpoint(bindingCount int, token *push.SealedToken) [][]byte {
	const term = 1<<termCountBitCount + 1
	header := logHeader{durableState{Group: 1, Term: term, AppliedIndex: 100}, logPosition{term, 100}}
	records := [][]byte{encodeLogRecord(recordCheckpointStart, &header, nil)}
	for number := range bindingCount {
		if number%chunkRowCount == 0 {
			records = append(records, startRecord(recordRows))
		}
		last := &records[len(records)-1]
		*last = appendRow(*last, new(makeID(number)), &Binding{Version: 1, Tenure: 1, Device: 1, Incarnation: 1, PushToken: token})
	}
	return append(records, appendFixed(startRecord(recordCheckpointEnd), deriveHistoryID(term)))
}

func TestSnapshotToTheOnlyFollowerEndsOnASlowLink(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	const bindingCount, bitRate = 120_000, 5_000_000
	for _, token := range []*push.SealedToken{nil, {1}} {
		records := buildLargeCheckpoint(bindingCount, token)
		for _, recovery := range []string{"empty disk", "old disk", "forced"} {
			t.Run(fmt.Sprint(recovery, ", push tokens ", token != nil), func(t *testing.T) {
				g := newTestGroup(t, 1)
				for _, m := range g.members {
					m.disk = newMemoryStorage(records...)
				}
				g.startAll()
				g.waitUntil(g.isServing)
				leader, follower, lost := g.getRoles()
				lost.crash()
				g.run(2 * timing.DemotionDelay)
				g.bitRate, g.delay = bitRate, 20*time.Millisecond
				follower.wipe()
				switch recovery {
				case "old disk":
					follower.disk = newMemoryStorage(records...)
				case "forced":
					leader.restartByForce()
				}
				follower.start()
				start, transmissionTime := g.now, time.Duration(8*leader.store.table.getSize()/bitRate)*time.Second
				for !follower.hasLease() {
					require.Less(t, g.now-start, 2*transmissionTime, "the snapshot has not ended")
					g.run(time.Second)
				}
				require.Equal(t, bindingCount, follower.store.table.bindingCount)
				t.Logf("the recovery took %s of virtual time, and the table alone takes %s", g.now-start, transmissionTime)
			})
		}
	}
}

// The leader's two transfers share its one uplink.
func TestForcedRecoveryOfTwoEmptyDisksEndsOnASlowLink(t *testing.T) {
	const bindingCount, bitRate = 120_000, 5_000_000
	for _, token := range []*push.SealedToken{nil, {1}} {
		g := newTestGroup(t, 1)
		g.bitRate, g.delay = bitRate, 20*time.Millisecond
		forced := g.members[0]
		forced.disk = newMemoryStorage(buildLargeCheckpoint(bindingCount, token)...)
		forced.restartByForce()
		g.startAll()
		transmissionTime := time.Duration(2*8*forced.store.table.getSize()/bitRate) * time.Second
		for !g.isServing() {
			require.Less(t, g.now, 2*transmissionTime, "the snapshots have not ended")
			g.run(time.Second)
		}
		for _, m := range g.members {
			require.Equal(t, bindingCount, m.store.table.bindingCount)
		}
		t.Logf("the recovery took %s of virtual time, and two tables alone take %s", g.now, transmissionTime)
	}
}
