package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
)

// measureRebuild returns the time in which a member with an empty disk gets a lease over a slow link, while registrations and inbox
// changes continue. endTerm runs every 10 s, unless it is nil.
func measureRebuild(t *testing.T, seed uint64, timeout time.Duration, endTerm func(g *testGroup, leader *testMember)) time.Duration {
	const bindingCount, inboxCount = 30_000, 600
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
	g.bitRate, g.delay = 3_000_000, 10*time.Millisecond
	rebuilt.wipe()
	rebuilt.start()
	startTime, electionTime := g.now, g.now+10*time.Second
	for step := 0; !rebuilt.hasLease(); step++ {
		require.Less(t, g.now-startTime, timeout, "the snapshot has not ended")
		if leader := g.findLeader(); leader != nil {
			leader.submit(g.buildRequest(bindingCount+step, 0, 1))
			leader.propose(g.random.IntN(inboxCount), buildChange(inbox.Append, 1_000_000+step, 0))
			leader.propose(step%inboxCount, buildChange(inbox.Acknowledge, step, 0))
			if endTerm != nil && g.now >= electionTime {
				endTerm(g, leader)
				electionTime += 10 * time.Second
			}
		}
		g.run(100 * time.Millisecond)
	}
	duration := g.now - startTime
	g.requireEqualInboxes()
	leader := g.findLeader()
	require.Equal(t, leader.store.table.bindingCount, rebuilt.store.table.bindingCount)
	rebuilt.cutPower(0)
	rebuilt.start()
	g.requireEqualInboxes()
	require.Equal(t, leader.store.table.bindingCount, rebuilt.store.table.bindingCount)
	return duration
}

func TestSnapshotContinuesAcrossElections(t *testing.T) {
	t.Parallel()
	undisturbed := measureRebuild(t, 1, 2*time.Minute, nil)
	require.Greater(t, undisturbed, 30*time.Second, "the snapshot must span several terms")
	for name, endTerm := range map[string]func(*testGroup, *testMember){
		"pause": func(g *testGroup, leader *testMember) {
			leader.isPaused = true
			g.schedule(2500*time.Millisecond, leader.resume)
		},
		"restart": func(g *testGroup, leader *testMember) {
			leader.cutPower(0)
			g.schedule(time.Second, leader.start)
		},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				t.Logf("%v, and %v without elections", measureRebuild(t, seed, 2*undisturbed, endTerm), undisturbed)
			})
		}
	}
}
