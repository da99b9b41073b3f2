package explorer_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/explorer"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "first seed of TestSeeds and TestFailover")
	seedCount   = flag.Uint64("seeds", 120, "number of seeds of TestSeeds, and four times that of TestFailover")
	maxFailures = flag.Int("max-failures", 5, "number of failing seeds after which TestSeeds stops")
	ruleNames   = flag.String("rules", "", "comma-separated rules to which the verdict is restricted")

	replaySeed = flag.Uint64("seed", 0, "seed whose trace TestReplay prints")
	reduce     = flag.Bool("reduce", false, "make TestReplay first remove every step that the violation does not need")
	failover   = flag.Bool("failover", false, "make TestReplay replay a seed of TestFailover")
)

// garbagePercent is the GOGC of a search. It saves 7% of the CPU time, for about 50 MB a CPU.
const garbagePercent = 400

// applyRuleFlag removes the violations that -rules does not name.
func applyRuleFlag(result explorer.Result) explorer.Result {
	if *ruleNames != "" {
		result.Violations = slices.DeleteFunc(result.Violations, func(violation simnet.Violation) bool {
			return !slices.Contains(strings.Split(*ruleNames, ","), violation.Rule)
		})
	}
	return result
}

// runScenarios runs count seeds on all CPUs, and passes each result to collect, one at a time, until
// that returns false.
func runScenarios(count uint64, generate func(uint64) *explorer.Scenario, collect func(*explorer.Scenario, explorer.Result) bool) {
	defer debug.SetGCPercent(debug.SetGCPercent(garbagePercent))
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < count; index = startedCount.Add(1) - 1 {
				scenario := generate(*firstSeed + index)
				result := applyRuleFlag(scenario.Run(nil))
				mutex.Lock()
				if !collect(scenario, result) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	var runCount, failureCount int
	var duration time.Duration
	counts := map[string]int{}
	runScenarios(*seedCount, explorer.NewScenario, func(scenario *explorer.Scenario, result explorer.Result) bool {
		runCount, duration = runCount+1, duration+result.Duration
		for name, count := range result.Counts {
			counts[name] += count
		}
		if len(result.Violations) > 0 {
			failureCount++
			t.Errorf("seed %d violates %s\nreplay: go test ./internal/lab/simnet/explorer -run TestReplay -seed %[1]d -reduce", scenario.Seed, result.Violations[0])
		}
		return failureCount < *maxFailures
	})

	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&lines, "\n%12d %s", counts[name], name)
	}
	t.Logf("%d of %d seeds failed in %.1f hours of virtual time%s", failureCount, runCount, duration.Hours(), lines.String())
	if runCount >= 100 {
		// Without these, the absence of violations would mean little.
		for _, name := range []string{
			"phone callee_connected", "phone superseded", "phone logged_out", "phone outcome busy crossed", "phone call_end gone",
			"phone resumed", "phone call_report", "phone dropped_reports", "phone directory_fetched", "drops link_expired", "drops no_leader", "drops attempt_not_live", "empty disk", "old disk",
			"lost all disks", "confirmed ring", "previewed call", "cut region", "call across a cut", "events redirect_granted", "phone outcome busy overload",
		} {
			require.Positive(t, counts[name], "no scenario reached %q", name)
		}
	}
}

// A few attempts in 10,000 lose several retransmissions in a row to routers that are not suspected yet.
// Those are logged, and only their share is limited.
func TestFailover(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	const maxSlowShare = 0.01
	attemptCounts, slowCounts := map[string]int{}, map[string]int{}
	runScenarios(*seedCount/4, explorer.NewFailoverScenario, func(scenario *explorer.Scenario, result explorer.Result) bool {
		for _, name := range []string{scenario.Steps[0].String(), "total"} {
			attemptCounts[name] += result.Counts[explorer.TimedCallCount]
			slowCounts[name] += len(result.Violations)
		}
		for _, violation := range result.Violations {
			report := t.Errorf
			if violation.Rule == explorer.RuleSlowRing {
				report = t.Logf
			}
			report("seed %d (%s) violates %s", scenario.Seed, scenario.Steps[0], violation)
		}
		return true
	})
	for _, name := range slices.Sorted(maps.Keys(attemptCounts)) {
		t.Logf("%-22s %4d of %7d attempts were slow", name, slowCounts[name], attemptCounts[name])
	}
	require.Less(t, float64(slowCounts["total"]), maxSlowShare*float64(attemptCounts["total"]))
}

func TestReplay(t *testing.T) {
	if *replaySeed == 0 {
		t.Skip("needs -seed")
	}
	scenario := explorer.NewScenario(*replaySeed)
	if *failover {
		scenario = explorer.NewFailoverScenario(*replaySeed)
	}
	if violations := applyRuleFlag(scenario.Run(nil)).Violations; *reduce && len(violations) > 0 {
		scenario = scenario.Reduce(violations[0].Rule)
	}
	for _, violation := range applyRuleFlag(scenario.Run(os.Stdout)).Violations {
		t.Error(violation)
	}
}

// The trace holds the checksum of every message that leaves a level, so equal traces mean equal bytes at
// equal times.
func TestSeedDeterminesTrace(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	const count = 6
	traces := map[string]bool{}
	for seed := range uint64(count) {
		var first, second strings.Builder
		traced := explorer.NewScenario(seed).Run(&first)
		explorer.NewScenario(seed).Run(&second)
		require.Equal(t, strings.Split(first.String(), "\n"), strings.Split(second.String(), "\n"), "seed %d", seed)
		require.Equal(t, traced, explorer.NewScenario(seed).Run(nil), "tracing changes the run of seed %d", seed)
		traces[first.String()] = true
	}
	require.Len(t, traces, count)
}
