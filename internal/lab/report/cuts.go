package report

import (
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// Cut divides the attempts that started during one cut by their path, which consists of both phones and their homes.
type Cut struct {
	Region          history.Region `json:"region"`
	AtSeconds       float64        `json:"at_seconds"`
	DurationSeconds float64        `json:"duration_seconds"`
	// Inside and Outside cover the attempts whose whole path is on that side of the border. Their windows start with the cut.
	Inside  RingFigures `json:"inside"`
	Outside RingFigures `json:"outside"`
	// CrossingAttempts counts the others. They remain eligible, and therefore lower the ring success of their phase.
	CrossingAttempts int `json:"crossing_attempts"`
	// FailureMilliseconds is the time from the tap to the outcome of each of those that did not ring.
	FailureMilliseconds Percentiles `json:"crossing_failure_ms"`
	// RecoverySeconds is the time from the repair to the first whole second from which the attempts across the border have
	// a ring success of 99% for 10 s. It is nil if the workload's phases contain no such span.
	RecoverySeconds *int `json:"recovery_seconds"`
}

func (b *Builder) summarizeCuts() (cuts []Cut) {
	endTime := b.lastTime
	for _, phase := range b.phases {
		if phase.name == history.PhaseDrain {
			endTime = phase.start
		}
	}
	for _, cut := range b.state.Cuts {
		cuts = append(cuts, b.summarizeCut(cut, endTime))
	}
	return cuts
}

// summarizeCut ignores the attempts from endTime on.
func (b *Builder) summarizeCut(cut replay.Cut, endTime time.Duration) Cut {
	var inside, outside []*replay.Call
	var failureDelays []time.Duration
	crossingCount, duration := 0, min(cut.EndTime, endTime)-cut.StartTime
	secondsAfterRepair := make([]tally, max(0, endTime-cut.EndTime)/time.Second)
	for call := range b.state.IterateCalls() {
		start := call.Times[replay.Start]
		if start < cut.StartTime || start >= endTime {
			continue
		}
		switch isCrossing := b.state.CrossesBorder(call, cut.Region, call.Times[replay.Outcome]); {
		case start >= cut.EndTime:
			if second := int((start - cut.EndTime) / time.Second); isCrossing && second < len(secondsAfterRepair) {
				secondsAfterRepair[second].addCall(call)
			}
		case isCrossing:
			crossingCount++
			if !call.Has(replay.Ring) && call.Has(replay.Outcome) {
				failureDelays = append(failureDelays, call.Times[replay.Outcome]-start)
			}
		case call.Regions[history.Caller] == cut.Region:
			inside = append(inside, call)
		default:
			outside = append(outside, call)
		}
	}
	return Cut{
		Region: cut.Region, AtSeconds: (cut.StartTime - b.getOrigin()).Seconds(), DurationSeconds: duration.Seconds(),
		Inside: computeSpanFigures(cut.StartTime, duration, inside), Outside: computeSpanFigures(cut.StartTime, duration, outside),
		CrossingAttempts: crossingCount, FailureMilliseconds: computePercentiles(failureDelays), RecoverySeconds: findRecovery(secondsAfterRepair),
	}
}

// findRecovery returns the index of the first window of seconds that has eligible attempts and recoveredRingSuccess, or nil.
func findRecovery(seconds []tally) *int {
	const windowSeconds = int(windowLength / time.Second)
	for first := range len(seconds) - windowSeconds + 1 {
		var window tally
		for _, second := range seconds[first:][:windowSeconds] {
			window.eligible, window.missed = window.eligible+second.eligible, window.missed+second.missed
		}
		if window.eligible > 0 && window.getRingSuccess() >= recoveredRingSuccess {
			return &first
		}
	}
	return nil
}

func (r *Report) buildCutTable() table {
	cuts := table{Title: "Cuts (attempts by their path)"}
	cuts.addRow("region\tat (s)\teligible inside\tring success\tworst window\twithin 20 s\teligible outside\tring success\tworst window\twithin 20 s" +
		"\tcrossing\tfailure p50 (ms)\tp99\tmax\trecovery (s)")
	for _, cut := range r.Cuts {
		recovery := "-"
		if cut.RecoverySeconds != nil {
			recovery = fmt.Sprint(*cut.RecoverySeconds)
		}
		cuts.addRow("%d\t%.1f\t%s\t%s\t%d\t%s\t%s", cut.Region, cut.AtSeconds, formatRingSuccess(cut.Inside), formatRingSuccess(cut.Outside),
			cut.CrossingAttempts, formatPercentiles(cut.FailureMilliseconds), recovery)
	}
	return cuts
}
