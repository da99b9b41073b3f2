package phone

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/identity/signaling"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxRememberedCalls bounds a saved callMemory, and one without restored entries.
const maxRememberedCalls = 512

// The verdicts on an invite that gets no response.
const (
	// verdictSilent: the caller is ignored.
	verdictSilent recordKind = 0
	// verdictDiscarded: the invite must not ring, but has yet to be shown as missed.
	verdictDiscarded = recordCancel
	// verdictMissed: the invite has been shown as missed.
	verdictMissed = recordTimeout
)

// callMemory holds the IDs of recent invites, so that no retransmission rings again.
type callMemory struct {
	// entries is in order of arrival.
	entries []rememberedCall
	// horizon is later than the start of every attempt that rang and was evicted early, even as
	// estimated from an invite that was in flight for timing.FrameLifetime. Zero means none.
	horizon clock.Time
	// takeoverHorizon is such a bound for the attempts that rang at another device, before this one replaced it.
	takeoverHorizon clock.Time
}

type rememberedCall struct {
	id          CallID
	arrivalTime clock.Time
	// savedTime is the rounded arrivalTime in the record from which the entry was restored, or zero.
	savedTime clock.Time
	// horizonLimit bounds the horizon after this entry's eviction, unless it is zero. A restored arrivalTime, which is
	// rounded, would put that horizon after attempts that began since the restart.
	horizonLimit clock.Time
	// verdict is the first response (recordRinging, recordBusy, recordCrossed or recordRefuse), or why there was none.
	verdict recordKind
}

// getHorizon returns the callMemory.horizon of an attempt that arrived no later than arrivalTime.
func getHorizon(arrivalTime clock.Time) clock.Time {
	return arrivalTime.Add(timing.FrameLifetime + timing.FenceMargin)
}

// limitHorizons records that limit is a valid horizon for every attempt that has rung or been shown as missed so far.
func (m *callMemory) limitHorizons(limit clock.Time) {
	for index := range m.entries {
		if entry := &m.entries[index]; entry.verdict == recordRinging || entry.verdict == verdictMissed {
			entry.horizonLimit = min(limit, cmp.Or(entry.horizonLimit, limit))
		}
	}
}

func (m *callMemory) findVerdict(id CallID) (verdict recordKind, isKnown bool) {
	for index := range m.entries {
		if m.entries[index].id == id {
			return m.entries[index].verdict, true
		}
	}
	return verdictSilent, false
}

// mayBeEvicted reports whether an attempt of this age may be one that rang and was evicted. A full
// memory therefore misses old attempts, and never rings twice.
func (m *callMemory) mayBeEvicted(now clock.Time, age time.Duration) bool {
	return m.horizon != 0 && now.Sub(m.horizon) <= age
}

// mayPrecedeTakeover reports whether an attempt of this age may have rung at a device which this one has displaced.
func (m *callMemory) mayPrecedeTakeover(now clock.Time, age time.Duration) bool {
	return m.takeoverHorizon != 0 && now.Sub(m.takeoverHorizon) <= age
}

// mergeHorizons returns the later one. A horizon from before a reboot is negative.
func mergeHorizons(first, second clock.Time) clock.Time {
	if first == 0 || second == 0 {
		return first + second
	}
	return max(first, second)
}

// isUnreported reports whether neither the user nor the caller has been told of the invite, and it is not ignored.
func (m *callMemory) isUnreported(id CallID) bool {
	verdict, isKnown := m.findVerdict(id)
	_, hasRungElsewhere := m.findVerdict(padCallPrefix(signaling.CallPrefix(id[:])))
	return (!isKnown || verdict == verdictDiscarded) && !hasRungElsewhere
}

// remember keeps the first verdict on id, unless that is verdictDiscarded.
func (m *callMemory) remember(now clock.Time, id CallID, verdict recordKind) {
	m.removeExpired(now)
	m.insertEntry(rememberedCall{id: id, arrivalTime: now, verdict: verdict})
}

func (m *callMemory) insertEntry(added rememberedCall) {
	if index := slices.IndexFunc(m.entries, func(entry rememberedCall) bool { return entry.id == added.id }); index >= 0 {
		if m.entries[index].verdict == verdictDiscarded {
			m.entries[index].verdict = added.verdict
		}
		return
	}
	capacity := maxRememberedCalls
	if len(m.entries) > 0 && m.entries[0].savedTime != 0 {
		// The eviction of a restored entry, whose time is rounded, would hide attempts that began after the record was saved.
		capacity *= 2
	}
	m.evictEntries(capacity-1, false)
	m.entries = append(m.entries, added)
}

// evictEntries leaves at most maxCount entries. If coversMissedCalls is set, it treats a missed call like one that rang.
func (m *callMemory) evictEntries(maxCount int, coversMissedCalls bool) {
	for len(m.entries) > maxCount {
		// Only an entry that rang is needed for safety, so a flood of others cannot move the horizon.
		index := slices.IndexFunc(m.entries, func(entry rememberedCall) bool {
			return entry.verdict != recordRinging && entry.verdict != verdictMissed
		})
		if index < 0 && !coversMissedCalls {
			index = slices.IndexFunc(m.entries, func(entry rememberedCall) bool { return entry.verdict == verdictMissed })
		}
		if index < 0 {
			horizon := getHorizon(m.entries[0].arrivalTime)
			index, m.horizon = 0, mergeHorizons(m.horizon, min(horizon, cmp.Or(m.entries[0].horizonLimit, horizon)))
		}
		m.entries = slices.Delete(m.entries, index, index+1)
	}
}

func (m *callMemory) removeExpired(now clock.Time) {
	for len(m.entries) > 0 && now.Sub(m.entries[0].arrivalTime) > timing.CallMemoryRetention {
		m.entries[0] = rememberedCall{}
		m.entries = m.entries[1:]
	}
	if len(m.entries) == 0 {
		m.entries = nil
	}
}
