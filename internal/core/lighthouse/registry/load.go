package registry

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// loadStore replays storage.
func loadStore(storage Storage) (*store, error) {
	s := &store{storage: storage, state: durableState{IsRebuilding: true}, table: newTable(), log: raft.NewMemoryStorage()}
	var checkpoint firstCheckpoint
	lastIndex, err := storage.Load(func(record []byte) error {
		if err := s.replayRecord(record, &checkpoint); err != nil {
			return fmt.Errorf("%w: %w", err, node.ErrCorruptData)
		}
		s.storedSize += len(record)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("load registry data: %w", err)
	}
	s.lastIndex, s.durableIndex = lastIndex, lastIndex
	s.hasChanged, s.erasureTime = lastIndex > 0, clock.Never
	if err := s.checkCompleteness(&checkpoint); err != nil {
		return nil, fmt.Errorf("load registry data: %w", err)
	}
	return s, nil
}

func (s *store) replayRecord(record []byte, checkpoint *firstCheckpoint) error {
	kind, format, body, err := splitRecord(record)
	isFirst := s.storedSize == 0
	checkpoint.countRecord(kind)
	switch {
	case err != nil:
		return err
	case isFirst && !kind.isCheckpoint():
		return errors.New("the first record is not a checkpoint")
	case kind == recordRows:
		rows, err := format.convertRows(body)
		s.replayRows(rows)
		return err
	case kind == recordInboxes:
		stored, isValid := inbox.ParseCopy(body)
		if !isValid {
			return errMalformed
		}
		s.inboxes.MergeCopy(s.getAppliedPosition(), &stored)
		return nil
	case kind == recordHistory || kind == recordCheckpointEnd:
		s.history, err = parseExact[historyID](body)
		return err
	case kind != recordLog && kind != recordSnapshot && !kind.isCheckpoint():
		return errMalformed
	}
	return s.replayLogRecord(kind, format, body, isFirst)
}

func (s *store) replayLogRecord(kind recordKind, format recordFormat, body []byte, isFirst bool) error {
	header, entries, err := parseLogRecord(body, format)
	if kind == recordCheckpointStart && header.Base.Index == 0 {
		s.log, s.state.AppliedIndex, s.appliedSize = raft.NewMemoryStorage(), 0, 0 // Storage format 4 could discard a log in this way.
	}
	if err != nil || header.Base.Index < s.state.AppliedIndex || header.Base.Index > math.MaxInt64 {
		return errMalformed
	}
	if header.Base.Index > s.state.AppliedIndex && (isFirst || kind == recordSnapshot) {
		s.resetLog(header.Base)
	}
	if lastIndex := s.getLastPosition().Index; header.Base.Index > lastIndex {
		return fmt.Errorf("entries %d to %d are missing", lastIndex+1, header.Base.Index)
	}
	_ = s.log.Append(entries) // MemoryStorage never returns an error here.

	if applied := header.State.AppliedIndex; applied < s.state.AppliedIndex || applied > s.getLastPosition().Index {
		return fmt.Errorf("applied index %d is outside the log", applied)
	}
	for _, entry := range s.getEntries(s.state.AppliedIndex, header.State.AppliedIndex) {
		s.replayEntryRows(getEntryRows(entry))
		s.markApplied(entry)
	}
	s.state = header.State
	s.compactLog(s.state.AppliedIndex)
	return nil
}

// replayedChange is a change of device, a logout or the login after one. Its row has no route.
type replayedChange struct {
	row    row
	change change
}

// replayEntryRows also lists the changes that may need a tombstone, which an earlier boot may not have sent.
func (s *store) replayEntryRows(rows []byte) {
	for incoming, token := range iterateRows(rows) {
		if _, effect := s.table.merge(incoming, token); effect.versionGap != 0 && (effect.displacedDevice != 0 || effect.isLogin || effect.isLogout) {
			replayed := replayedChange{change: change{displacedDevice: effect.displacedDevice, isLogin: effect.isLogin, isLogout: effect.isLogout}}
			copy(replayed.row[:spineGroupOffset], incoming[:])
			s.replayedChanges = append(s.replayedChanges, replayed)
		}
	}
}

func (s *store) replayRows(rows []byte) (hasNewVersion bool) {
	for row, token := range iterateRows(rows) {
		_, change := s.table.merge(row, token)
		hasNewVersion = hasNewVersion || change.isNewVersion
	}
	return hasNewVersion
}
