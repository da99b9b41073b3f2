package registry

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/router/storage"
	"github.com/vanterra/mist/internal/testutil/registrytest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// newCompactedStorage returns a storage whose records follow a discarded one.
func newCompactedStorage(records [][]byte) *registrytest.Storage {
	disk := newMemoryStorage(append([][]byte{nil}, records...)...)
	disk.Compact(2)
	return disk
}

// convertToFormat4 returns the records that storage format 4 has in place of records, which must have no inbox.
func convertToFormat4(records [][]byte) (converted [][]byte) {
	for _, record := range records {
		kind, format, body, _ := splitRecord(record)
		legacy := appendFixed([]byte{byte(kind) | routeFormatFlag}, &currentRouteFormat)
		switch {
		case kind == recordInboxes:
			continue
		case kind == recordLog || kind == recordSnapshot || kind.isCheckpoint():
			header, entries, _ := parseLogRecord(body, format)
			for _, entry := range entries {
				entry.Data = getEntryRows(entry)
			}
			body = slices.Delete(encodeLogRecord(kind, &header, entries)[len(legacy):], oldStateSize, binary.Size(durableState{}))
		}
		converted = append(converted, append(legacy, body...))
	}
	return converted
}

// convertToFormat3 is like convertToFormat4.
func convertToFormat3(records [][]byte) (converted [][]byte) {
	for _, record := range convertToFormat4(records) {
		switch kind, _, _, _ := splitRecord(record); kind {
		case recordCheckpointEnd, recordHistory:
			continue
		case recordCheckpointStart:
			record[0] = byte(recordCheckpoint) | routeFormatFlag
		default:
		}
		converted = append(converted, record)
	}
	return converted
}

// convertToUnnamedHistory is like convertToFormat3 or convertToFormat4, for a history that began in storage format 3. Its ID is zero, and its terms start at 1.
func convertToUnnamedHistory(records [][]byte, format int) (converted [][]byte) {
	for _, record := range records {
		switch kind, bodyFormat, body, _ := splitRecord(record); {
		case kind == recordHistory || kind == recordCheckpointEnd:
			record = appendFixed(startRecord(kind), historyID(0))
		case kind == recordLog || kind == recordSnapshot || kind.isCheckpoint():
			header, entries, _ := parseLogRecord(body, bodyFormat)
			header.State.Term %= 1 << termCountBitCount
			header.Base.Term %= 1 << termCountBitCount
			for _, entry := range entries {
				*entry.Term %= 1 << termCountBitCount
			}
			record = encodeLogRecord(kind, &header, entries)
		}
		converted = append(converted, record)
	}
	if format == 3 {
		return convertToFormat3(converted)
	}
	return convertToFormat4(converted)
}

// convertLogs rewrites logs in an earlier storage format, or leaves them in the current one.
func convertLogs(logs *[memberCount][][]byte, format int) {
	for index := range logs {
		switch format {
		case 3:
			logs[index] = convertToFormat3(logs[index])
		case 4:
			logs[index] = convertToFormat4(logs[index])
		}
	}
}

// buildCheckpointedLogs returns a stopped group and its members' records, which start with a checkpoint of rowCount
// rows. With hasSnapshot, member 0 has then received a snapshot that includes the slot row of a move.
func buildCheckpointedLogs(t *testing.T, rowCount int, hasSnapshot bool) (g *testGroup, logs [memberCount][][]byte) {
	g = startTestGroup(t)
	g.populate(0, rowCount)
	g.run(2 * timing.RowErasureDelay)
	if hasSnapshot {
		g.isolate(g.members[0])
		g.run(5 * time.Second)
		g.populate(rowCount, chunkRowCount/2)
		g.findLeader().leadership.mover.reserveRows(1).rows = appendSlotRow(nil, 0, slotRecord{version: getSlotVersion(1, slotSettled), owner: 1})
		g.run(time.Second)
		g.heal()
		g.verifyRecovery()
	} else {
		g.register(g.buildRequest(0, 1, 1))
	}
	for _, m := range g.members {
		m.crash()
		logs[m.index] = listRecords(t, m.disk)
	}
	require.Equal(t, hasSnapshot, slices.ContainsFunc(logs[0], func(record []byte) bool { return record[0] == startRecord(recordSnapshot)[0] }))
	return g, logs
}

