package registry

import (
	"runtime"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/revocation"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// expiryScan is a replica's search for expired code rows and revocation rows. Members need not agree on the result, because the code or
// the membership has expired too, and the next search erases a row that a snapshot has brought back.
type expiryScan struct {
	nextRow  int
	scanTime clock.Time
}

// hasExpired keeps a revocation that list still has, so that wrong clocks alone erase none.
func (r *row) hasExpired(wallTime time.Time, list revocation.List) bool {
	if r.isRevocationRow() {
		return getRevocationExpiry(r.getVersion()) < revocation.GetDay(wallTime) && !list.Contains(*r.getID())
	}
	return r.isCodeRow() && new(r.getCodeRow()).GetExpiry().Before(wallTime.Add(-timing.CodeRowMargin))
}

// advance returns when it must run again.
func (e *expiryScan) advance(now clock.Time, store *store, list revocation.List, readWallClock func() time.Time) clock.Time {
	t := store.table
	if t.codeRowCount+t.revocationRowCount == 0 {
		return clock.Never
	}
	if now < e.scanTime {
		return e.scanTime
	}
	defer runtime.KeepAlive(t)
	wallTime := readWallClock()
	for end := min(e.nextRow+scanRowCount, t.getRowCount()); e.nextRow < end; e.nextRow++ {
		if t.getRow(rowIndex(e.nextRow)).hasExpired(wallTime, list) {
			t.eraseRow(rowIndex(e.nextRow))
			store.hasChanged = true
		}
	}
	e.scanTime = now.Add(timing.MoveErasureInterval)
	if e.nextRow == t.getRowCount() {
		e.nextRow, e.scanTime = 0, now.Add(timing.RowExpiryScanInterval)
	}
	return e.scanTime
}
