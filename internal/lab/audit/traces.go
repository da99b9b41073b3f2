package audit

import (
	"encoding/binary"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	// maxRehashCopies new copies of an attachment ID can come from the growth of a hash table.
	maxRehashCopies = 2
	// minMatchingPhones must match where one could by chance: another phone may have drawn the same
	// address, and two unrelated times may differ by a round trip.
	minMatchingPhones = 2
	// maxPairDistance bounds the distance between a frame's deadline and its arrival time.
	maxPairDistance = 32
	// A measured round trip may be below a caller's delay by clock errors, and above it by queueing.
	maxRoundTripDeficit, maxRoundTripExcess = 5 * time.Millisecond, 60 * time.Millisecond
	// maxQueuedRoundTrip excludes the deadlines that a spine has replaced, which are timing.CoreLifetime after their arrival.
	maxQueuedRoundTrip = (timing.FrameLifetime - timing.CoreLifetime) / 2
)

// callWindow is the span from the first packet of the audit's calls to the last.
type callWindow struct {
	start    clock.Time
	wallTime time.Time
	duration time.Duration
}

// findTimes yields the offset of each 64-bit time in context, in nanoseconds of the protocol's clock or of
// Unix time, that lies between the window's start and horizon after its end. It yields the time since the start.
func (w callWindow) findTimes(context *stateContext, horizon time.Duration) iter.Seq2[int, time.Duration] {
	return func(yield func(int, time.Duration) bool) {
		for offset := range len(context) - 7 {
			for _, word := range [...]uint64{binary.LittleEndian.Uint64(context[offset:]), binary.BigEndian.Uint64(context[offset:])} {
				for _, start := range [...]int64{int64(w.start), w.wallTime.UnixNano()} {
					if elapsed := word - uint64(start); elapsed <= uint64(w.duration+horizon) && !yield(offset, time.Duration(elapsed)) {
						return
					}
				}
			}
		}
	}
}

func (d *dump) newFinding(category Category, count int, example string) Finding {
	return Finding{d.Level, d.Name, Memory, category, count, example}
}

// listStaleCopies returns the copies of the callers' and callees' state that have appeared since the
// previous dump.
func (d *dump) listStaleCopies() (stale []*stateCopy) {
	byOwner := make(map[stateOwner][]*stateCopy)
	addressOwners := make(map[*testPhone]bool)
	for _, found := range d.copies {
		if found.previous == nil && found.phone.role != roleControl {
			byOwner[found.stateOwner] = append(byOwner[found.stateOwner], found)
			if found.kind == stateAddress {
				addressOwners[found.phone] = true
			}
		}
	}
	for owner, copies := range byOwner {
		if (owner.kind != stateAttachmentID || len(copies) > maxRehashCopies) && (owner.kind != stateAddress || len(addressOwners) >= minMatchingPhones) {
			stale = append(stale, copies...)
		}
	}
	return stale
}

// findResidue reports the frames, stale copies and times that the calls have left in a router.
func (d *dump) findResidue(window callWindow) (findings []Finding) {
	if count := len(d.frames.values); count > 0 {
		findings = append(findings, d.newFinding(CallFrames, count, d.frames.example))
	}
	stale := d.listStaleCopies()
	if len(stale) == 0 {
		return findings
	}
	var kindCounts [stateKindCount]int
	timeCount, timeExample := 0, ""
	for _, found := range stale {
		kindCounts[found.kind]++
		for offset, elapsed := range window.findTimes(found.context, FrameRetention) {
			timeCount++
			timeExample = fmt.Sprintf("the calls' start + %v, at offset %+d from %s", elapsed.Round(time.Millisecond), offset-contextRadius, found)
		}
	}
	var counts []string
	for kind, count := range kindCounts {
		if count > 0 {
			counts = append(counts, fmt.Sprintf("%s %d", stateKind(kind), count))
		}
	}
	findings = append(findings, d.newFinding(StaleCopies, len(stale), fmt.Sprintf("%s (%s)", stale[0], strings.Join(counts, ", "))))
	if timeCount > 0 {
		findings = append(findings, d.newFinding(CallTimes, timeCount, timeExample))
	}
	return findings
}

// findRoundTrips reports the lighthouses in which two times beside a caller's state differ by what its
// delay leaves of a frame's lifetime.
func findRoundTrips(lighthouses []*dump, window callWindow) (findings []Finding) {
	allCallers := make(map[*testPhone]bool)
	for _, d := range lighthouses {
		callers, example := make(map[*testPhone]bool), ""
		for _, found := range d.copies {
			if roundTrip, isFound := found.readRoundTrip(window); isFound {
				callers[found.phone], allCallers[found.phone] = true, true
				example = fmt.Sprintf("%v beside %s, whose round trip is %v", roundTrip.Round(time.Millisecond), found, found.phone.delay)
			}
		}
		if len(callers) > 0 {
			findings = append(findings, d.newFinding(RoundTrips, len(callers), example))
		}
	}
	if len(allCallers) < minMatchingPhones {
		return nil
	}
	return findings
}

func (c *stateCopy) readRoundTrip(window callWindow) (time.Duration, bool) {
	if c.phone.role != roleCaller {
		return 0, false
	}
	for arrivalOffset, arrival := range window.findTimes(c.context, 0) {
		// The timers of a login's fence were set before the calls, and can fall into their window.
		if c.previous != nil && [8]byte(c.context[arrivalOffset:]) == [8]byte(c.previous[arrivalOffset:]) {
			continue
		}
		for deadlineOffset, deadline := range window.findTimes(c.context, FrameRetention) {
			roundTrip, distance := timing.FrameLifetime-(deadline-arrival), deadlineOffset-arrivalOffset
			if max(distance, -distance) <= maxPairDistance && c.phone.matchesRoundTrip(roundTrip, window.start.Add(deadline)) {
				return roundTrip, true
			}
		}
	}
	return 0, false
}

// matchesRoundTrip reports whether a frame of the caller p with deadline can have used up roundTrip of its lifetime. Queueing
// beyond maxRoundTripExcess delays the arrival but not the deadline, so it is permitted for the deadline of p's first invite.
func (p *testPhone) matchesRoundTrip(roundTrip time.Duration, deadline clock.Time) bool {
	if excess := roundTrip - p.delay; excess <= maxRoundTripExcess {
		return excess >= -maxRoundTripDeficit
	}
	// The phone shortens a deadline by the delay of its portal's replies.
	shortfall, maxReplyDelay := p.callTime.Add(timing.FrameLifetime).Sub(deadline), max(p.core.GetRoundTrip()-p.delay, 0)
	return roundTrip <= maxQueuedRoundTrip && shortfall >= -maxRoundTripDeficit && shortfall <= maxRoundTripExcess+maxReplyDelay
}
