package poll

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/clock"
)

func TestWaitEndsOnInputWakeOrDeadlineAndSleepOnlyOnDeadline(t *testing.T) {
	poller, err := New()
	require.NoError(t, err)
	defer poller.Close()
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	require.NoError(t, err)
	defer unix.Close(sockets[0])
	defer unix.Close(sockets[1])
	require.NoError(t, poller.Add(sockets[0]))

	// Each round starts with the timer and the gate in the state that the previous one left.
	for range 3 {
		deadline := clock.Now().Add(time.Millisecond)
		require.Empty(t, poller.Wait(deadline))
		require.GreaterOrEqual(t, clock.Now(), deadline)

		go poller.Wake()
		require.Empty(t, poller.Wait(clock.Never))

		_, err = WriteStream(sockets[1], []byte("input"))
		require.NoError(t, err)
		deadline = clock.Now().Add(time.Millisecond)
		poller.Sleep(deadline)
		require.GreaterOrEqual(t, clock.Now(), deadline)
		require.Equal(t, sockets[:1], poller.Wait(clock.Never))
		count, _, err := ReadStream(sockets[0], make([]byte, 10))
		require.NoError(t, err)
		require.Equal(t, len("input"), count)
	}
}

func TestLoopThatIsNeverIdleLetsOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	poller, err := New()
	require.NoError(t, err)
	defer poller.Close()
	var hasFired atomic.Bool
	time.AfterFunc(time.Millisecond, func() { hasFired.Store(true) })
	for start := clock.Now(); !hasFired.Load() || poller.lastParkTime < start.Add(maxUnparkedTime); {
		require.Less(t, clock.Now(), start.Add(time.Minute))
		poller.Wait(0)
	}
}

const statFile = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 1 1 10 1 1 1 1 0 0\ncpu1 5 5 5 5 5 5 5 5 0 0\ncpu2 2 0 0 20 0 0 0 0 7 0\nintr 1 2\n"

func TestOnlyPermittedCPUsAreCounted(t *testing.T) {
	var cpus unix.CPUSet
	cpus.Set(0)
	cpus.Set(2)
	require.Equal(t, cpuTicks{idle: 31, nice: 1, total: 39}, parseCPUTicks([]byte(statFile), &cpus))
}

func FuzzParseCPUTicks(f *testing.F) {
	f.Add([]byte(statFile))
	f.Fuzz(func(t *testing.T, contents []byte) {
		var cpus unix.CPUSet
		require.Zero(t, parseCPUTicks(contents, &cpus))
		cpus.Fill()
		parseCPUTicks(contents, &cpus)
	})
}

func TestReadStreamDoesNotAllocate(t *testing.T) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer unix.Close(sockets[0])
	defer unix.Close(sockets[1])
	require.NoError(t, EnableTimestamps(sockets[0]))

	const runCount = 100
	buffer, byteCount := make([]byte, 1), 0
	require.Zero(t, testing.AllocsPerRun(runCount, func() {
		_, _ = WriteStream(sockets[1], buffer)
		count, _, _ := ReadStream(sockets[0], buffer)
		byteCount += count
	}))
	require.Equal(t, runCount+1, byteCount) // AllocsPerRun adds one warm-up run.
}
