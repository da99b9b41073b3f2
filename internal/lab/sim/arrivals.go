package sim

import (
	"math/rand/v2"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/sim/population"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
)

// generator is an open-loop Poisson process whose rate changes with the phase. Its schedule does not
// depend on when the arrivals are served.
type generator struct {
	// next is the time of the next arrival, or clock.Never, and phase is the index of its phase.
	next  clock.Time
	phase int
	// lead is how long before its time an arrival is served.
	lead time.Duration
	// getRate returns the arrivals per second in a phase.
	getRate func(phase *workload.Phase) float64
	serve   func(scheduled clock.Time, phase int)
}

func (g *generator) getServiceTime() clock.Time {
	if g.next == clock.Never {
		return clock.Never
	}
	return g.next.Add(-g.lead)
}

// scheduleNext draws the arrival that follows g.next. phaseEnds holds the end of each phase.
func (g *generator) scheduleNext(random *rand.Rand, phases []workload.Phase, phaseEnds []clock.Time) {
	remaining := random.ExpFloat64()
	for ; g.phase < len(phases); g.phase++ {
		rate := g.getRate(&phases[g.phase])
		expected := rate * phaseEnds[g.phase].Sub(g.next).Seconds()
		if remaining < expected {
			g.next = g.next.Add(time.Duration(remaining / rate * float64(time.Second)))
			return
		}
		remaining, g.next = remaining-expected, phaseEnds[g.phase]
	}
	g.next = clock.Never
}

// startGenerators schedules the worker's share of the calls, roams and device swaps.
func (w *worker) startGenerators(start clock.Time) {
	callShare := w.callers.GetTotal() / w.totalCallerWeight
	if w.totalCallerWeight == 0 {
		callShare = float64(len(w.users)) / float64(w.load.Phones)
	}
	usersPerMinute := float64(len(w.users)) / time.Minute.Seconds()
	w.counters.skipped = make([]int, len(w.load.Phases))
	w.generators = []generator{
		{getRate: func(phase *workload.Phase) float64 { return phase.CallsPerSecond * callShare }, serve: w.serveCallArrival, lead: w.getDialLead()},
		{getRate: func(phase *workload.Phase) float64 { return phase.RoamPerMinute * usersPerMinute }, serve: w.serveRoamArrival},
		{getRate: func(phase *workload.Phase) float64 { return phase.DeviceSwapPerMinute * usersPerMinute }, serve: w.serveSwapArrival},
	}
	for index := range w.generators {
		w.generators[index].next = start
		w.generators[index].scheduleNext(w.random, w.load.Phases, w.phaseEnds)
	}
}

func (w *worker) runGenerators() {
	for index := range w.generators {
		generator := &w.generators[index]
		for count := 0; count < startBatchSize && generator.getServiceTime() <= w.now; count++ {
			w.now = clock.Now()
			w.counters.observeLag(w.now.Sub(generator.getServiceTime()))
			generator.serve(generator.next, generator.phase)
			generator.scheduleNext(w.random, w.load.Phases, w.phaseEnds)
		}
	}
}

func (w *worker) getNextArrival() clock.Time {
	next := clock.Never
	for index := range w.generators {
		next = min(next, w.generators[index].getServiceTime())
	}
	return next
}

// getDialLead returns how long before its attempt a caller is chosen.
func (w *world) getDialLead() time.Duration {
	if w.load.Handset.Sleep == 0 {
		return 0
	}
	return w.load.Handset.DialDelay
}

func (w *worker) serveCallArrival(scheduled clock.Time, phase int) {
	// The attempt is dated at scheduled, so its caller must have been idle then.
	if callerIndex, found := w.drawCaller(phase, func(index uint32) bool { return w.wasIdleSince(index, scheduled) }); found {
		w.prepareCaller(callerIndex, scheduled, timer{kind: timerDial, target: uint32(phase)})
	} else {
		w.counters.skipped[phase]++
	}
}

// dialArrival replaces a prepared caller who has since been called or lost power with one that is awake.
func (w *worker) dialArrival(scheduled clock.Time, callerIndex uint32, phase int) {
	found := w.releaseCaller(callerIndex)
	if !found {
		callerIndex, found = w.drawCaller(phase, func(index uint32) bool {
			return w.wasIdleSince(index, scheduled) && !w.devices[w.users[index].active].isAsleep
		})
	}
	if !found {
		w.counters.skipped[phase]++
		return
	}
	caller := &w.users[callerIndex]
	callee := w.population.DrawCallee(w.random, &w.load.Phases[phase], caller.identity, int(caller.country))
	w.startCall(scheduled, callerIndex, callee, false)
}

// drawCaller returns a user for which isSuitable holds. The phase's share of hot callers is in the largest country.
func (w *worker) drawCaller(phase int, isSuitable func(userIndex uint32) bool) (uint32, bool) {
	if share := w.load.Phases[phase].HotCallers; share > 0 && w.random.Float64() < share {
		return w.drawUser(w.hotCallers, func(index uint32) bool { return w.users[index].country == 0 && isSuitable(index) })
	}
	return w.drawUser(w.callers, isSuitable)
}

// drawUser returns a user for which isSuitable holds. Under a strong skew the heavy callers are all
// busy, and the draw becomes uniform.
func (w *worker) drawUser(weights population.Distribution, isSuitable func(userIndex uint32) bool) (uint32, bool) {
	const maxDraws = 16
	for range maxDraws {
		if index := uint32(weights.Draw(w.random)); isSuitable(index) {
			return index, true
		}
	}
	for range maxDraws {
		if index, found := w.idle.draw(w.random); !found || isSuitable(index) {
			return index, found
		}
	}
	return 0, false
}

func (w *worker) wasIdleSince(userIndex uint32, since clock.Time) bool {
	return w.idle.contains(userIndex) && w.users[userIndex].idleSince < since
}

// redial repeats an attempt. If the caller is no longer idle, it counts as a skipped arrival.
func (w *worker) redial(scheduled clock.Time, callerIndex uint32, callee history.Identity) {
	for phase, end := range w.phaseEnds {
		if scheduled >= end {
			continue
		}
		switch {
		case !w.wasIdleSince(callerIndex, scheduled):
			w.counters.skipped[phase]++
		case w.devices[w.users[callerIndex].active].isAsleep:
			w.prepareCaller(callerIndex, scheduled.Add(w.getDialLead()), timer{kind: timerDialAgain, target: uint32(callee)})
		default:
			w.startCall(scheduled, callerIndex, callee, false)
		}
		return
	}
}

func (w *worker) serveRoamArrival(_ clock.Time, phase int) {
	if index, found := w.drawRegisteredUser(); found {
		w.roam(index, w.random.Float64() < w.load.Phases[phase].RoamCrossCountry)
	}
}

func (w *worker) serveSwapArrival(clock.Time, int) {
	if index, found := w.drawRegisteredUser(); found {
		w.swapDevice(index)
	}
}
