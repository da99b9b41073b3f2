package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/lighthouse/inbox"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// electionFaults each end the term of the current leader.
var electionFaults = map[string]func(*testGroup){
	"pause": func(g *testGroup) {
		leader, _, _ := g.getRoles()
		leader.isPaused = true
		g.waitUntil(g.hasLeader)
		leader.resume()
	},
	"restart": func(g *testGroup) {
		leader, _, _ := g.getRoles()
		leader.crash()
		leader.start()
	},
	"empty disk": func(g *testGroup) {
		leader, _, _ := g.getRoles()
		leader.wipe()
		leader.start()
	},
	"power loss": (*testGroup).cutAllPower,
}

func TestSweepsContinueThroughShortTerms(t *testing.T) {
	for name, endTerm := range electionFaults {
		for _, termDuration := range []time.Duration{20 * time.Second, 50 * time.Second} {
			for _, identityCount := range []int{1, 100} {
				t.Run(fmt.Sprint(name, ", ", termDuration, ", ", identityCount), func(t *testing.T) {
					g := startTestGroup(t)
					g.populate(0, identityCount)
					g.cutAllPower()
					g.run(time.Second)
					g.cutAllPower()
					startTime := g.now
					for number := range identityCount {
						g.commitChange(number, buildChange(inbox.Acknowledge, number, 0))
					}
					for electionTime := g.now + termDuration; g.now-startTime < 2*timing.InboxIDRetention; g.run(time.Second) {
						if g.now >= electionTime {
							endTerm(g)
							g.waitUntil(g.isServing)
							electionTime = g.now + termDuration
						}
						if leader, _, _ := g.getRoles(); g.now-startTime < timing.InboxIDRetention {
							require.Equal(t, identityCount, leader.GetInboxTotals().RetainedCount, "an ID is erased after %v", g.now-startTime)
						}
					}
					g.requireEqualInboxes()
					require.Zero(t, g.findLeader().GetInboxTotals())
				})
			}
		}
	}
}

func TestSweepsStartDuringShortTermsWithoutAStoredCursor(t *testing.T) {
	g := startTestGroup(t)
	g.populate(0, 1)
	g.commitChange(0, buildChange(inbox.Acknowledge, 1, 0))
	g.requireEqualInboxes()
	for _, m := range g.members {
		m.store.state.SweepCursor = sweepCursor{}
	}
	g.run(time.Millisecond)
	for range 15 {
		electionFaults["pause"](g)
		g.run(20 * time.Second)
	}
	require.Zero(t, g.findLeader().GetInboxTotals())
}
