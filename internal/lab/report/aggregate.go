package report

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

const (
	// windowLength is the length of the spans of which the worst ring success is reported.
	windowLength = 10 * time.Second
	// windowTolerance keeps the last window of a phase separate if timer jitter made it slightly short.
	windowTolerance = 100 * time.Millisecond
	// maxSeriesLength bounds Report.Series.
	maxSeriesLength = 24 * time.Hour
	// maxMissesPerPhase bounds Phase.Misses.
	maxMissesPerPhase = 20
)

// tally accumulates the attempts of a phase, a window or a second.
type tally struct {
	attempts, eligible, missed int
	// slowMissed and lateMissed count the eligible attempts that had not rung by slowRingDeadline and lateRingDeadline.
	slowMissed, lateMissed int
	outcomes               Outcomes
	postDialDelays         []time.Duration
}

func isMissed(call *replay.Call) bool {
	return call.IsMarked && !hasRungBy(call, getRingLimit(call, RingDeadline))
}

func hasRungWithinLateDeadline(call *replay.Call) bool {
	return hasRungBy(call, call.Times[replay.Start]+lateRingDeadline)
}

func (t *tally) addCall(call *replay.Call) {
	t.attempts++
	t.eligible += int(countIf(call.IsMarked))
	t.missed += int(countIf(isMissed(call)))
	t.slowMissed += int(countIf(call.IsMarked && !hasRungBy(call, getRingLimit(call, slowRingDeadline))))
	t.lateMissed += int(countIf(call.IsMarked && !hasRungWithinLateDeadline(call)))
	if call.Has(replay.Ringback) {
		t.postDialDelays = append(t.postDialDelays, call.Times[replay.Ringback]-call.Times[replay.Start])
	}
	switch call.Outcome {
	case history.Connected:
		t.outcomes.Connected++
	case history.Rejected:
		t.outcomes.Rejected++
	case history.Busy:
		t.outcomes.Busy++
	case history.TimedOut:
		t.outcomes.TimedOut++
	}
}

func (t *tally) getRingSuccess() float64 { return computeSuccess(t.eligible, t.missed) }

// computeSuccess returns 1 if attemptCount is zero.
func computeSuccess(attemptCount, missCount int) float64 {
	if attemptCount == 0 {
		return 1
	}
	return float64(attemptCount-missCount) / float64(attemptCount)
}

