package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/lab/sim/shard"
	"github.com/vanterra/mist/internal/protocol/clock"
)

const (
	// laterBarrierCount is the number of times that drainCalls and runRollCall wait for the other shards.
	laterBarrierCount = 4
	// maxFailuresPerHost bounds the audit findings that a host lists.
	maxFailuresPerHost = 10
)

// RunHost is Run for options.Cluster, which is one host's share of a network with emulated links. It has no phones. It takes
// only the start time from the coordinator, and applies its own copy of the workload's events to its own routers and links.
// Its measurements go into the history of the first shard.
func RunHost(ctx context.Context, options Options, coordinator string) (*Result, error) {
	options.Shard = &shard.Config{Index: options.Manifest.FindTunnelHost(options.Cluster.Host), IsHost: true, Coordinator: coordinator}
	c, err := newController(ctx, options, new(history.Symbols))
	if err != nil {
		return nil, err
	}
	defer c.member.Close()
	if err := c.waitForHosts(ctx); err != nil {
		return nil, err
	}
	c.takeSample(ctx)
	start, err := c.agreeOnStart(ctx)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	eventContext, stopEvents := context.WithCancel(ctx)
	group.Go(func() error { return c.runEvents(eventContext, start) })
	group.Go(func() error {
		defer stopEvents()
		return c.followShards(ctx, start)
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	c.result.Report = &report.Report{Warnings: c.warnings}
	return &c.result, nil
}

func (c *controller) isHost() bool { return c.options.Shard != nil && c.options.Shard.IsHost }

// hasHosts reports whether the routers are run by RunHost.
func (o *Options) hasHosts() bool { return o.Shard != nil && o.Manifest.TunnelHosts != nil }

// getLocalManifest returns the manifest whose routers have their directories on this machine.
func (c *controller) getLocalManifest() *cluster.Manifest {
	if c.isHost() {
		return c.options.Cluster.Manifest
	}
	return c.options.Manifest
}

// waitForHosts precedes the setup, when every router must be ready, and follows the last step, when every host must have submitted its result.
func (c *controller) waitForHosts(ctx context.Context) (err error) {
	if c.options.hasHosts() {
		c.printLine("waiting for %d hosts and all shards", len(c.options.Manifest.TunnelHosts))
		_, err = c.waitForShards(ctx)
	}
	return err
}

// followShards measures the phases, audits the routers while the shards drain, and returns when the run has ended.
func (c *controller) followShards(ctx context.Context, start clock.Time) error {
	if err := sleepUntil(ctx, start); err != nil {
		return err
	}
	c.takeSample(ctx)
	for _, phase := range c.load.Phases {
		start = start.Add(phase.Duration)
		if err := sleepUntil(ctx, start); err != nil {
			return err
		}
		c.takeSample(ctx)
	}
	var auditing errgroup.Group
	auditing.Go(func() error { return c.auditRouters(ctx) })
	var err error
	for count := 0; count < laterBarrierCount && err == nil; count++ {
		_, err = c.waitForShards(ctx)
	}
	if err := errors.Join(err, auditing.Wait()); err != nil {
		return err
	}
	encoded, err := json.Marshal(c.collectHostMeasurements())
	if err != nil {
		return err
	}
	c.member.SubmitResult(encoded)
	return c.waitForHosts(ctx)
}

func (c *controller) collectHostMeasurements() report.Measurements {
	measured := c.collectMeasurements()
	if err := c.options.Cluster.CheckProcesses(); err != nil {
		measured.Failures = append(measured.Failures, fmt.Sprint(c.getMessagePrefix(), err))
	}
	if audited := c.result.Audit; audited != nil {
		for _, finding := range audited.Findings[:min(len(audited.Findings), maxFailuresPerHost)] {
			measured.Failures = append(measured.Failures, fmt.Sprint(c.getMessagePrefix(), "audit: ", finding))
		}
	}
	return measured
}
