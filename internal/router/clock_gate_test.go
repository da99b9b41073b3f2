package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/knownissue"
)

// isGateClosedAfterRestart restarts the first router of level with clockError, beside too few neighbors for a correction, and
// checks its gate. Of lighthouses it then restarts the second, whose clock is right, and checks that one's gate.
func isGateClosedAfterRestart(t *testing.T, level topology.Level, clockError time.Duration) (isClosed bool) {
	c := startCluster(t, cluster.Options{})
	members := c.ListRouters(level)
	c.Kill(members[len(members)-1], c.ListRouters(topology.Spine)[1], c.ListRouters(topology.Portal)[1])
	var offset atomic.Int64
	offset.Store(int64(clockError))
	observed := members[0]
	instance := c.restartWithClockOffset(observed, &offset)
	if level == topology.Lighthouse {
		firstID := instance.configuration.Load().View.Self.ID
		observed = members[1]
		instance = c.restartWithClockOffset(observed, new(atomic.Int64))
		// A simulated clockError shows in announcements, but not in handshakes.
		c.waitUntil(func() bool {
			var sampleTime clock.Time
			instance.loop.Call(t.Context(), func() { _, sampleTime = instance.connector.Clocks.GetAnnouncedOrigin(firstID) })
			return sampleTime != 0
		})
	}
	c.waitForStatus(observed, func(report *status.Report) bool { return report.HealthyNeighborCount == 2 })
	instance.loop.Call(t.Context(), func() { isClosed = instance.clockGate.isClosed() })
	return isClosed
}

func TestClockErrorOfMinutesStopsNoRegistration(t *testing.T) {
	t.Parallel()
	for _, level := range []topology.Level{topology.Relay, topology.Lighthouse} {
		t.Run(level.String(), func(t *testing.T) {
			require.False(t, isGateClosedAfterRestart(t, level, 6*time.Minute), "the router drops registrations")
		})
	}
}

func TestGroupAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays(t *testing.T) {
	knownissue.ExpectFailure(t, "the router drops registrations", func(t *testing.T) {
		require.False(t, isGateClosedAfterRestart(t, topology.Lighthouse, 72*time.Hour), "the router drops registrations")
	})
}

func TestOnlyRelayAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays(t *testing.T) {
	knownissue.ExpectFailure(t, "the router drops registrations", func(t *testing.T) {
		require.False(t, isGateClosedAfterRestart(t, topology.Relay, 72*time.Hour), "the router drops registrations")
	})
}

func TestLighthouseWithARightClockAcceptsRegistrationsIfHalfOfAllClocksAreWrong(t *testing.T) {
	knownissue.ExpectFailure(t, "the router drops registrations", func(t *testing.T) {
		c := startCluster(t, cluster.Options{})
		spines, members := c.ListRouters(topology.Spine), c.ListRouters(topology.Lighthouse)
		c.Kill(spines[1])
		var offset atomic.Int64
		offset.Store(int64(72 * time.Hour))
		c.restartWithClockOffset(spines[0], &offset)
		c.restartWithClockOffset(members[0], &offset)
		instance := c.restartWithClockOffset(members[1], new(atomic.Int64))
		var isClosed bool
		c.waitUntil(func() (isConclusive bool) {
			instance.loop.Call(t.Context(), func() {
				clocks, neighbors := &instance.connector.Clocks, instance.configuration.Load().View.Neighbors
				sampleCount := clocks.GetSampleCount()
				isClosed = instance.clockGate.isClosed()
				// A handshake does not show the simulated error, and replaces the sample of an earlier announcement.
				now, origin := clock.Now(), getOrigin(time.Now())
				isConclusive = clocks.CountSupporters(neighbors, now, origin) == 1 && clocks.CountSupporters(neighbors, now, origin.Add(72*time.Hour)) == 2 &&
					clocks.GetOffset(neighbors, now, time.Now()) < -time.Hour && clocks.GetSampleCount() == sampleCount
			})
			return isConclusive
		})
		require.False(t, isClosed, "the router drops registrations")
	})
}

// A leader transfers its leadership by this value, and node.GetClockDispute hides a Network that does not provide it.
func TestCoreReadsTheClockDisputeOfItsRouter(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	members := c.ListRouters(topology.Lighthouse)
	c.Kill(members[2], c.ListRouters(topology.Spine)[1]) // Too few neighbors remain for a correction.
	var offset atomic.Int64
	instance := c.restartWithClockOffset(members[0], &offset)
	waitForDispute := func(expected node.ClockDispute) {
		c.waitUntil(func() (isExpected bool) {
			instance.loop.Call(t.Context(), func() { isExpected = node.GetClockDispute(instance.environment.Network) == expected })
			return isExpected
		})
	}
	c.waitForStatus(members[0], func(report *status.Report) bool { return report.HealthyNeighborCount == 2 })
	waitForDispute(node.ClockUndisputed)
	offset.Store(int64(72 * time.Hour))
	waitForDispute(node.ClockContradicted)
	offset.Store(0)
	waitForDispute(node.ClockUndisputed)
}
