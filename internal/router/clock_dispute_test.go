package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/core/node"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const clockError = 72 * time.Hour

func (c *testCluster) restartWithClockError(router *cluster.Router) *Router {
	var offset atomic.Int64
	offset.Store(int64(clockError))
	return c.restartWithClockOffset(router, &offset)
}

func (c *testCluster) waitForDispute(instance *Router, isExpected func(node.ClockDispute) bool) {
	c.waitUntil(func() (isMet bool) {
		instance.loop.Call(c.t.Context(), func() { isMet = isExpected(instance.environment.Network.GetClockDispute()) })
		return isMet
	})
}

// requireLoginDuringDispute logs a phone in once the neighbors of instance dispute its clock.
func (c *testCluster) requireLoginDuringDispute(instance *Router) {
	isDisputed := func(dispute node.ClockDispute) bool { return dispute != node.ClockDispute{} }
	c.waitForDispute(instance, isDisputed)
	localphonetest.LogIn(c.t, c.Cluster, "Bob", client.Options{})
	c.waitForDispute(instance, isDisputed)
}

func TestGroupAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	members := c.ListRouters(topology.Lighthouse)
	c.Kill(c.ListRouters(topology.Spine)[1], members[2])
	c.waitForStatus(members[0], func(report *status.Report) bool { return report.Metrics["mist_registry_witnessed"] == 1 })
	c.requireLoginDuringDispute(c.restartWithClockError(members[0]))
}

func TestOnlyRelayAcceptsRegistrationsDespiteAnUncorrectedClockErrorOfDays(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	c.Kill(c.ListRouters(topology.Relay)[1], c.ListRouters(topology.Spine)[1], c.ListRouters(topology.Portal)[1])
	c.requireLoginDuringDispute(c.restartWithClockError(c.relay))
}

func TestLighthouseWithARightClockAcceptsRegistrationsIfHalfOfAllClocksAreWrong(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	spines, members := c.ListRouters(topology.Spine), c.ListRouters(topology.Lighthouse)
	c.Kill(spines[1])
	c.restartWithClockError(spines[0])
	c.restartWithClockError(members[0])
	c.requireLoginDuringDispute(c.restartWithClockOffset(members[1], new(atomic.Int64)))
}

func TestCoreReadsTheClockDisputeOfItsRouter(t *testing.T) {
	c := startCluster(t, cluster.Options{})
	members := c.ListRouters(topology.Lighthouse)
	c.Kill(members[2], c.ListRouters(topology.Spine)[1]) // Too few neighbors remain for a correction.
	var offset atomic.Int64
	instance := c.restartWithClockOffset(members[0], &offset)
	c.waitForStatus(members[0], func(report *status.Report) bool { return report.HealthyNeighborCount == 2 })
	for _, step := range []time.Duration{0, clockError, -clockError, 0} {
		offset.Store(int64(step))
		c.waitForDispute(instance, func(dispute node.ClockDispute) bool {
			return dispute.IsContradicted == (step != 0) && (dispute.MaxLead-dispute.MaxLag).Round(time.Hour) == step
		})
	}
}
