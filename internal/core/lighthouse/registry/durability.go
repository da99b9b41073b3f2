package registry

import (
	"fmt"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// maxDeferredCount bounds the actions that wait for the disk.
const maxDeferredCount = 256

// deferredAction runs when the storage record at storageIndex is durable.
type deferredAction struct {
	storageIndex uint64
	queueTime    clock.Time
	run          func(now clock.Time)
}

// runWhenDurable calls run once every record that Raft depends on so far is durable.
func (s *store) runWhenDurable(now clock.Time, run func(now clock.Time)) {
	if len(s.deferredActions) == 0 && s.isSynced() {
		run(now)
		return
	}
	s.deferredActions = append(s.deferredActions, deferredAction{s.requiredIndex, now, run})
}

func (s *store) isSynced() bool { return s.durableIndex >= s.requiredIndex }

func (s *store) getUnsyncedCount() uint64 { return s.lastIndex - s.durableIndex }

// isDiskBehind reports whether so much waits for the disk that the replica takes no more entries.
func (s *store) isDiskBehind() bool { return len(s.deferredActions) >= maxDeferredCount }

// getOldestWaitTime returns when the oldest action began to wait for the disk.
func (s *store) getOldestWaitTime() (waitTime clock.Time, isWaiting bool) {
	if len(s.deferredActions) == 0 {
		return 0, false
	}
	return s.deferredActions[0].queueTime, true
}

// poll runs the actions whose records have become durable, and reports whether any record has.
func (s *store) poll(now clock.Time) (hasAdvanced bool, err error) {
	previous := s.durableIndex
	s.durableIndex, err = s.storage.Poll()
	if err != nil {
		return false, fmt.Errorf("write registry data: %w", err)
	}
	measuredIndex := previous
	for len(s.deferredActions) > 0 && s.deferredActions[0].storageIndex <= s.durableIndex {
		action := s.deferredActions[0]
		s.deferredActions[0], s.deferredActions = deferredAction{}, s.deferredActions[1:]
		// A further action for the same record, such as the response to a retransmission, has waited for only a part of its write.
		if action.storageIndex > measuredIndex {
			s.syncLatency, measuredIndex = now.Sub(action.queueTime), action.storageIndex
		}
		action.run(now)
	}
	return s.durableIndex != previous, nil
}
