package push

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// maxReadInterval exceeds the time that a gateway needs for one datagram. It did not run during the rest of a longer interval.
const maxReadInterval = timing.MaxPushRetryWait / 10

// QueueMeter separates a gateway's queue from its stalls. It is not safe for concurrent use.
type QueueMeter struct {
	readTime time.Time
	// busyTime is how long the gateway has run since its socket was last empty.
	busyTime time.Duration
}

// RecordRead takes a datagram that has spent wait in the socket, and returns the part of wait that other datagrams can explain.
func (m *QueueMeter) RecordRead(now time.Time, wait time.Duration) (queueDelay time.Duration) {
	interval := max(now.Sub(m.readTime), 0) // Concurrent readers can report out of order.
	if wait <= interval {
		m.busyTime = 0
	} else {
		m.busyTime += min(interval, maxReadInterval)
	}
	if interval > 0 {
		m.readTime = now
	}
	return min(wait, m.busyTime)
}
