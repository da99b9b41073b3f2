package sim

import (
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const (
	pollInterval     = 100 * time.Millisecond
	progressInterval = 5 * time.Second
	// startDelay lets every worker of every shard learn the start of the first phase before it comes.
	startDelay, shardStartDelay = 200 * time.Millisecond, 2 * time.Second
	// stallTimeout ends a step that has made no progress. It exceeds the delay after which the checker
	// counts a hang-up as lost.
	stallTimeout = 70 * time.Second
	// minDrainRate is the least number of hang-ups per second in the drain.
	minDrainRate = 2000
)

func (c *controller) runSteps(ctx context.Context) error {
	c.probePortals(ctx)
	if err := c.registerPhones(ctx); err != nil {
		return err
	}
	if err := c.saveSecrets(time.Time{}); err != nil {
		return err
	}
	start, err := c.agreeOnStart(ctx)
	if err != nil {
		return err
	}
	c.schedulePhases(start)

	// Routers may recover after the last phase, so the events continue until the run ends.
	group, ctx := errgroup.WithContext(ctx)
	eventContext, stopEvents := context.WithCancel(ctx)
	group.Go(func() error { return c.runEvents(eventContext, start) })
	for index := range c.load.Floods {
		if index%c.shardCount == c.shardIndex {
			group.Go(func() error { return c.runFlood(ctx, index, start) })
		}
	}
	group.Go(func() error {
		defer stopEvents()
		if err := c.runPhases(ctx, start); err != nil {
			return err
		}
		if err := c.drainCalls(ctx); err != nil {
			return err
		}
		if err := c.runRollCall(ctx); err != nil {
			return err
		}
		return c.saveSecrets(time.Now())
	})
	return group.Wait()
}

// agreeOnStart returns the start of the first phase.
func (c *controller) agreeOnStart(ctx context.Context) (clock.Time, error) {
	start, err := c.waitForShards(ctx)
	if c.member != nil {
		start = start.Add(shardStartDelay)
	}
	return start.Add(startDelay + c.getDialLead()), err
}

// waitForShards returns the time at which the last shard reached this point.
func (c *controller) waitForShards(ctx context.Context) (clock.Time, error) {
	if c.member == nil {
		return clock.Now(), ctx.Err()
	}
	return c.member.WaitForAll(ctx)
}

func (c *controller) registerPhones(ctx context.Context) error {
	c.takeSample(ctx)
	if HasAction(c.load, cluster.ActionRestore) {
		// A disk from the middle of the setup lacks acknowledged registrations in every workload.
		if _, err := c.waitUntilZero(ctx, "phones to register before the disks are saved", stallTimeout, func(w *worker) int {
			return max(0, len(w.users)/2-w.setup.registeredCount)
		}); err != nil {
			return err
		}
		if err := c.options.Cluster.SaveDisks(); err != nil {
			return err
		}
	}
	remaining, err := c.waitUntilZero(ctx, "phones to register", stallTimeout, func(w *worker) int {
		return len(w.users) - w.setup.registeredCount + w.setup.awakeSleeperCount
	})
	if err == nil && remaining > 0 {
		return fmt.Errorf("%d phones have not registered or suspended, and none has for %v", remaining, stallTimeout)
	}
	return err
}

// schedulePhases hands the whole schedule to the workers and the recorder in advance, so that no
// phase depends on when the controller gets a CPU.
func (c *controller) schedulePhases(start clock.Time) {
	end := start
	for _, phase := range c.load.Phases {
		c.recorder.submitNote(history.KindPhase, history.Note{Name: phase.Name}, end)
		end = end.Add(phase.Duration)
		c.phaseEnds = append(c.phaseEnds, end)
	}
	c.recorder.submitNote(history.KindPhase, history.Note{Name: history.PhaseDrain}, end)
	c.runOnWorkers(func(w *worker) { w.startGenerators(start) })
}

func (c *controller) runPhases(ctx context.Context, start clock.Time) error {
	if err := sleepUntil(ctx, start); err != nil {
		return err
	}
	c.takeSample(ctx)
	for index, end := range c.phaseEnds {
		for next := start; next < end; {
			next = min(end, next.Add(progressInterval))
			if err := sleepUntil(ctx, next); err != nil {
				return err
			}
			if next == end {
				c.takeSample(ctx)
			}
			c.printProgress("%s %.0f/%.0f s: %d attempts and %d ringbacks so far", c.load.Phases[index].Name, next.Sub(start).Seconds(), end.Sub(start).Seconds(),
				c.sumOverWorkers(func(w *worker) int { return w.counters.attemptCount }),
				c.sumOverWorkers(func(w *worker) int { return w.counters.ringbackCount }))
		}
		start = end
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-c.eventsStarted:
	}
	return c.auditRouters(ctx)
}

func countCalls(w *worker) int { return len(w.calls) }

// drainCalls waits for the attempts, calls and logins in progress. The hang-ups come at twice the
// call rate of the last phase, which is less load than that phase.
func (c *controller) drainCalls(ctx context.Context) error {
	rate := max(minDrainRate, 2*c.load.Phases[len(c.load.Phases)-1].CallsPerSecond) / float64(c.shardCount)
	callCount := c.sumOverWorkers(countCalls) / 2
	c.printProgress("drain: %d calls and attempts are in progress", callCount)
	duration := time.Duration(float64(callCount) / rate * float64(time.Second))
	c.runOnWorkers(func(w *worker) { w.startDrain(duration) })

	end := c.phaseEnds[len(c.phaseEnds)-1]
	if _, err := c.waitUntilZero(ctx, "ms of overdue arrivals to start", stallTimeout, func(w *worker) int {
		return int(math.Ceil(max(0, end.Sub(w.getNextArrival())).Seconds() * 1000 / float64(len(c.workers))))
	}); err != nil {
		return err
	}
	if _, err := c.waitUntilZero(ctx, "phones to reboot", c.getLongestPowerCut()+stallTimeout, func(w *worker) int {
		return w.counters.pendingReboots
	}); err != nil {
		return err
	}
	// A second round ends what the first left, and what other shards have started meanwhile.
	for _, endsAll := range []bool{false, true} {
		if _, err := c.waitUntilZero(ctx, "calls and logins to finish", max(stallTimeout, c.load.Caller.Timeout+timing.FrameLifetime), func(w *worker) int {
			w.hangUpOrphans(endsAll)
			return len(w.calls) + w.counters.dialingCount + w.counters.pendingLogins*boolToInt(!endsAll)
		}); err != nil {
			return err
		}
		if _, err := c.waitForShards(ctx); err != nil {
			return err
		}
	}
	return nil
}

func boolToInt(value bool) int {
	if value {
		return 1
	}
	return 0
}

func (c *controller) runRollCall(ctx context.Context) error {
	c.recorder.submitNote(history.KindPhase, history.Note{Name: history.PhaseRollCall}, 0)
	if c.member != nil {
		// Whichever shard's phase event a reader takes, every attempt must follow it.
		if _, err := c.waitForShards(ctx); err != nil {
			return err
		}
	}
	sample := c.population.GetOrder()[:min(rollCallSize, c.population.GetPoweredCount())]
	c.runOnWorkers(func(w *worker) {
		w.rollCall = rollCall{pacer: newPacer(w.now, rollCallQueueingDelay, w.load.Network), wakePacer: newWakePacer(w.now, w.getMaxWakeRate()), lastRefusal: w.now, startTime: w.now}
		for _, identity := range sample {
			if location := w.locations[identity]; location.isLocal && int(location.worker) == w.index {
				w.rollCall.queue = append(w.rollCall.queue, location.user)
			}
		}
	})
	timeout := stallTimeout + timing.MaxAttempt
	if _, err := c.waitUntilZero(ctx, "identities to call in the roll call", timeout, func(w *worker) int { return w.rollCall.getRemainingCount() }); err != nil {
		return err
	}
	remaining, err := c.waitUntilZero(ctx, "call tables to empty", timeout, (*worker).countBusyPhones)
	if err != nil {
		return err
	}
	if remaining > 0 {
		c.runOnWorkers(func(w *worker) {
			for range w.countBusyPhones() {
				w.addViolation("a call table is not empty after the roll call")
			}
		})
	}
	if err := c.collectReports(ctx); err != nil {
		return err
	}
	_, err = c.waitForShards(ctx)
	return err
}

func (w *worker) countBusyPhones() (count int) {
	for _, device := range w.devices {
		count += boolToInt(device.isPowered && !device.phone.IsIdle())
	}
	return count
}

// waitUntilZero polls the sum of count over the workers until it is zero, or has reached no new
// minimum for timeout, and returns it.
func (c *controller) waitUntilZero(ctx context.Context, subject string, timeout time.Duration, count func(*worker) int) (int, error) {
	least, deadline := -1, clock.Never
	for {
		remaining, now := c.sumOverWorkers(count), clock.Now()
		if least < 0 || remaining < least {
			least, deadline = remaining, now.Add(timeout)
		}
		if remaining == 0 || now > deadline {
			return remaining, nil
		}
		if now >= c.nextProgress {
			c.printProgress("%d %s", remaining, subject)
		}
		if err := sleepUntil(ctx, now.Add(pollInterval)); err != nil {
			return remaining, err
		}
	}
}

func (c *controller) sumOverWorkers(count func(*worker) int) (sum int) {
	counts := make([]int, len(c.workers))
	c.runOnWorkers(func(w *worker) { counts[w.index] = count(w) })
	for _, count := range counts {
		sum += count
	}
	return sum
}

func (c *controller) printProgress(format string, arguments ...any) {
	c.nextProgress = clock.Now().Add(progressInterval)
	c.printLine(format, arguments...)
}

// printLine is safe for concurrent use.
func (c *controller) printLine(format string, arguments ...any) {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	fmt.Fprintf(c.options.Progress, "[%6.1f s] %s\n", clock.Now().Sub(c.origin).Seconds(), fmt.Sprintf(format, arguments...))
}

func sleepUntil(ctx context.Context, deadline clock.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(deadline.Sub(clock.Now())):
		return nil
	}
}
