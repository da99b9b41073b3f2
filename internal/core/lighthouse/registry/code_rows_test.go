package registry

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// listModelRowKeys returns keys whose slots inboxModel.publishMove moves.
func listModelRowKeys(count int) (keys []enrollment.RowKey) {
	for number := uint64(0); len(keys) < count; number++ {
		var key enrollment.RowKey
		binary.BigEndian.PutUint64(key[:], number)
		if key.GetSlot() < modelSlotCount {
			keys = append(keys, key)
		}
	}
	return keys
}

func (m *testMember) submitCodeRow(codeRow enrollment.CodeRow) {
	m.SubmitCodeRow(&codeRow)
	m.wakeTime = m.group.now
}

// commitCodeRow returns the row that the group holds after the proposal of codeRow.
func (g *testGroup) commitCodeRow(codeRow enrollment.CodeRow) enrollment.CodeRow {
	leader, _, _ := g.getRoles()
	leader.submitCodeRow(codeRow)
	var committed []enrollment.CodeRow
	g.waitUntil(func() bool {
		committed = append(committed, leader.TakeCommittedCodeRows()...)
		return len(committed) > 0
	})
	return committed[0]
}

func TestFirstReportedCodeRowIsFinalThroughMovesAndRandomFaults(t *testing.T) {
	keys := listModelRowKeys(400)
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			model, reported := startInboxModel(t, seed, 2), map[enrollment.RowKey]enrollment.CodeRow{}
			stepCount, reportCount := 0, 0
			// Every member of both groups gets its own proposal for a new key, and for a random earlier one.
			var proposeRows func()
			proposeRows = func() {
				stepCount++
				for _, g := range model.groups {
					for _, m := range g.members {
						if !m.isRunning() {
							continue
						}
						for _, committed := range m.TakeCommittedCodeRows() {
							if _, isKnown := reported[committed.Key]; !isKnown {
								reported[committed.Key] = committed
							}
							require.Equal(t, reported[committed.Key], committed)
							reportCount++
						}
						newest := min(stepCount/4, len(keys)-1)
						for _, index := range []int{newest, int(g.random.Uint64() % uint64(newest+1))} {
							codeRow := enrollment.CodeRow{Key: keys[index], ExpiryDay: 1 << 20}
							g.random.Fill(codeRow.Holder[:])
							m.submitCodeRow(codeRow)
						}
					}
				}
				model.groups[0].schedule(50*time.Millisecond, proposeRows)
			}
			proposeRows()
			moveCount := 1 + int(seed%3)
			for index := range moveCount {
				model.runWithFaults(20 * time.Second)
				model.publishMove((index + 1) % 2)
			}
			model.runWithFaults(20 * time.Second)
			model.verifyRecords()
			model.run(10 * time.Second)

			require.Greater(t, reportCount, 2*len(reported))
			require.NotEmpty(t, reported)
			for index := range memberCount {
				require.Zero(t, model.groups[(moveCount+1)%2].members[index].store.table.codeRowCount, "the source has kept a row")
				for key, expected := range reported {
					actual, _ := model.groups[moveCount%2].members[index].store.table.lookupCodeRow(new(key.GetRowID()))
					require.Equal(t, expected, actual)
				}
			}
		})
	}
}

func TestCodeRowSurvivesCheckpointsAndSnapshotsUntilItExpires(t *testing.T) {
	g := startTestGroup(t)
	today := uint32(g.members[0].losses.readWallClock().Unix() / (24 * 60 * 60))
	expiring, lasting := enrollment.CodeRow{Key: enrollment.RowKey{1}, ExpiryDay: today}, enrollment.CodeRow{Key: enrollment.RowKey{2}, ExpiryDay: today + 2}
	require.Equal(t, expiring, g.commitCodeRow(expiring))
	require.Equal(t, lasting, g.commitCodeRow(lasting))
	g.run(2 * timing.RowErasureDelay)
	for _, m := range g.members {
		m.wipe()
		m.start()
		g.waitUntil(g.isServing)
	}
	g.cutAllPower()
	require.Equal(t, expiring, g.commitCodeRow(enrollment.CodeRow{Key: expiring.Key, Holder: [16]byte{1}}))

	for _, m := range g.members {
		require.Zero(t, m.store.table.bindingCount)
		require.Equal(t, 2, m.store.table.codeRowCount)
		m.wallClockOffset = timing.CodeRowMargin + 24*time.Hour
	}
	g.cutAllPower()
	g.run(2 * timing.RowErasureDelay)
	for _, m := range g.members {
		require.Equal(t, 1, m.store.table.codeRowCount)
	}
	require.Equal(t, lasting, g.commitCodeRow(enrollment.CodeRow{Key: lasting.Key, Holder: [16]byte{1}}))
}
