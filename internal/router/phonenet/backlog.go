package phonenet

import (
	"time"

	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// backlog bounds the wait in the socket of a portal that cannot keep up. The kernel's buffer holds seconds of a slow
// portal's input. Each phone would repeat its packet several times meanwhile, and the portal would answer every copy, too
// late, and never catch up (journal/full-cpus.md).
type backlog struct {
	// startTime is the first read since the socket was last empty, or zero while it is empty.
	startTime clock.Time
}

// recordRead notes a read of the socket. isLast reports that it left the socket empty.
func (b *backlog) recordRead(now clock.Time, isLast bool) {
	switch {
	case isLast:
		b.startTime = 0
	case b.startTime == 0:
		b.startTime = now
	}
}

// isStale reports whether datagrams that have waited for wait must go to Core.HandleLatePacket. Those that arrived during a
// pause of the process are served, if the portal works them off within timing.SocketBacklogTimeout.
func (b *backlog) isStale(now clock.Time, wait time.Duration) bool {
	return b.startTime != 0 && now.Sub(b.startTime) >= timing.SocketBacklogTimeout && wait > timing.MaxSocketWait
}
