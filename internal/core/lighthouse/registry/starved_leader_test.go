package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// The design load of a group needs under a fifth of a CPU, so an idle follower could serve it.
func TestStarvedLeaderHandsOverAtTheDesignLoad(t *testing.T) {
	knownissue.ExpectFailure(t, "the starved leader keeps its role", func(t *testing.T) {
		const requestInterval = time.Second / 480
		g, leader, first, second := startRegisteredGroup(t)
		starveMembers(leader)
		for number := 0; number < int(4*timing.LeaderStarvationTimeout/requestInterval) && leader.IsLeader(); number++ {
			leader.submit(g.buildRequest(2+number, 0, 1))
			g.run(requestInterval)
		}
		require.False(t, leader.IsLeader(), "the starved leader keeps its role")
		g.waitUntil(func() bool { return first.IsLeader() || second.IsLeader() })
	})
}
