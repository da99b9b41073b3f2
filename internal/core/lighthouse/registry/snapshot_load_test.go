package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
)

// measureNarrowRebuild returns the time in which a member with an empty disk gets a lease over a link on which a chunk
// delays each of its reports by more than progressInterval.
func measureNarrowRebuild(t *testing.T, seed uint64, hasLoad bool) time.Duration {
	const bindingCount, inboxCount = 3000, 100
	g := newTestGroup(t, seed)
	records := buildLargeCheckpoint(bindingCount, nil)
	for _, m := range g.members {
		m.disk = newMemoryStorage(records...)
	}
	g.startAll()
	g.waitUntil(g.isServing)
	g.fillInboxes(inboxCount, 0, 10)
	g.requireEqualInboxes()
	_, rebuilt, _ := g.getRoles()
	g.bitRate, g.delay = 600_000, 10*time.Millisecond
	rebuilt.wipe()
	rebuilt.start()
	startTime := g.now
	for step := 0; !rebuilt.hasLease(); step++ {
		require.Less(t, g.now-startTime, 5*time.Minute, "the snapshot has not ended")
		if leader := g.findLeader(); leader != nil && hasLoad {
			leader.submit(g.buildRequest(bindingCount+step, 0, 1))
			leader.propose(step%inboxCount, buildChange(inbox.Append, 1_000_000+step, 0))
			leader.propose(step%inboxCount, buildChange(inbox.Acknowledge, 1_000_000+step, 0))
		}
		g.run(60 * time.Millisecond)
	}
	duration := g.now - startTime
	g.requireEqualInboxes()
	return duration
}

func TestProgressMessagesDoNotStarveASnapshotOnANarrowLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			idle, loaded := measureNarrowRebuild(t, seed, false), measureNarrowRebuild(t, seed, true)
			t.Logf("%v under load, and %v without", loaded, idle)
			require.Less(t, loaded, idle*3/2)
		})
	}
}
