package erasure

import (
	"bytes"
	"os"
	"runtime/debug"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/protocol/clock"
)

const markedSize = 64 << 10

// markStack leaves markedSize bytes of 0xA5 below the caller's frame, and returns their address.
//
//go:noinline
func markStack() int64 {
	var frame [markedSize]byte
	for index := range frame {
		frame[index] = 0xA5
	}
	retainFrame(&frame)
	return int64(uintptr(unsafe.Pointer(&frame)))
}

func TestStackIsErasedBeforeALongWaitAndPeriodicallyUnderLoad(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would shrink the stack.
	memory, err := os.Open("/proc/self/mem")
	require.NoError(t, err)
	defer memory.Close()
	var stack Stack
	isErasedBefore := func(wakeTime clock.Time) bool {
		address, contents := markStack(), make([]byte, markedSize+1)
		stack.Erase(clock.Now(), wakeTime)
		_, err := memory.ReadAt(contents, address)
		require.NoError(t, err)
		return !bytes.Contains(contents, bytes.Repeat([]byte{0xA5}, 64))
	}
	stack.Erase(clock.Now(), clock.Never)
	require.True(t, isErasedBefore(clock.Never))
	require.Zero(t, stack, "an idle loop keeps no time")
	stack.deadline = clock.Never
	require.False(t, isErasedBefore(0), "a busy loop does not clear the whole stack in every iteration")
	stack.deadline = clock.Now()
	require.True(t, isErasedBefore(0))
}

func TestLatestPacketIsErasedBeforeEveryWait(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	memory, err := os.Open("/proc/self/mem")
	require.NoError(t, err)
	defer memory.Close()
	const depth = 6 << 10
	contents, descriptor := make([]byte, depth), memory.Fd()
	var stack Stack
	stack.Erase(clock.Now(), clock.Never)
	stack.deadline = clock.Never

	address := markStack() + markedSize - depth
	stack.Erase(clock.Now(), 0)
	_, err = unix.Pread(int(descriptor), contents, address)
	require.NoError(t, err)
	require.False(t, bytes.Contains(contents, bytes.Repeat([]byte{0xA5}, 64)))
}

func TestBufferClearsTheMemoryThatItGivesUp(t *testing.T) {
	var buffer Buffer
	buffer.Keep(buffer.Join([]byte("header"))[3:])
	first := buffer.bytes
	second := buffer.Join([]byte(" and a longer payload"))
	require.Equal(t, "der and a longer payload", string(second))
	require.Equal(t, make([]byte, 3), first)
	buffer.Keep(second[17:])
	require.Equal(t, append([]byte("payload"), make([]byte, 17)...), second)
	buffer.Keep(nil)
	require.Equal(t, make([]byte, 24), second)
	require.Zero(t, buffer)
}

// The runtime ignores a change of these settings after its start, as one that lacks them would.
func TestRuntimeThatKeepsFreedMemoryIsRefused(t *testing.T) {
	t.Setenv("GODEBUG", runtimeSettings)
	require.ErrorIs(t, ConfigureRuntime(), errFreedMemoryIsKept)
}
