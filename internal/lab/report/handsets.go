package report

import (
	"time"

	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// Handsets describes the pushes of a phase, and its attempts to phones without a process.
type Handsets struct {
	// Pushes counts the messages that were delivered in the phase. AwakePushes of them found a running process.
	Pushes      int `json:"pushes"`
	AwakePushes int `json:"awake_pushes"`
	// LostPushes counts the messages that the push service accepted and never delivered.
	LostPushes int `json:"lost_pushes"`
	// RepeatedPushes counts the pushes that an attempt got after its first.
	RepeatedPushes int `json:"repeated_pushes"`
	// PostDialMilliseconds and RingMilliseconds are the delays to the ringback and to the ring of the eligible
	// attempts that woke their callee, less the push service's delay.
	PostDialMilliseconds Percentiles    `json:"post_dial_less_push_ms"`
	RingMilliseconds     Percentiles    `json:"ring_less_push_ms"`
	Killed               KilledAttempts `json:"killed"`
	// Unreported counts by "outcome/reason" the attempts to any callee that neither rang nor were reported.
	Unreported map[string]int `json:"unreported,omitempty"`
	// DroppedReports is the sum of the counts that phones got in the phase in place of reports.
	DroppedReports int `json:"dropped_reports"`
}

// KilledAttempts describes the attempts that would be eligible if their callee had not been killed.
type KilledAttempts struct {
	Attempts int `json:"attempts"`
	// RingSuccess is the share of Attempts with a ring and a ringback within 4 s plus the push's delay, or 1 if
	// there are none. LateRingSuccess has a limit of 20 s.
	RingSuccess     float64 `json:"ring_success"`
	LateRingSuccess float64 `json:"ring_success_20s"`
	Rung            int     `json:"rung"`
	Missed          int     `json:"missed"`
	Lost            int     `json:"lost"`
	// Misses samples the attempts that RingSuccess does not count.
	Misses []Miss `json:"misses,omitempty"`
}

func (b *Builder) summarizeHandsets(record *phaseRecord, calls []*replay.Call) *Handsets {
	handsets := &Handsets{Pushes: record.pushCount, AwakePushes: record.awakePushCount, LostPushes: record.lostPushCount, DroppedReports: record.droppedReportCount}
	var ringbackDelays, ringDelays []time.Duration
	var killedCalls []*replay.Call
	for _, call := range calls {
		attempt := b.candidates[call]
		if attempt == nil {
			continue
		}
		handsets.RepeatedPushes += int(max(attempt.pushCount, 1) - 1)
		if call.IsMarked && attempt.wasAsleep && attempt.pushCount > 0 && call.Has(replay.Ringback) && call.Has(replay.Ring) {
			origin := call.Times[replay.Start] + call.PushDelay
			ringbackDelays, ringDelays = append(ringbackDelays, call.Times[replay.Ringback]-origin), append(ringDelays, call.Times[replay.Ring]-origin)
		}
		if attempt.isOtherwiseEligible {
			killedCalls = append(killedCalls, call)
		}
	}
	if handsets.Pushes+handsets.LostPushes+handsets.RepeatedPushes+len(ringDelays)+len(killedCalls) == 0 {
		return nil
	}
	handsets.PostDialMilliseconds, handsets.RingMilliseconds = computePercentiles(ringbackDelays), computePercentiles(ringDelays)
	handsets.Killed, handsets.Unreported = b.summarizeKilled(killedCalls), b.countUnreported(calls)
	return handsets
}

// countUnreported returns nil if every attempt has rung or has been reported.
func (b *Builder) countUnreported(calls []*replay.Call) (counts map[string]int) {
	for _, call := range calls {
		if call.Has(replay.Ring) || call.Has(replay.Missed) {
			continue
		}
		if counts == nil {
			counts = make(map[string]int)
		}
		counts[b.formatResult(call)]++
	}
	return counts
}

func (b *Builder) summarizeKilled(calls []*replay.Call) KilledAttempts {
	killed := KilledAttempts{Attempts: len(calls)}
	var misses []*replay.Call
	lateMissCount := 0
	for _, call := range calls {
		if !hasRungBy(call, getRingLimit(call, killedRingDeadline)) {
			misses = append(misses, call)
		}
		lateMissCount += int(countIf(!hasRungWithinLateDeadline(call)))
		switch {
		case call.Has(replay.Ring):
			killed.Rung++
		case call.Has(replay.Missed):
			killed.Missed++
		case call.Reason == history.ReasonCalleeBusy || call.Reason == history.ReasonPowerOff:
			// The callee has answered that it is in another call, or the caller has left.
		default:
			killed.Lost++
		}
	}
	killed.RingSuccess, killed.LateRingSuccess = computeSuccess(len(calls), len(misses)), computeSuccess(len(calls), lateMissCount)
	killed.Misses = b.sampleMisses(misses)
	return killed
}

func (r *Report) buildHandsetTables() (handsets, killed table) {
	handsets, killed = table{Title: "Sleeping phones (delays in ms, less the push's)"}, table{Title: "Attempts to killed phones"}
	handsets.addRow("phase\tpushes\tto awake phones\trepeated\tlost\tpost-dial p50\tp99\tmax\tring p50\tp99\tmax")
	killed.addRow("phase\tattempts\tring success\twithin 20 s\trung\tmissed\tlost")
	for _, phase := range r.listPhases() {
		name, figures := safetext.Escape(phase.Name), phase.Handsets
		if figures == nil {
			continue
		}
		handsets.addRow("%s\t%d\t%d\t%d\t%d\t%s\t%s", name, figures.Pushes, figures.AwakePushes, figures.RepeatedPushes, figures.LostPushes,
			formatPercentiles(figures.PostDialMilliseconds), formatPercentiles(figures.RingMilliseconds))
		if attempts := figures.Killed; attempts.Attempts > 0 {
			killed.addRow("%s\t%d\t%s\t%s\t%d\t%d\t%d", name, attempts.Attempts, formatShare(attempts.RingSuccess), formatShare(attempts.LateRingSuccess),
				attempts.Rung, attempts.Missed, attempts.Lost)
		}
	}
	return handsets, killed
}
