package erasure

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	markerSize = 256
	// freedMarkerCount exceeds the allocations that may reuse a marker, and so overwrite it, before checkCollector reads it.
	freedMarkerCount = 32
)

var errFreedMemoryIsKept = errors.New("the Go runtime of this build ignores GODEBUG=clobberfree=1, so freed memory would keep phones' data: " +
	"build with the Go version in go.mod")

// RunCollections has the garbage collector overwrite freed memory once per interval, until ctx ends. On
// its own the runtime may wait two minutes, and forever if the heap has never filled or GOGC is off.
func RunCollections(ctx context.Context, interval time.Duration) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ticks:
			runtime.GC()
		case <-ctx.Done():
			return
		}
	}
}

// checkCollector frees markers and requires that a collection overwrites each, because the runtime ignores
// a setting that it does not know.
func checkCollector() error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("create a pipe to read freed memory: %w", err)
	}
	defer func() { _ = errors.Join(unix.Close(pipe[0]), unix.Close(pipe[1])) }()
	// The even markers keep the spans in use, which the runtime would otherwise clear or reuse.
	var markers [2*freedMarkerCount + 1][]byte
	for index := range markers {
		markers[index] = bytes.Repeat([]byte{0xA5}, markerSize)
	}
	var addresses [freedMarkerCount]uintptr
	for index := range addresses {
		addresses[index], markers[2*index+1] = uintptr(unsafe.Pointer(&markers[2*index+1][0])), nil
	}
	freed := make([]byte, markerSize)
	runtime.GC()
	defer runtime.KeepAlive(&markers)
	for _, address := range addresses {
		// The kernel does the reading, since a Go pointer to a freed object is invalid.
		if _, _, errno := unix.Syscall(unix.SYS_WRITE, uintptr(pipe[1]), address, markerSize); errno != 0 {
			return fmt.Errorf("write freed memory to a pipe: %w", errno)
		}
		if _, err := unix.Read(pipe[0], freed); err != nil {
			return fmt.Errorf("read freed memory from a pipe: %w", err)
		}
		if bytes.Equal(freed, markers[0]) {
			return errFreedMemoryIsKept
		}
	}
	return nil
}
