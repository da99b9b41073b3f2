package explorer_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/simnet"
	"github.com/vanterra/mist/internal/simnet/explorer"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount   = flag.Uint64("seeds", 100, "number of seeds of TestSeeds")
	maxFailures = flag.Int("max-failures", 5, "number of failing seeds after which TestSeeds stops")
	ruleNames   = flag.String("rules", "", "comma-separated rules to which TestSeeds and TestReplay restrict their verdict")
	replaySeed  = flag.Uint64("seed", 0, "seed whose trace TestReplay prints")
	reduce      = flag.Bool("reduce", false, "make TestReplay first remove every step that the violation does not need")
)

func runSeed(seed uint64) explorer.Result { return restrict(explorer.NewScenario(seed).Run(nil)) }

// restrict applies the -rules flag.
func restrict(result explorer.Result) explorer.Result {
	if *ruleNames != "" {
		result.Violations = slices.DeleteFunc(result.Violations, func(violation simnet.Violation) bool {
			return !slices.Contains(strings.Split(*ruleNames, ","), violation.Rule)
		})
	}
	return result
}

// summary is the sum of the results of many seeds.
type summary struct {
	mutex                  sync.Mutex
	runCount, failureCount int
	duration               time.Duration
	counts                 map[string]int
}

// add reports whether the search should go on.
func (s *summary) add(t *testing.T, seed uint64, result explorer.Result) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runCount, s.duration = s.runCount+1, s.duration+result.Duration
	for name, count := range result.Counts {
		s.counts[name] += count
	}
	if len(result.Violations) > 0 {
		s.failureCount++
		t.Errorf("seed %d violates %s\nreplay: go test ./internal/simnet/explorer -v -run TestReplay -seed %d -reduce", seed, result.Violations[0], seed)
	}
	return s.failureCount < *maxFailures
}

func TestSeeds(t *testing.T) {
	total := summary{counts: map[string]int{}}
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < *seedCount; index = startedCount.Add(1) - 1 {
				if seed := *firstSeed + index; !total.add(t, seed, runSeed(seed)) {
					return
				}
			}
		})
	}
	workers.Wait()

	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(total.counts)) {
		fmt.Fprintf(&lines, "\n%12d %s", total.counts[name], name)
	}
	t.Logf("%d of %d seeds failed in %.1f hours of virtual time%s", total.failureCount, total.runCount, total.duration.Hours(), lines.String())
}

func TestReplay(t *testing.T) {
	if *replaySeed == 0 {
		t.Skip("needs -seed")
	}
	scenario := explorer.NewScenario(*replaySeed)
	if violations := runSeed(*replaySeed).Violations; *reduce && len(violations) > 0 {
		scenario = scenario.Reduce(violations[0].Rule)
	}
	for _, violation := range restrict(scenario.Run(os.Stdout)).Violations {
		t.Error(violation)
	}
}

// The trace holds the checksum of every message, so equal traces mean equal bytes at equal times.
func TestSeedDeterminesTrace(t *testing.T) {
	traces := map[string]bool{}
	const count = 12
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