func TestTruncatedLogIsRefusedOrCompleted(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	for _, rowCount := range []int{24, 2 * chunkRowCount, 2*chunkRowCount + 76} {
		for _, hasSnapshot := range []bool{false, true} {
			for _, format := range []int{3, 4, 5} {
				t.Run(fmt.Sprint(rowCount, " rows, snapshot ", hasSnapshot, ", format ", format), func(t *testing.T) {
					g, logs := buildCheckpointedLogs(t, rowCount, hasSnapshot)
					convertLogs(&logs, format)
					_, err := loadStore(newCompactedStorage(logs[0]))
					require.NoError(t, err, "the intact log is refused")
					for keptCount := 1; keptCount <= len(logs[0]); keptCount++ {
						truncated := logs
						truncated[0] = logs[0][:keptCount]
						verifyDamagedLog(g, truncated)
					}
				})
			}
		}
	}
}

// verifyDamagedLog starts g on logs, unless member 0 refuses its own.
func verifyDamagedLog(g *testGroup, logs [memberCount][][]byte) {
	if _, err := loadStore(newCompactedStorage(logs[0])); err != nil {
		require.ErrorIs(g.t, err, node.ErrCorruptData)
		return
	}
	for _, m := range g.members {
		m.restore(newCompactedStorage(logs[m.index]))
	}
	// The members are killed at each step of the conversion to the current format.
	for delay := range 40 {
		g.startAll()
		g.run(time.Duration(delay) * time.Millisecond)
		for _, m := range g.members {
			m.cutPower(delay % 2)
		}
	}
	g.startAll()
	g.verifyRecovery()
}

// A segment can start at any record, so missing first files remove any number of records. This log ends within a second
// checkpoint, whose start becomes the first record if the files before it are missing.
func TestLogWithMissingFilesIsRefusedOrCompleted(t *testing.T) {
	for _, format := range []int{3, 4, 5} {
		g, logs := buildCheckpointedLogs(t, 2*chunkRowCount+76, true)
		disk := newCompactedStorage(logs[0])
		s, err := loadStore(disk)
		require.NoError(t, err)
		s.startCheckpoint()
		s.extendCheckpoint(s.checkpoint)
		logs[0] = listRecords(t, disk)
		convertLogs(&logs, format)
		for removedCount := 1; removedCount < len(logs[0]); removedCount++ {
			damaged := logs
			damaged[0] = logs[0][removedCount:]
			verifyDamagedLog(g, damaged)
		}
	}
}

func TestDamagedFileIsRefusedOrHoldsItsCheckpoint(t *testing.T) {
	const rowCount = 2*chunkRowCount + 76
	_, logs := buildCheckpointedLogs(t, rowCount, true)
	directory := t.TempDir()
	disk, err := storage.Open(directory, func() {})
	require.NoError(t, err)
	for _, record := range logs[0] {
		disk.Append(record)
	}
	disk.Sync() // The records form one write, so any damage looks like a torn write.
	require.NoError(t, disk.Close())
	path := filepath.Join(directory, fmt.Sprintf("%020d", 1))
	data := readFiles(t, directory)
	for offset := 0; offset < len(data); {
		size, prefixSize := binary.Uvarint(data[offset:])
		offset += prefixSize + int(size)
		flipped := bytes.Clone(data)
		flipped[offset-1] ^= 1
		for _, damaged := range [][]byte{flipped, data[:offset-1], data[:offset]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			disk, err := storage.Open(directory, func() {})
			require.NoError(t, err)
			if s, err := loadStore(disk); err != nil {
				require.ErrorIs(t, err, node.ErrCorruptData)
			} else if !s.isEmpty() {
				require.GreaterOrEqual(t, s.table.bindingCount, rowCount, "damage at byte %d", offset)
			}
			require.NoError(t, disk.Close())
		}
	}
}

