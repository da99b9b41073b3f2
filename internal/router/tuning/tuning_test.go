package tuning

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/core/hugepage"
)

func TestRestartRunsOnAThreadWithTheTimerSlack(t *testing.T) {
	require.ErrorIs(t, RelaxTimers(func() error {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		require.NoError(t, err)
		require.EqualValues(t, timerSlack, slack)
		return os.ErrClosed
	}), os.ErrClosed)
}

func TestProcessorCountSettlesWithSpareCapacity(t *testing.T) {
	const maxCount = 16
	require.Equal(t, maxCount, selectProcessorCount(1, maxCount, 0.9), "a surge gets every processor in one step")
	for busyCount, expected := range map[float64]int{0: 1, 0.3: 1, 0.6: 2, 2: 6, 12: maxCount} {
		count := maxCount
		for range maxCount {
			count = selectProcessorCount(count, maxCount, busyCount)
		}
		require.Equal(t, expected, count, "%v busy CPUs", busyCount)
		require.Equal(t, count, selectProcessorCount(count, maxCount, busyCount), "%v busy CPUs", busyCount)
	}
}

func TestOnlyDenseRangesAreCollapsed(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 3*hugepage.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // It fails on a kernel without huge pages.
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugepage.Size:]
	for offset := 0; offset < hugepage.Size*3/2; offset += os.Getpagesize() {
		aligned[offset] = 1
	}
	addresses := slices.Collect(iterateDenseRanges())
	require.Contains(t, addresses, uintptr(unsafe.Pointer(&aligned[0])))
	require.NotContains(t, addresses, uintptr(unsafe.Pointer(&aligned[hugepage.Size])))
}
