package simnet

import (
	"math"
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// PhoneLevel is the Level of a phone's Machine.
const PhoneLevel topology.Level = 0

// never is the true time of a timer that is not set.
const never time.Duration = math.MaxInt64

// Node is a *Router or a *Phone.
type Node interface{ getMachine() *Machine }

// Machine is what routers and phones have in common: a name, a clock and a process that can be paused.
type Machine struct {
	Name  string
	Level topology.Level
	// Group is zero for a phone. The group of a portal or relay is its region.
	Group topology.GroupID
	// Home is that of a spine or lighthouse, and zero otherwise.
	Home topology.Home

	// Location is the region in which a phone is, for a Cut. A login, a wake and a roam set it.
	Location topology.GroupID

	network *Network
	bootID  uint32
	kernel  *kernel
	clock   *clock.Reader

	paused bool
	// backlog holds the input and timers that became due during a pause.
	backlog []func()
	timer   timer
}

// timer is the latest wake-up that a machine has scheduled, which replaces the others.
type timer struct {
	isSet bool
	// time is the true time of the scheduler's action, and sequence its number.
	time     time.Duration
	sequence uint64
	// fire is Machine.fireTimer, which is bound once because a method value allocates.
	wake, fire func()
}

func (m *Machine) getMachine() *Machine { return m }

func (m *Machine) String() string { return m.Name }

// IsPaused reports whether the machine is between Pause and Resume.
func (m *Machine) IsPaused() bool { return m.paused }

// Pause stops the process, as SIGSTOP does. Its clocks run on and its input accumulates.
func (m *Machine) Pause() { m.pause("pause", clocksRunning) }

// Suspend is a Pause in which, as in a sleeping laptop, only the boot clock advances.
func (m *Machine) Suspend() { m.pause("suspend", clocksSuspended) }

// StopClock is a Pause in which, as in a paused virtual machine, no clock advances.
func (m *Machine) StopClock() { m.pause("stop the clock", clocksStopped) }

func (m *Machine) pause(description string, state clockState) {
	m.network.Logf(m, "%s", description)
	m.paused = true
	m.kernel.setMode(state, m.kernel.slewPPM)
}

// HasClockStopped reports whether the clock has stood still since the machine booted.
func (m *Machine) HasClockStopped() bool { return m.kernel.readCounters().stopped > 0 }

// SlewClock makes NTP change the rate of the clocks by slewPPM, until the next call or boot.
func (m *Machine) SlewClock(slewPPM int64) {
	m.network.Logf(m, "slew the clock by %d ppm", slewPPM)
	m.kernel.setMode(m.kernel.state, slewPPM)
}

// Resume hands the accumulated input to the process. It does nothing if the machine is not paused.
func (m *Machine) Resume() {
	if !m.paused {
		return
	}
	m.network.Logf(m, "resume")
	m.kernel.setMode(clocksRunning, m.kernel.slewPPM)
	// Any input may pause the machine again, or end the process and so discard the rest.
	for m.paused = false; !m.paused && len(m.backlog) > 0; {
		run := m.backlog[0]
		m.backlog = m.backlog[1:]
		run()
	}
}

// execute calls run now, or at the end of the pause.
func (m *Machine) execute(run func()) {
	if m.paused {
		m.backlog = append(m.backlog, run)
	} else {
		run()
	}
}

// stopProcess discards the input and the timer of a process that has ended.
func (m *Machine) stopProcess() {
	if m.paused {
		m.kernel.setMode(clocksRunning, m.kernel.slewPPM)
	}
	m.paused, m.backlog, m.timer.isSet = false, nil, false
}

// wakeBy makes sure that wake runs no later than at the local time. wake must set the next timer.
func (m *Machine) wakeBy(local clock.Time, wake func()) {
	m.wakeByTrueTime(max(m.toTrueTime(local), m.network.now), wake)
}

func (m *Machine) wakeByTrueTime(wakeTime time.Duration, wake func()) {
	t := &m.timer
	if wakeTime == never || t.isSet && wakeTime >= t.time {
		return
	}
	if t.fire == nil {
		t.fire = m.fireTimer
	}
	m.network.Schedule(wakeTime-m.network.now, t.fire)
	t.isSet, t.time, t.sequence, t.wake = true, wakeTime, m.network.sequence, wake
}

func (m *Machine) fireTimer() {
	if t := &m.timer; t.isSet && t.sequence == m.network.runningSequence {
		t.isSet = false
		m.execute(t.wake)
	}
}

// resetClock starts a clock that is unrelated to the previous one, as a reboot does.
func (m *Machine) resetClock() {
	m.kernel = newKernel(m.network)
	m.bootID++
	m.clock = clock.NewReader(m.kernel)
}

// readClock returns what clock.Now would on the machine.
func (m *Machine) readClock() clock.Time { return m.clock.ReadTime() }

// toTrueTime returns the first true time at which the clock reads at least local.
func (m *Machine) toTrueTime(local clock.Time) time.Duration {
	if local == clock.Never {
		return never
	}
	return m.kernel.getTrueTime(local.Sub(m.readClock()))
}
