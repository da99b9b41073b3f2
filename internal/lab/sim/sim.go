package sim

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
	"github.com/vanterra/mist/internal/lab/sim/accessnet"
	"github.com/vanterra/mist/internal/lab/sim/shard"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// skewInterval is how often a shard records the bound on its clock error.
const skewInterval = 2 * time.Second

// Options configures a run.
type Options struct {
	Workload *workload.Workload
	// Manifest describes the network. Cluster is set as well if this process runs the routers, or in RunHost some of them.
	Manifest *cluster.Manifest
	Cluster  *cluster.Cluster
	// Shard is nil for a run on one machine. Run and RunHost set its Fingerprint and what concerns hosts.
	Shard *shard.Config
	// History, if set, receives the history. Progress receives a line every few seconds.
	History, Progress io.Writer
	// Audit examines the local routers after the last phase: AuditSampleSize of each level, or all if
	// that is zero.
	Audit           bool
	AuditSampleSize int
	// SecretsPath, if set, receives the phones' secrets before the first phase and after the roll call.
	SecretsPath string
}

// InputError marks an error that the workload or the options caused.
type InputError struct{ error }

// Result is the outcome of a run.
type Result struct {
	Report *report.Report
	// Check is nil for a shard, whose history can only be checked together with the others.
	Check *checker.Result
	// Audit is nil unless Options.Audit is set.
	Audit *audit.Result
	// Violations samples the violations that a shard's phones observed. Report.Violations counts them all.
	Violations []string
}

// Print writes the readable summary.
func (r *Result) Print(output io.Writer) {
	r.Report.Print(output)
	if r.Audit != nil {
		r.Audit.Print(output)
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(output, "VIOLATION", violation)
	}
	if r.Check == nil {
		fmt.Fprintln(output, "These figures cover one shard or host. Run `mist check` on the histories of all shards.")
		return
	}
	r.Check.Print(output)
}

// controller is the state of Run.
type controller struct {
	*world
	options Options
	// probes holds the addresses that only probed a portal.
	probes audit.Secrets

	// eventsStarted is closed when the last event has started.
	eventsStarted chan struct{}
	progressMutex sync.Mutex
	nextProgress  clock.Time
	// samples holds the measurements at the start of the setup, of each phase and of the drain.
	samples  []sample
	traffic  trafficMeter
	result   Result
	warnings []string
	// measurements stays empty in a shard, whose history holds them.
	measurements []report.Measurements
	// failedRouters holds those that a fault has stopped or partitioned, in a run with hosts.
	failedRouters    map[*cluster.Router]bool
	floodPacketCount atomic.Int64
}

// Run registers the phones, runs the phases, drains, makes the roll call and checks the history. An
// error caused by the workload or the options is an InputError.
func Run(ctx context.Context, options Options) (*Result, error) {
	symbols := new(history.Symbols)
	c, err := newController(ctx, options, symbols)
	if err != nil {
		return nil, err
	}
	if c.member != nil {
		defer c.member.Close()
	}

	builder, promises := report.NewBuilder(symbols), checker.New(symbols)
	observers := []observer{builder}
	if c.member == nil {
		observers = append(observers, promises)
	}
	flushHistory := func() error { return nil }
	if options.History != nil {
		writer := history.NewWriter(options.History, symbols, func(index history.Identity) string { return c.identityKeys[index].String() })
		observers, flushHistory = append(observers, writer), writer.Flush
	}
	if err := errors.Join(c.runWorkers(ctx, symbols, observers), flushHistory()); err != nil {
		return nil, err
	}

	c.result.Report = builder.Finish()
	c.result.Report.AddMeasurements(c.measurements...)
	if c.member == nil {
		c.result.Check = new(promises.Finish())
		c.result.Report.Violations = c.result.Check.Count
		return &c.result, nil
	}
	for _, worker := range c.workers {
		c.result.Report.Violations += worker.counters.violationCount
		c.result.Violations = append(c.result.Violations, worker.counters.violationSamples...)
	}
	return &c.result, nil
}