// computePercentiles sorts delays and returns their exact nearest-rank percentiles, in milliseconds.
func computePercentiles(delays []time.Duration) Percentiles {
	if len(delays) == 0 {
		return Percentiles{}
	}
	slices.Sort(delays)
	getPercentile := func(percent int) float64 { return toMilliseconds(delays[(len(delays)*percent+99)/100-1]) }
	return Percentiles{P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

func toMilliseconds(duration time.Duration) float64 {
	return math.Round(float64(duration)/float64(time.Microsecond)) / 1000
}

// getOrigin returns the start of the first phase, or of the history if it has no phases.
func (b *Builder) getOrigin() time.Duration { return b.phases[min(1, len(b.phases)-1)].start }

// getSecond returns the index in Report.Series of a time.
func (b *Builder) getSecond(at time.Duration) (second int, isInSeries bool) {
	offset := at - b.getOrigin()
	return int(offset / time.Second), len(b.phases) > 1 && offset >= 0 && offset < maxSeriesLength
}

// Finish returns the report. Call it once, after the last event.
func (b *Builder) Finish() *Report {
	report := &Report{Phases: []Phase{}}
	if b.phases == nil {
		return report
	}
	b.decideEligibility(replay.Never)
	for id := range b.pendingLogins {
		b.endLogin(id)
	}
	callsByPhase := make([][]*replay.Call, len(b.phases))
	seconds := make([]tally, len(b.registrations))
	for call := range b.state.IterateCalls() {
		if !call.Has(replay.Start) {
			continue
		}
		start := call.Times[replay.Start]
		index := sort.Search(len(b.phases)-1, func(index int) bool { return b.phases[index+1].start > start })
		callsByPhase[index] = append(callsByPhase[index], call)
		if second, isInSeries := b.getSecond(start); isInSeries {
			growTo(&seconds, second).addCall(call)
		}
	}
	for index, calls := range callsByPhase {
		switch phase := b.summarizePhase(index, calls); {
		case index == 0:
			report.Setup = &phase
		case phase.Name == history.PhaseDrain:
			report.Drain = &phase
		case phase.Name == history.PhaseRollCall:
			report.RollCall = &phase
		default:
			report.Phases = append(report.Phases, phase)
		}
	}
	for index, second := range seconds {
		report.Series = append(report.Series, Second{
			Attempts: second.attempts, Eligible: second.eligible, Missed: second.missed, Outcomes: second.outcomes,
			Registrations: *growTo(&b.registrations, index), PostDialMilliseconds: computePercentiles(second.postDialDelays),
		})
	}
	for _, event := range b.faults {
		note := b.symbols.GetNote(event.Note)
		report.Faults = append(report.Faults, Fault{(event.Time - b.getOrigin()).Seconds(), note.Name, note.Routers})
	}
	report.Cuts = b.summarizeCuts()
	report.AddMeasurements(b.measurements...)
	return report
}

func (b *Builder) summarizePhase(index int, calls []*replay.Call) Phase {
	phase, record := b.summarizeCalls(index, calls), &b.phases[index]
	phase.Registrations, phase.RegisterMilliseconds = record.registrationCount, computePercentiles(record.registrationDelays)
	phase.SlowestLoginMilliseconds, phase.Regions = toMilliseconds(record.slowestLogin), b.summarizeRegions(index, calls)
	phase.Handsets, phase.Overload = b.summarizeHandsets(record, calls), b.summarizeOverload(index, calls)
	phase.Homes = summarizeHomes(calls)
	callsByCohort := make(map[history.Cohort][]*replay.Call)
	for _, call := range calls {
		callsByCohort[call.Cohort] = append(callsByCohort[call.Cohort], call)
	}
	if len(callsByCohort) > 1 || len(callsByCohort) == 1 && calls[0].Cohort != 0 && replay.IsRegionalCall(calls[0].Regions, calls[0].Homes) {
		phase.Cohorts = make(map[string]Phase)
		for cohort, calls := range callsByCohort {
			summary := b.summarizeCalls(index, calls)
			summary.Handsets = b.summarizeHandsets(new(phaseRecord), calls)
			phase.Cohorts[b.symbols.FormatCohort(cohort)] = summary
		}
	}
	return phase
}

// getDuration returns the duration of the phase at index.
func (b *Builder) getDuration(index int) time.Duration {
	if index+1 < len(b.phases) {
		return b.phases[index+1].start - b.phases[index].start
	}
	return b.lastTime - b.phases[index].start
}

// summarizeCalls summarizes attempts that started in the phase at index.
func (b *Builder) summarizeCalls(index int, calls []*replay.Call) Phase {
	record, duration := &b.phases[index], b.getDuration(index)
	var total tally
	var missed []*replay.Call
	var ringDelays, busyDelays []time.Duration
	reasons, lateMissReasons := make(map[string]int), make(map[string]int)
	for _, call := range calls {
		total.addCall(call)
		reasons[b.formatResult(call)]++
		if call.Has(replay.Ring) {
			ringDelays = append(ringDelays, call.Times[replay.Ring]-call.Times[replay.Start])
		}
		if isRefused(call) {
			busyDelays = append(busyDelays, call.Times[replay.Outcome]-call.Times[replay.Start])
		}
		if call.IsMarked && !hasRungWithinLateDeadline(call) {
			lateMissReasons[b.formatResult(call)]++
		}
		if isMissed(call) {
			missed = append(missed, call)
		}
	}
	phase := Phase{
		Name: record.name, StartSeconds: (record.start - b.getOrigin()).Seconds(), DurationSeconds: duration.Seconds(),
		Attempts: total.attempts, Outcomes: total.outcomes, Reasons: reasons, LateMissReasons: lateMissReasons, RingFigures: b.computeRingFigures(index, calls),
		PostDialMilliseconds: computePercentiles(total.postDialDelays),
		RingMilliseconds:     computePercentiles(ringDelays), RefusalMilliseconds: computePercentiles(busyDelays),
		Misses: b.sampleMisses(missed),
	}
	if duration > 0 {
		phase.ConnectedPerSecond = float64(total.outcomes.Connected) / duration.Seconds()
	}
	return phase
}

// formatResult returns "outcome/reason", or just the outcome if it has no reason.
func (b *Builder) formatResult(call *replay.Call) string {
	if !call.Has(replay.Outcome) {
		return "none"
	}
	return strings.TrimSuffix(call.Outcome.String()+"/"+b.symbols.FormatReason(call.Reason), "/")
}

// sampleMisses samples evenly, so that one burst does not hide later ones.
func (b *Builder) sampleMisses(calls []*replay.Call) []Miss {
	var misses []Miss
	sampleSize := min(len(calls), maxMissesPerPhase)
	for index := range sampleSize {
		call := calls[index*len(calls)/sampleSize]
		getDelay := func(step replay.Step) float64 {
			if !call.Has(step) {
				return 0
			}
			return toMilliseconds(call.Times[step] - call.Times[replay.Start])
		}
		misses = append(misses, Miss{
			Call: b.symbols.FormatID(call.ID), Caller: b.symbols.FormatIdentity(call.Phones[history.Caller].Identity),
			Callee: b.symbols.FormatIdentity(call.Callee), AtSeconds: (call.Times[replay.Start] - b.getOrigin()).Seconds(),
			Regions: call.Regions, Homes: call.Homes, Result: b.formatResult(call), RingMilliseconds: getDelay(replay.Ring), RingbackMilliseconds: getDelay(replay.Ringback),
			PushDelayMilliseconds: toMilliseconds(call.PushDelay),
		})
	}
	return misses
}
