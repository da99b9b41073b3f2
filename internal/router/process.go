package router

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/tuning"
)

const (
	portalGCPercent = 50
	// lighthouseProcessorCount leaves a busy lighthouse's disk and garbage collector a processor beside those of the event loop and its worker.
	lighthouseProcessorCount = 3
)

// ConfigureProcess prepares a process that will run only the given router. It replaces os.Stderr.
func ConfigureProcess(loaded *bundle.Bundle) error {
	// One thread runs the event loop. Idle processors would only spin each time that it wakes.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	// A portal's heap is mostly its attachment table, which holds no pointers and costs a collection
	// nothing. The default would let garbage grow to the size of the table.
	if os.Getenv("GOGC") == "" && loaded.View.Self.Level == topology.Portal {
		debug.SetGCPercent(portalGCPercent)
	}
	if loaded.Config.Debug {
		return nil
	}
	// The limit, unlike PR_SET_DUMPABLE, leaves /proc/PID/mem readable for `mist audit`.
	if err := errors.Join(unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}), discardRuntimeOutput()); err != nil {
		return fmt.Errorf("disable crash dumps: %w", err)
	}
	return nil
}

// TuneProcess adapts the process of ConfigureProcess to its load, until ctx ends or stop is called.
func TuneProcess(ctx context.Context, level topology.Level) (stop func()) {
	if level != topology.Lighthouse {
		return func() {}
	}
	return tuning.Start(ctx, min(lighthouseProcessorCount, runtime.NumCPU()+1))
}

// discardRuntimeOutput moves os.Stderr to another descriptor and points descriptor 2 at the null
// device. The runtime writes a fatal error's stacks there, with arguments that may be a phone's data,
// and a program can neither recover from that nor lower the traceback level.
func discardRuntimeOutput() error {
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	runtimeStderr, os.Stderr = os.Stderr, os.NewFile(uintptr(descriptor), "stderr")
	return unix.Dup3(int(null.Fd()), unix.Stderr, 0)
}

// runtimeStderr keeps the garbage collector from closing descriptor 2, which a socket would then reuse.
var runtimeStderr *os.File //nolint:unused // Only the reference matters.
