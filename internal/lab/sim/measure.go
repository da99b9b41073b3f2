package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/lab/backbone"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// sample is the measurement at a boundary between phases. Its counts are cumulative, except health.
type sample struct {
	routers map[topology.Level]cluster.Usage
	// health covers the time since the previous sample.
	health                      generatorHealth
	socketDrops                 int
	cpuTime, pushGatewayCPUTime time.Duration
	maxRSSBytes                 int64
	floodPacketCount            int64
	links                       report.Links
	discards                    map[string]int64
	emulator                    backbone.Counts
}

func (c *controller) takeSample(ctx context.Context) {
	current := sample{floodPacketCount: c.floodPacketCount.Load()}
	if c.options.Cluster != nil {
		current.routers, current.emulator = c.options.Cluster.ReadUsage(), c.options.Cluster.GetEmulatorCounts()
		current.pushGatewayCPUTime = c.options.Cluster.ReadPushGatewayCPUTime()
	} else {
		current.routers = c.options.Manifest.ReadUsage()
	}
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Fails only on a bad argument.
	current.cpuTime, current.maxRSSBytes = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), usage.Maxrss<<10

	healths, accessLinks := make([]generatorHealth, len(c.workers)), make([]report.Links, len(c.workers))
	current.socketDrops = c.sumOverWorkers(func(w *worker) int {
		healths[w.index], w.counters.generatorHealth = w.counters.generatorHealth, generatorHealth{}
		accessLinks[w.index].Access = report.Traffic{Bytes: w.network.ByteCount, Packets: w.network.PacketCount}
		return int(w.socket.GetReceiveDrops()) + int(w.socket.SendFailures)
	})
	c.traffic.readRouters(ctx, c.getLocalManifest().GetRouters())
	current.links, current.discards = c.traffic.getTotal()
	for index := range c.workers {
		current.health.add(healths[index])
		current.links.Add(accessLinks[index])
	}
	c.samples = append(c.samples, current)
}

// collectMeasurements returns what the history's calls do not show. The phases have ended.
func (c *controller) collectMeasurements() report.Measurements {
	measured := report.Measurements{RouterCount: c.options.Manifest.RouterCount, Phases: []report.PhaseMeasurements{c.describeUsage(c.samples[0], c.samples[1])}}
	for index, phase := range c.load.Phases {
		before, after := c.samples[index+1], c.samples[index+2]
		usage := c.describeUsage(before, after)
		usage.Skipped = c.sumOverWorkers(func(w *worker) int { return w.counters.skipped[index] })
		measured.Phases = append(measured.Phases, usage)
		// A few late arrivals cannot move a ring success of 99.9%.
		if health, drops := after.health, after.socketDrops-before.socketDrops; health.lateCount*1000 > health.arrivalCount || drops > 0 {
			c.addWarning("the simulator did not keep up in phase %q: %d of %d arrivals started more than %v late (at most %v), and its sockets dropped %d packets",
				phase.Name, health.lateCount, health.arrivalCount, lateThreshold, health.maxLag.Round(time.Millisecond), drops)
		}
		c.checkEmulator(phase.Name, after.emulator.Subtract(before.emulator))
	}
	if count := c.sumOverWorkers(func(w *worker) int { return w.counters.unverifiedCount }); count > 0 {
		c.addWarning("the roll call gave up on %d identities after %d tries that were refused or found no caller", count, maxRollCallAttempts)
	}
	if audited := c.result.Audit; audited != nil {
		measured.Audit = &report.Audit{Routers: audited.RouterCount, Findings: len(audited.Findings)}
	}
	measured.Warnings = c.warnings
	return measured
}

// recordMeasurements gives a run on one machine its measurements, and writes those of a shard and of the hosts into the history.
func (c *controller) recordMeasurements() error {
	measured := c.collectMeasurements()
	if c.member == nil {
		c.measurements = append(c.measurements, measured)
		return nil
	}
	encoded, err := json.Marshal(measured)
	for _, result := range append([][]byte{encoded}, c.member.ListResults()...) {
		c.recorder.submitNote(history.KindMeasurements, history.Note{Name: string(result)}, 0)
	}
	return err
}

