package tuning

import (
	"context"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	scalingInterval = 250 * time.Millisecond
	// A process gets all its processors once it uses raiseAbove of those that it has. It gives one up if it would use
	// less than lowerBelow of the others.
	raiseAbove, lowerBelow = 0.5, 0.35
)

// scaleProcessors keeps GOMAXPROCS between 1 and maxCount by the CPU time of the process, until ctx ends. While a processor is
// idle, the runtime wakes a thread for each goroutine that becomes runnable. It does nothing if the environment sets GOMAXPROCS.
func scaleProcessors(ctx context.Context, maxCount int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	count, sampleTime, cpuTime := maxCount, time.Now(), readCPUTime()
	for ticks := time.Tick(scalingInterval); ; {
		runtime.GOMAXPROCS(count)
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		previousSampleTime, previousCPUTime := sampleTime, cpuTime
		sampleTime, cpuTime = time.Now(), readCPUTime()
		count = selectProcessorCount(count, maxCount, float64(cpuTime-previousCPUTime)/float64(sampleTime.Sub(previousSampleTime)))
	}
}

// selectProcessorCount returns the successor of count for a process that keeps busyCount CPUs busy.
func selectProcessorCount(count, maxCount int, busyCount float64) int {
	switch {
	case busyCount > raiseAbove*float64(count):
		return maxCount
	case busyCount < lowerBelow*float64(count-1):
		return count - 1
	default:
		return count
	}
}

func readCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}
