package simnet

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
)

// MaxSlewPPM is the most by which Linux lets NTP change the rate of the monotonic and boot clocks.
const MaxSlewPPM = 100_000

// clockState is what a pause does to the clocks of a kernel.
type clockState uint8

const (
	clocksRunning clockState = iota
	// clocksSuspended stops all but the boot clock and the wall clock.
	clocksSuspended
	clocksStopped
)

// kernel is the clocks of one boot of a machine. It implements clock.Kernel, so the simulation runs
// the production clock.Reader.
type kernel struct {
	network *Network
	// The oscillator started at the true time bootTime, and runs fast by driftPPM.
	bootTime time.Duration
	driftPPM int64
	slewPPM  int64
	state    clockState
	// counters is as of the latest change of slewPPM or state.
	counters counters
	stops    []clockStop
	// current is counters as of the true time currentTime.
	current     counters
	currentTime time.Duration
}

// counters divides the time that the oscillator has counted by state. slew is what NTP has added.
type counters struct{ oscillator, raw, suspended, stopped, slew time.Duration }

// clockStop is a period for which a machine's clock stood at reading.
type clockStop struct {
	reading  clock.Time
	duration time.Duration
}

// newKernel starts clocks that are unrelated to all others. Most are at one of the limits of drift,
// where a missing margin shows.
func newKernel(network *Network) *kernel {
	k, random := &kernel{network: network, bootTime: network.now, currentTime: never}, network.random
	k.counters.raw = drawDelay(random, time.Millisecond, time.Second<<random.IntN(24))
	k.driftPPM = min(max(random.Int64N(8*clock.MaxDriftPPM)-4*clock.MaxDriftPPM, -clock.MaxDriftPPM), clock.MaxDriftPPM)
	return k
}

func (k *kernel) ReadRawClock() time.Duration { return k.readCounters().raw }

func (k *kernel) ReadMonotonicClock() time.Duration { return k.ReadRawClock() + k.readCounters().slew }

func (k *kernel) ReadBootClock() time.Duration { return k.ReadMonotonicClock() + k.ReadWallOffset() }

func (k *kernel) ReadWallOffset() time.Duration { return k.readCounters().suspended }

func (k *kernel) readOscillator(trueTime time.Duration) time.Duration {
	elapsed := trueTime - k.bootTime
	return elapsed + elapsed*time.Duration(k.driftPPM)/1e6
}

func (k *kernel) readCounters() *counters {
	if k.currentTime != k.network.now {
		k.updateCurrent()
	}
	return &k.current
}

func (k *kernel) updateCurrent() {
	k.current, k.currentTime = k.counters, k.network.now
	c := &k.current
	elapsed := k.readOscillator(k.network.now) - c.oscillator
	c.oscillator += elapsed
	switch k.state {
	case clocksRunning:
		c.raw, c.slew = c.raw+elapsed, c.slew+elapsed*time.Duration(k.slewPPM)/1e6
	case clocksSuspended:
		c.suspended += elapsed
	case clocksStopped:
		c.stopped += elapsed
	}
}

func (k *kernel) setMode(state clockState, slewPPM int64) {
	c := k.readCounters()
	if k.state == clocksStopped {
		k.stops = append(k.stops, clockStop{clock.Time(c.raw + c.suspended), c.stopped - k.counters.stopped})
		k.network.ClockStops = append(k.network.ClockStops, c.stopped-k.counters.stopped)
	}
	k.counters, k.state, k.slewPPM = *c, state, slewPPM
}

// getStoppedTime returns how long the clock has stood still since it read start.
func (k *kernel) getStoppedTime(start clock.Time) time.Duration {
	total := k.readCounters().stopped - k.counters.stopped
	for _, stop := range k.stops {
		if stop.reading >= start {
			total += stop.duration
		}
	}
	return total
}

// removeDrift returns the true duration in which the oscillator counts duration.
func (k *kernel) removeDrift(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * 1e6 / float64(1e6+k.driftPPM))
}

// getTrueTime returns the first true time at which the oscillator has counted delay from now.
func (k *kernel) getTrueTime(delay time.Duration) time.Duration {
	count := max(k.readOscillator(k.network.now)+delay, 0)
	trueTime := k.bootTime + k.removeDrift(count) - 2
	for k.readOscillator(trueTime) < count {
		trueTime++
	}
	return trueTime
}
