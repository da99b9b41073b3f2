//go:build linux || darwin

package clock

import "golang.org/x/sys/unix"

func readClock(clockID int32) Time {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		panic("clock: clock_gettime failed: " + err.Error())
	}
	return Time(reading.Nano())
}