func newController(ctx context.Context, options Options, symbols *history.Symbols) (*controller, error) {
	cache, err := options.Manifest.ReadDirectoryCache()
	if err != nil {
		return nil, InputError{err}
	}
	directory := cache.Directory
	authority, err := options.Manifest.ReadAuthority()
	if err == nil {
		err = errors.Join(checkPortalAddresses(directory), checkWorkload(&options, directory))
	}
	if err != nil {
		return nil, InputError{err}
	}
	c, nonce := &controller{options: options, eventsStarted: make(chan struct{}), failedRouters: map[*cluster.Router]bool{}}, rand.Text()
	var member *shard.Member
	if options.Shard != nil {
		config := *options.Shard
		config.HostCount = len(options.Manifest.TunnelHosts)
		config.Fingerprint = sha256.Sum256(fmt.Append(nil, *options.Workload, directory.Authorities, len(directory.Regions)))
		fmt.Fprintf(options.Progress, "joining the coordinator at %s\n", config.Coordinator)
		member, err = shard.Join(ctx, config)
		if err != nil {
			return nil, err
		}
		nonce = member.Nonce
	}
	c.world = newWorld(options.Workload, cache, authority.GetIssuingKey(), nonce, symbols)
	if !c.isHost() {
		c.createPopulation()
	}
	if options.Shard != nil {
		c.member, c.shardIndex, c.shardCount, c.origin = member, options.Shard.Index, options.Shard.Count, member.Origin
	}
	return c, nil
}

func checkPortalAddresses(directory *topology.Directory) error {
	for _, region := range directory.Regions {
		for index := range region.Portals {
			if _, found := accessnet.FindAddress(&region.Portals[index]); !found {
				return fmt.Errorf("a portal of region %q has no IPv4 address, which simulated phones need", region.Name)
			}
		}
	}
	return nil
}

// runWorkers returns after the workers have stopped and the observers have seen every event.
func (c *controller) runWorkers(ctx context.Context, symbols *history.Symbols, observers []observer) error {
	for index, identities := range c.assignIdentities() {
		worker, err := newWorker(c.world, index, identities)
		if err != nil {
			return err
		}
		defer worker.close()
		c.workers = append(c.workers, worker)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer c.closePushAgents()
	defer cancel(nil)
	if err := c.waitForHosts(ctx); err != nil {
		return err
	}
	if err := c.connectPushServices(ctx, cancel); err != nil {
		return err
	}
	var recording, working sync.WaitGroup
	c.recorder = newRecorder(c.origin, symbols, len(c.workers), observers)
	recording.Go(c.recorder.runLoop)
	if c.member != nil {
		c.recordSkew()
		working.Go(func() { c.recordSkewPeriodically(ctx) })
		working.Go(func() { c.applyUpdatesPeriodically(ctx) })
	}
	for _, worker := range c.workers {
		working.Go(worker.runLoop)
	}

	err := c.runSteps(ctx)
	if err == nil {
		c.closePushAgents() // The push services stop after this barrier.
		err = c.waitForHosts(ctx)
	}
	if err == nil {
		err = c.recordMeasurements()
	}

	cancel(nil)
	for _, worker := range c.workers {
		worker.isStopped.Store(true)
	}
	working.Wait()
	c.recorder.finish()
	recording.Wait()
	return err
}

// runOnWorkers runs command on the goroutine of every worker, and waits for all of them.
func (c *controller) runOnWorkers(command func(*worker)) {
	var pending sync.WaitGroup
	for _, worker := range c.workers {
		pending.Add(1)
		worker.commands <- func() {
			command(worker)
			pending.Done()
		}
	}
	pending.Wait()
}

// recordSkew records the bound on this shard's clock error until the next call is overdue.
func (c *controller) recordSkew() {
	c.recorder.submitNote(history.KindShard, history.Note{
		Name: fmt.Sprintf("%d/%d", c.shardIndex+1, c.shardCount), ShardCount: c.shardCount, ClockSkew: c.member.GetSkewBound(2 * skewInterval),
	}, 0)
}

func (c *controller) recordSkewPeriodically(ctx context.Context) {
	for sleepUntil(ctx, clock.Now().Add(skewInterval)) == nil {
		c.recordSkew()
	}
}
