package router

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/core/lighthouse/registry"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/handle"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// restartWithClockOffset replaces the process of router with an instance whose system clock is off by offset nanoseconds.
func (c *testCluster) restartWithClockOffset(router *cluster.Router, offset *atomic.Int64) *Router {
	c.Kill(router)
	loaded, err := bundle.Load(router.GetConfigPath(), time.Now())
	require.NoError(c.t, err)
	instance, err := New(loaded, Options{LogOutput: io.Discard, readSystemClock: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }})
	require.NoError(c.t, err)
	stopped := make(chan error)
	go func() { stopped <- instance.Run(c.t.Context()) }()
	c.t.Cleanup(func() { require.NoError(c.t, <-stopped) })
	return instance
}

func TestTwoLighthousesWithWrongClocksUseTheirNeighborsVersionFloor(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{-4 * time.Minute, time.Hour} {
		t.Run(duration.String(), func(t *testing.T) {
			c := startCluster(t, cluster.Options{})
			var offset atomic.Int64
			offset.Store(int64(duration))
			startTime, members := time.Now(), c.ListRouters(topology.Lighthouse)
			instances := []*Router{c.restartWithClockOffset(members[0], &offset), c.restartWithClockOffset(members[1], &offset)}
			for _, instance := range instances {
				c.waitUntil(func() (isRight bool) {
					instance.loop.Call(t.Context(), func() {
						floorTime := time.Unix(int64(instance.replica.GetVersionFloor(new(identity.ID))/registry.DeviceVersionGap), 0)
						isRight = instance.replica.IsComplete() && startTime.Sub(floorTime) < time.Minute && time.Until(floorTime) < time.Minute
					})
					return isRight
				})
			}
		})
	}
}

func TestRouterWithAWrongClockUsesItsNeighborsTime(t *testing.T) {
	const day = 24 * time.Hour
	c := startCluster(t, cluster.Options{})
	var offset atomic.Int64
	offset.Store(int64(3 * day))
	instance := c.restartWithClockOffset(c.ListRouters(topology.Lighthouse)[0], &offset)

	sealsInCurrentEpoch := func() bool {
		sealed := make([]byte, handle.Overhead)
		instance.loop.Call(t.Context(), func() {
			instance.keyClock.Update(clock.Now())
			instance.keyring.Seal(sealed, handle.KindReply, nil)
		})
		return int8(sealed[1]-byte(bundle.GetEpoch(time.Now(), instance.configuration.Load().View.HandleEpoch))+1)/2 == 0
	}
	c.waitUntil(sealsInCurrentEpoch)
	for _, step := range []time.Duration{400 * day, -3 * day, 3 * day, 0} {
		offset.Store(int64(step))
		var wallTime time.Time
		require.True(t, instance.loop.Call(t.Context(), func() { wallTime = instance.environment.ReadWallClock() }))
		require.WithinDuration(t, time.Now(), wallTime, timing.MaxClockSkew, "offset %s", step)
		require.True(t, sealsInCurrentEpoch(), "offset %s", step)
	}
}
