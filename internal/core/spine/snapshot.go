package spine

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/vanterra/mist/internal/core/epoch"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// maxSnapshotRate is the most bytes a second that a spine writes on average.
const maxSnapshotRate = 256 << 10

// snapshot is what a spine stores. Like its memory, it has no order of arrival, and no time of a frame.
type snapshot struct {
	Tombstones map[topology.GroupID][]byte         `cbor:"1,keyasint,omitempty"`
	Epochs     map[topology.GroupID]epoch.Snapshot `cbor:"2,keyasint,omitempty"`
	// RecoverySeconds is how long the spine must still tell phones of a group's loss of data.
	RecoverySeconds uint32 `cbor:"3,keyasint,omitempty"`
}

// snapshotWriter schedules the snapshots. All times are multiples of an interval, so that neither they nor the file's
// modification time date a change.
type snapshotWriter struct {
	store node.SnapshotStore
	// hasChanged is set if a lighthouse has sent anything since the latest snapshot.
	hasChanged bool
	// changeTime is the earliest time of the next snapshot, and refreshTime the latest.
	changeTime, refreshTime clock.Time
}

// LoadSnapshot restores what an earlier process has saved in store, and saves there from then on. It must precede the first Advance.
func (s *Spine) LoadSnapshot(now clock.Time, store node.SnapshotStore) {
	s.snapshots.store = store
	var saved snapshot
	if encoded := store.Load(); encoded != nil && cbor.Unmarshal(encoded, &saved) != nil {
		s.Logger.Error("ignoring a malformed snapshot")
		return
	}
	s.tombstones.Import(saved.Tombstones)
	s.epochs.Import(now, saved.Epochs)
	s.epochs.ExtendRecovery(now, saved.RecoverySeconds)
}

// saveSnapshot returns when it must run again.
func (s *Spine) saveSnapshot(now clock.Time) clock.Time {
	w := &s.snapshots
	if w.store == nil {
		return clock.Never
	}
	if now >= w.refreshTime || w.hasChanged && now >= w.changeTime {
		tombstones, size := s.tombstones.Export()
		interval := timing.SpineSnapshotInterval
		for size > maxSnapshotRate*int(interval/time.Second) {
			interval *= 2
		}
		refreshInterval := max(interval, timing.SpineSnapshotRefreshInterval)
		// The epochs are saved ahead of use, so that they also bound the clocks at a crash before the next snapshot.
		encoded, _ := cbor.Marshal(&snapshot{tombstones, s.epochs.Export(now.Add(2 * refreshInterval)), s.epochs.GetRecoverySeconds(now)}) // These types always encode.
		w.store.Save(encoded)
		w.hasChanged, w.changeTime, w.refreshTime = false, now.GetNextMultiple(interval), now.GetNextMultiple(refreshInterval)
	}
	if w.hasChanged {
		return w.changeTime
	}
	return w.refreshTime
}
