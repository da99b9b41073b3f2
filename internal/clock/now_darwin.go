package clock

import "golang.org/x/sys/unix"

// Now reads CLOCK_MONOTONIC_RAW, which advances during sleep on Darwin.
func Now() Time { return readClock(unix.CLOCK_MONOTONIC_RAW) }
