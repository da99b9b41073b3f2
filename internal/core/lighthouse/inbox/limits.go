package inbox

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// Limits bounds the store of a group. The leader applies them, so all members should have the same.
type Limits struct {
	// Retention is the age at which a record expires.
	Retention time.Duration
	// MaxSize is the Totals.Size from which no inbox gains a record. From four fifths of it on, records of low priority are
	// evicted, and the limit of each inbox falls.
	MaxSize int
	// MaxRetainedCount is the Totals.RetainedCount from which the group accepts no new attempt.
	MaxRetainedCount int
}

// DefaultLimits has room for 32,000 full inboxes of the longest bodies, which is a fifth of the phones of a group of 160,000, and for
// the IDs of 10,000 attempts a second.
var DefaultLimits = Limits{Retention: timing.DefaultRecordRetention, MaxSize: 640 << 20, MaxRetainedCount: 2 << 20}

// GetRecordLimit returns the LoggedChange.RecordLimit of a store with totals.
func (l *Limits) GetRecordLimit(totals Totals) uint8 {
	reserve := max(l.MaxSize/5, 1)
	freeSize := min(max(l.MaxSize-totals.Size, 0), reserve)
	return uint8((MaxRecordCount*freeSize + reserve - 1) / reserve)
}

// BuildSweep returns the sweep of step for a store with totals.
func (l *Limits) BuildSweep(step uint8, totals Totals, wallTime time.Time) Sweep {
	return Sweep{Step: step, ExpiryMinute: GetUnixMinute(wallTime.Add(-l.Retention)), EvictsLowPriority: totals.Size > l.MaxSize-l.MaxSize/5}
}
