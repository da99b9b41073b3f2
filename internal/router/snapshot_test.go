package router

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestKilledSpinesTellAnEmptiedGroupOfItsLoss(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	spines, members := c.ListRouters(topology.Spine), c.ListRouters(topology.Lighthouse)
	c.waitUntil(func() bool {
		const emptySnapshotSize = 18
		info, err := os.Stat(filepath.Join(spines[0].GetDataPath(), spineSnapshotFile))
		return err == nil && info.Size() > emptySnapshotSize
	})
	c.Kill(spines...)
	c.Kill(members...)
	require.NoError(t, c.Wipe(members...))
	require.NoError(t, c.Restart(spines...))
	require.NoError(t, c.Restart(members[1:]...))
	startTime, instance := clock.Now(), c.restartWithClockOffset(members[0], new(atomic.Int64))
	c.waitUntil(func() (knowsLoss bool) {
		instance.loop.Call(t.Context(), func() { knowsLoss = instance.replica.IsLossRecent(startTime) })
		return knowsLoss
	})
}
