// Package retryafter parses the Retry-After header of HTTP (RFC 9110, section 10.2.3).
package retryafter

import (
	"errors"
	"net/http"
	"strconv"
	"time"
)

// ParseDelay returns the delay that the header of a response requests. now is used only if the header has no Date.
func ParseDelay(now time.Time, header http.Header) (delay time.Duration, found bool) {
	value := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(value, 10, 31); err == nil || errors.Is(err, strconv.ErrRange) {
		return time.Duration(seconds) * time.Second, true
	}
	retryTime, err := http.ParseTime(value)
	if err != nil {
		return 0, false
	}
	if serverTime, err := http.ParseTime(header.Get("Date")); err == nil {
		now = serverTime // The two clocks may differ.
	}
	return retryTime.Sub(now), true
}
