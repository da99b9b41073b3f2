package registry

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/shorttest"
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

// codeRowProposer gives every member of both groups its own proposals, for a new key and for a random earlier one.
type codeRowProposer struct {
	model                  *inboxModel
	keys                   []enrollment.RowKey
	reported               map[enrollment.RowKey]enrollment.CodeRow
	stepCount, reportCount int
}

func (p *codeRowProposer) proposeRows() {
	p.stepCount++
	for _, m := range slices.Concat(p.model.groups[0].members, p.model.groups[1].members) {
		if !m.isRunning() {
			continue
		}
		for _, committed := range m.TakeCommittedCodeRows() {
			if _, isKnown := p.reported[committed.Key]; !isKnown {
				p.reported[committed.Key] = committed
			}
			require.Equal(p.model.t, p.reported[committed.Key], committed)
			p.reportCount++
		}
		newest := min(p.stepCount/4, len(p.keys)-1)
		for _, index := range []int{newest, m.group.random.IntN(newest + 1)} {
			codeRow := enrollment.CodeRow{Key: p.keys[index], ExpiryDay: 1 << 20}
			m.group.random.Fill(codeRow.Holder[:])
			m.submitCodeRow(codeRow)
		}
	}
	p.model.groups[0].schedule(50*time.Millisecond, p.proposeRows)
}

func TestFirstReportedCodeRowIsFinalThroughMovesAndRandomFaults(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	keys := listModelRowKeys(400)
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			model := startInboxModel(t, seed, 2)
			proposer := &codeRowProposer{model: model, keys: keys, reported: map[enrollment.RowKey]enrollment.CodeRow{}}
			proposer.proposeRows()
			reported := proposer.reported
			moveCount := 1 + int(seed%3)
			for index := range moveCount {
				model.runWithFaults(20 * time.Second)
				model.publishMove((index + 1) % 2)
			}
			model.runWithFaults(20 * time.Second)
			model.verifyRecords()
			model.run(10 * time.Second)

			require.Greater(t, proposer.reportCount, 2*len(reported))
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
