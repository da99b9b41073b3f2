package registry

import (
	"runtime"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/codec"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// A group can lose committed entries only by a forced recovery, or if two members restart. A member that joins a running group therefore
// adopts its peers' lossHorizon.continuityStart, and a move passes on that of the source.

// optionContinuity precedes a frame between members, or the last chunk of a move. It holds a continuityReport.
const optionContinuity = codec.OptionBit | 0x01

type continuityReport struct {
	// Age is the time since the sender's continuityStart.
	Age time.Duration
	// IsSettled is durableState.IsSettled.
	IsSettled bool
}

func appendContinuityReport(buffer []byte, report continuityReport) []byte {
	return codec.AppendOption(buffer, optionContinuity, appendFixed(nil, &report))
}

// findContinuityReport returns the zero report, which says nothing, unless payload has a valid one.
func findContinuityReport(payload []byte) continuityReport {
	value, _ := codec.FindOption(payload, optionContinuity)
	report, err := parseExact[continuityReport](value)
	if err != nil || report.Age < 0 {
		return continuityReport{}
	}
	report.Age = clock.Shrink(min(report.Age, maxContinuityAge))
	return report
}

// maxContinuityAge exceeds the retention of every record, and keeps a false report from overflowing a clock.Time.
const maxContinuityAge = 10 * 365 * 24 * time.Hour

// appendContinuity reports this member's continuity once a quorum has confirmed its log after the start of peer.
func (r *Replica) appendContinuity(buffer []byte, now clock.Time, peer *peer) []byte {
	if r.lease.getStart() < peer.bootTime || !r.rejoin.isComplete {
		return buffer
	}
	return appendContinuityReport(buffer, continuityReport{now.Sub(r.losses.continuityStart), r.store.state.IsSettled})
}

// adoptContinuity processes the report of a peer that has the same history and the same forced recoveries. The member must have joined.
func (h *lossHorizon) adoptContinuity(now clock.Time, report continuityReport) {
	h.continuityStart = min(h.continuityStart, now.Add(-report.Age))
	if report.IsSettled {
		h.markSettled()
	}
}

// recordPeerRestart ends the continuity if both peers have restarted since leaseStart. Only they may have had the later entries.
func (h *lossHorizon) recordPeerRestart(now clock.Time, restarted *peer, leaseStart clock.Time) {
	if other := h.group.getOtherPeer(restarted); other.boot != 0 && other.bootTime > leaseStart {
		h.continuityStart = max(h.continuityStart, now)
	}
}

// getSlotContinuityStart returns a time after which neither this group nor an earlier owner has lost a claim of slot.
func (h *lossHorizon) getSlotContinuityStart(now clock.Time, slot int) clock.Time {
	record := h.store.table.getSlotRecord(slot)
	unixTime := record.continuityTime
	if unixTime == 0 && record.lossTime != 0 {
		// The records of storage format 5 lack the field. This time follows their acquisition.
		unixTime = record.lossTime + uint32(timing.InboxIDRetention/time.Second)
	}
	return max(h.continuityStart, h.convertUnixTime(now, unixTime, h.getAcquisitionTime(slot)))
}

// restorationScanInterval separates two passes of a restorationScan.
const restorationScanInterval = 2 * time.Second

// restorationScan clears Binding.isRestored in a replica's table once it has no more effect, because a restart of the whole group would date the
// loss anew. Members need not agree on the result.
type restorationScan struct {
	nextRow  int
	scanTime clock.Time
}

// advance needs a lease, so that the inboxes are current. It returns when it must run again.
func (s *restorationScan) advance(now clock.Time, store *store, losses *lossHorizon) clock.Time {
	t := store.table
	if s.nextRow == 0 && !t.mayHaveRestoredRows {
		return clock.Never
	}
	if now < s.scanTime {
		return s.scanTime
	}
	defer runtime.KeepAlive(t)
	t.mayHaveRestoredRows = t.mayHaveRestoredRows && s.nextRow > 0
	for end := min(s.nextRow+scanRowCount, t.getRowCount()); s.nextRow < end; s.nextRow++ {
		switch stored := t.getRow(rowIndex(s.nextRow)); {
		case !stored.hasFlag(flagRestored):
		case losses.isRestorationRelevant(now, stored.getID()):
			t.mayHaveRestoredRows = true
		default:
			stored[flagsOffset] &^= byte(flagRestored)
			store.hasChanged = true
		}
	}
	s.scanTime = now.Add(scanInterval)
	if s.nextRow == t.getRowCount() {
		s.nextRow, s.scanTime = 0, now.Add(restorationScanInterval)
	}
	return s.scanTime
}