// checkEmulator warns if more than 1% of a phase's datagrams were late, or any was lost unintentionally.
func (c *controller) checkEmulator(phaseName string, counts backbone.Counts) {
	if counts.Late*100 > counts.Datagrams || counts.Overflows > 0 {
		c.addWarning("the link emulator did not keep up in phase %q: %d of %d datagrams left more than %v late, and its buffers dropped %d",
			phaseName, counts.Late, counts.Datagrams, backbone.MaxLateness, counts.Overflows)
	}
}

func (c *controller) addWarning(format string, arguments ...any) {
	c.warnings = append(c.warnings, c.getMessagePrefix()+fmt.Sprintf(format, arguments...))
}

// getMessagePrefix names this process among those of a run on several machines.
func (c *controller) getMessagePrefix() string {
	switch {
	case c.member == nil:
		return ""
	case c.isHost():
		return fmt.Sprintf("host %s: ", c.options.Cluster.Host)
	default:
		return fmt.Sprintf("shard %d: ", c.shardIndex+1)
	}
}

func (c *controller) describeUsage(before, after sample) report.PhaseMeasurements {
	phase := report.PhaseMeasurements{
		RouterCPUSeconds: collectLevels(func(level topology.Level) float64 {
			// The routers of a running cluster may restart, which resets their accounting.
			return max(0, after.routers[level].CPUTime-before.routers[level].CPUTime).Seconds()
		}),
		RouterRSSBytes:        collectLevels(func(level topology.Level) int64 { return after.routers[level].RSSBytes }),
		PushGatewayCPUSeconds: (after.pushGatewayCPUTime - before.pushGatewayCPUTime).Seconds(),
		Links:                 after.links.Subtract(before.links), RouterDiscards: map[string]int64{},
	}
	for reason, count := range after.discards {
		if count > before.discards[reason] {
			phase.RouterDiscards[reason] = count - before.discards[reason]
		}
	}
	toMilliseconds := func(duration time.Duration) float64 { return duration.Seconds() * 1000 }
	phase.Generator = map[string]float64{
		"workers":            float64(len(c.workers)),
		"cpu_seconds":        (after.cpuTime - before.cpuTime).Seconds(),
		"max_rss_bytes":      float64(after.maxRSSBytes),
		"mean_lag_ms":        toMilliseconds(after.health.totalLag) / float64(max(1, after.health.arrivalCount)),
		"max_lag_ms":         toMilliseconds(after.health.maxLag),
		"late_arrivals":      float64(after.health.lateCount),
		"max_socket_wait_ms": toMilliseconds(after.health.maxSocketWait),
		"flood_packets":      float64(after.floodPacketCount - before.floodPacketCount),
		"socket_drops":       float64(after.socketDrops - before.socketDrops),
	}
	if counts := after.emulator.Subtract(before.emulator); counts.Datagrams > 0 {
		phase.Generator["emulator_datagrams"] = float64(counts.Datagrams)
		phase.Generator["emulator_late_datagrams"] = float64(counts.Late)
		phase.Generator["emulator_uplink_bytes"] = float64(counts.UplinkBytes)
		phase.Generator["emulator_overflows"] = float64(counts.Overflows)
		if counts.LostBundles > 0 {
			phase.Generator["emulator_lost_bundles"] = float64(counts.LostBundles)
		}
	}
	return phase
}

func collectLevels[T int64 | float64](getValue func(topology.Level) T) report.Levels[T] {
	return report.Levels[T]{
		Portal: getValue(topology.Portal), Relay: getValue(topology.Relay), Spine: getValue(topology.Spine), Lighthouse: getValue(topology.Lighthouse),
	}
}
