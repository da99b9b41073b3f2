package router

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestRouterWithAWrongClockUsesItsNeighborsTime(t *testing.T) {
	const day = 24 * time.Hour
	c := startCluster(t, cluster.Options{})
	lighthouse := c.ListRouters(topology.Lighthouse)[0]
	c.Kill(lighthouse)
	loaded, err := bundle.Load(lighthouse.GetConfigPath(), time.Now())
	require.NoError(t, err)
	var offset atomic.Int64
	offset.Store(int64(3 * day))
	instance, err := New(loaded, Options{LogOutput: io.Discard, readSystemClock: func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }})
	require.NoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- instance.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })

	sealsInCurrentEpoch := func() bool {
		var header []byte
		instance.loop.Call(t.Context(), func() { header = slices.Clone(instance.keyring.ListHeaders()[0]) })
		return header != nil && int8(header[1]-byte(bundle.GetEpoch(time.Now(), loaded.View.HandleEpoch))+1)/2 == 0
	}
	c.waitUntil(sealsInCurrentEpoch)
	for _, step := range []time.Duration{400 * day, -3 * day, 3 * day, 0} {
		offset.Store(int64(step))
		require.WithinDuration(t, time.Now(), instance.environment.ReadWallClock(), timing.MaxClockSkew, "offset %s", step)
		for range 2 { // The control goroutine checks the epoch between two tasks.
			require.NoError(t, instance.runOnControl(t.Context(), func(context.Context) error { return nil }))
		}
		require.True(t, sealsInCurrentEpoch(), "offset %s", step)
	}
}
