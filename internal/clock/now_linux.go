package clock

import "golang.org/x/sys/unix"

// Now reads CLOCK_BOOTTIME. Go's own monotonic clock stops during suspend on Linux, which would
// extend leases and deadlines.
func Now() Time { return readClock(unix.CLOCK_BOOTTIME) }
