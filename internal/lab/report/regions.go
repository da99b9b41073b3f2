package report

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// Regions divides a phase's attempts by where the parties were at their start.
type Regions struct {
	// Largest covers the attempts with a party in history.LargestRegion, and Others all the rest.
	Largest RingFigures `json:"largest"`
	Others  RingFigures `json:"others"`
	// Each covers the attempts with a party in each region, so an attempt may count twice.
	Each map[history.Region]RingFigures `json:"each"`
}

// RingFigures describes the ring success of a set of attempts.
type RingFigures struct {
	Eligible int `json:"eligible"`
	// RingSuccess is the share of eligible attempts with a ring and a ringback within their limit, or 1 if there are none.
	RingSuccess            float64 `json:"ring_success"`
	WorstWindowRingSuccess float64 `json:"worst_window_ring_success"`
	// SlowRingSuccess is RingSuccess with a limit of 6 s plus the push's delay.
	SlowRingSuccess float64 `json:"ring_success_6s"`
	// LateRingSuccess is RingSuccess with a limit of 20 s.
	LateRingSuccess float64 `json:"ring_success_20s"`
}

// summarizeRegions returns nil unless the attempts, which started in the phase at index, name several regions.
func (b *Builder) summarizeRegions(index int, calls []*replay.Call) *Regions {
	var otherCalls []*replay.Call
	callsByRegion := make(map[history.Region][]*replay.Call)
	for _, call := range calls {
		parties := call.Regions
		if !slices.Contains(parties[:], history.LargestRegion) {
			otherCalls = append(otherCalls, call)
		}
		for _, region := range slices.Compact(parties[:]) {
			callsByRegion[region] = append(callsByRegion[region], call)
		}
	}
	delete(callsByRegion, 0)
	if len(callsByRegion) < 2 {
		return nil
	}
	regions := &Regions{
		Largest: b.computeRingFigures(index, callsByRegion[history.LargestRegion]), Others: b.computeRingFigures(index, otherCalls),
		Each: make(map[history.Region]RingFigures),
	}
	for region, calls := range callsByRegion {
		regions.Each[region] = b.computeRingFigures(index, calls)
	}
	return regions
}

// computeRingFigures takes attempts that started in the phase at index.
func (b *Builder) computeRingFigures(index int, calls []*replay.Call) RingFigures {
	return computeSpanFigures(b.phases[index].start, b.getDuration(index), calls)
}

// computeSpanFigures takes attempts that started within duration after start.
func computeSpanFigures(start, duration time.Duration, calls []*replay.Call) RingFigures {
	var total tally
	windows, lastWindow := make(map[time.Duration]*tally), max((duration+windowTolerance)/windowLength-1, 0)
	for _, call := range calls {
		window := min((call.Times[replay.Start]-start)/windowLength, lastWindow)
		if windows[window] == nil {
			windows[window] = new(tally)
		}
		windows[window].addCall(call)
		total.addCall(call)
	}
	figures := RingFigures{Eligible: total.eligible, RingSuccess: total.getRingSuccess(), WorstWindowRingSuccess: 1}
	figures.SlowRingSuccess, figures.LateRingSuccess = computeSuccess(total.eligible, total.slowMissed), computeSuccess(total.eligible, total.lateMissed)
	for _, window := range windows {
		figures.WorstWindowRingSuccess = min(figures.WorstWindowRingSuccess, window.getRingSuccess())
	}
	return figures
}
