package poll

import (
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/testutil/knownissue"
)

func TestNicedTasksCountAsIdleUnlessTheRouterIsNiced(t *testing.T) {
	var cpus unix.CPUSet
	cpus.Set(0)
	previous := parseCPUTicks([]byte("cpu0 100 100 100 100 0 0 0 0 0 0\n"), &cpus)
	current := parseCPUTicks([]byte("cpu0 120 170 105 105 0 0 0 0 0 0\n"), &cpus)
	require.InDelta(t, 0.25, current.getUtilization(previous, false), 1e-9)
	require.InDelta(t, 0.95, current.getUtilization(previous, true), 1e-9)
}

func TestRouterDetectsItsOwnNiceValue(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, because an unprivileged one cannot lower its nice value again.
	if unix.Setpriority(unix.PRIO_PROCESS, 0, 0) == nil {
		require.False(t, isNiced())
	}
	require.NoError(t, unix.Setpriority(unix.PRIO_PROCESS, 0, 19))
	require.True(t, isNiced())
}

// readCPUTime returns the CPU time that the process has used.
func readCPUTime(t *testing.T, processID int) time.Duration {
	t.Helper()
	const schedulerClock = 2 // CPUCLOCK_SCHED, in the encoding of clock_getcpuclockid(3).
	var cpuTime unix.Timespec
	require.NoError(t, unix.ClockGettime(^int32(processID)<<3|schedulerClock, &cpuTime))
	return time.Duration(cpuTime.Nano())
}

func TestTaskWithTheIdlePolicyCountsAsIdle(t *testing.T) {
	knownissue.ExpectFailure(t, "the CPU counts as full", func(t *testing.T) {
		runtime.LockOSThread() // The meter and the child process use this thread's affinity.
		var permitted, selected unix.CPUSet
		require.NoError(t, unix.SchedGetaffinity(0, &permitted))
		for cpu := 0; selected.Count() == 0; cpu++ {
			if permitted.IsSet(cpu) {
				selected.Set(cpu)
			}
		}
		require.NoError(t, unix.SchedSetaffinity(0, &selected))
		job := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
		job.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, job.Start())
		attributes, err := unix.SchedGetAttr(job.Process.Pid, 0)
		require.NoError(t, err)
		attributes.Policy = unix.SCHED_IDLE
		require.NoError(t, unix.SchedSetAttr(job.Process.Pid, attributes, 0))
		meter, err := NewCPUMeter()
		require.NoError(t, err)
		defer meter.Close()
		startTime, startCPUTime := time.Now(), readCPUTime(t, job.Process.Pid)
		time.Sleep(300 * time.Millisecond) // The kernel counts in ticks of 10 ms.
		jobShare := (readCPUTime(t, job.Process.Pid) - startCPUTime).Seconds() / time.Since(startTime).Seconds()
		// On an otherwise idle CPU, jobShare is 1. Niced tasks lower it as much as the utilization, so they cannot satisfy this.
		require.Greater(t, jobShare-meter.ReadUtilization(), 0.5, "the CPU counts as full, with jobShare %.2f", jobShare)
	})
}