// Member 0 has an intact log that it cannot verify, member 1 has verified its own, and member 2 has lost its disk.
func TestUnverifiedMemberDoesNotStopAGroupWithAnEmptyDisk(t *testing.T) {
	for _, hasLongerLog := range []bool{false, true} {
		t.Run(fmt.Sprint("longer log ", hasLongerLog), func(t *testing.T) {
			g, logs := buildCheckpointedLogs(t, 2*chunkRowCount, false)
			if hasLongerLog {
				g.startAll()
				g.verifyRecovery()
				g.isolate(g.members[1])
				g.register(g.buildRequest(1, 1, 1))
				g.run(2 * timing.RowErasureDelay)
				for _, m := range g.members {
					m.crash()
					logs[m.index] = listRecords(t, m.disk)
				}
				g.heal()
			}
			startWithVerifiedMemberAndEmptyDisk(g, logs[0], logs[1])
			g.verifyRecovery()
		})
	}
}

func TestTruncatedLogIsCompletedBesideAnEmptyDisk(t *testing.T) {
	g, logs := buildCheckpointedLogs(t, 2*chunkRowCount+76, false)
	startWithVerifiedMemberAndEmptyDisk(g, convertToFormat3(logs[0])[:2], logs[1])
	g.verifyRecovery()
}

func startWithVerifiedMemberAndEmptyDisk(g *testGroup, unverifiedLog, verifiedLog [][]byte) {
	g.members[0].restore(newCompactedStorage(convertToFormat3(unverifiedLog)))
	g.members[1].restore(newCompactedStorage(convertToFormat3(verifiedLog)))
	g.members[2].wipe()
	g.isBlocked[1][2], g.isBlocked[2][1] = true, true // Member 0 is the first to have both reports.
	g.startAll()
	g.members[1].store.mayLackRows = false
	require.True(g.t, g.members[0].store.mayLackRows)
	g.run(time.Second)
	g.heal()
}

// An earlier release has loaded each member's truncated log, and has then written a checkpoint that ends with a partial chunk.
func TestIncompleteTableThatAnEarlierReleaseHasCheckpointedIsCompleted(t *testing.T) {
	for _, format := range []int{3, 4} {
		g, logs := buildCheckpointedLogs(t, 3*chunkRowCount+76, false)
		for _, m := range g.members {
			log := slices.Delete(convertToUnnamedHistory(logs[m.index], format), 1+m.index, 2+m.index)
			s, err := loadStore(newCompactedStorage(log))
			require.NoError(t, err)
			require.Equal(t, 2*chunkRowCount+76, s.table.bindingCount)
			m.restore(newCompactedStorage(log))
		}
		g.startAll()
		g.verifyRecovery()
	}
}

// The last row is only in the logs of members 1 and 2, which have not stored that they applied it.
func TestIncompleteTableGetsARowThatItsPeersHaveNotApplied(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.run(time.Second)
	for _, m := range g.members {
		m.crash()
	}
	disk := newMemoryStorage(listRecords(t, g.members[0].disk)...)
	s, err := loadStore(disk)
	require.NoError(t, err)
	require.Zero(t, s.table.bindingCount, "the member has applied the row")
	s.state.AppliedIndex = s.getLastPosition().Index
	damaged := [][]byte{encodeLogRecord(recordCheckpoint, &logHeader{s.state, s.getLastPosition()}, nil)}
	g.members[0].restore(newCompactedStorage(convertToUnnamedHistory(damaged, 3)))
	for _, m := range g.members[1:] {
		m.restore(newMemoryStorage(convertToUnnamedHistory(listRecords(t, m.disk), 3)...))
	}
	g.startAll()
	g.verifyRecovery()
}

// Member 0 starts with an intact log of storage format 3. Its disk must still count as a current one.
func TestGroupSurvivesTheLossOfADiskJustAfterAnUpgrade(t *testing.T) {
	for delay := range 20 {
		g, logs := buildCheckpointedLogs(t, 24, false)
		for _, m := range g.members {
			m.restore(newCompactedStorage(convertToFormat3(logs[m.index])))
		}
		g.startAll()
		g.run(time.Duration(delay) * time.Millisecond)
		g.members[0].crash()
		g.members[1].wipe()
		g.startAll()
		g.verifyRecovery()
	}
}
