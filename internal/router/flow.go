package router

import (
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// flowMonitor finds a UDP socket whose requests draw no reply. A NAT or firewall may keep a broken entry for its port, and
// every request would refresh that entry.
type flowMonitor struct {
	// unansweredTime is that of the first request since the last reply, or zero.
	unansweredTime clock.Time
}

// recordRequest reports whether the request must leave from a new socket.
func (m *flowMonitor) recordRequest(now clock.Time) (isStale bool) {
	isStale = m.unansweredTime != 0 && now.Sub(m.unansweredTime) >= timing.StaleFlowTimeout
	if isStale || m.unansweredTime == 0 {
		m.unansweredTime = now
	}
	return isStale
}

func (m *flowMonitor) recordReply() { m.unansweredTime = 0 }
