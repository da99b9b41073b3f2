package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// Each call has a record and two registrations, as between sleeping phones.
func TestSlowDisksCauseNoRefusalBelowTheDesignLoad(t *testing.T) {
	knownissue.ExpectFailure(t, "the leader refuses calls for its disk", func(t *testing.T) {
		const callCount, callInterval = 4000, time.Second / 400
		g, leader, _, _ := startRegisteredGroup(t)
		g.syncDelay = 1200 * time.Millisecond // A write waits for one fsync of 600 ms, and then needs its own.
		refusalCount := 0
		for number := range callCount {
			if leader.HasInboxCapacity() {
				leader.submit(g.buildRequest(2+2*number, 0, 1))
				leader.submit(g.buildRequest(3+2*number, 0, 1))
				leader.propose(2+2*number, buildChange(inbox.Append, number, 0))
			} else {
				refusalCount++
			}
			g.run(callInterval)
		}
		require.True(t, leader.IsLeader())
		require.Zero(t, refusalCount, "the leader refuses calls for its disk")
	})
}
