package tuning

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late a sleep of the runtime may end. It does not apply to the timerfd of an event loop.
const timerSlack = time.Millisecond

// RelaxTimers slows the runtime's monitor thread, which otherwise wakes every 20 µs from any ordinary system call until the process is
// idle again. A thread inherits its slack, and the monitor starts before main. The setting therefore reaches it only if
// restart executes the program again.
func RelaxTimers(restart func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // A failure costs only CPU time.
	return restart()
}
