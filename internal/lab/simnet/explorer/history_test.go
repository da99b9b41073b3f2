package explorer_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/simnet/explorer"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

var tracesHistory = flag.Bool("trace-history", false, "make TestLongHistories print the trace of only its first seed")

func TestLongHistories(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	if *tracesHistory {
		require.Empty(t, explorer.NewHistoryScenario(*firstSeed).Run(t.Output()).Violations)
		return
	}
	counts, failureCount := map[string]int{}, 0
	runScenarios(max(*seedCount/10, 1), explorer.NewHistoryScenario, func(scenario *explorer.Scenario, result explorer.Result) bool {
		for name, count := range result.Counts {
			counts[name] += count
		}
		if len(result.Violations) > 0 {
			failureCount++
			t.Errorf("seed %d violates %s\nreplay: go test ./internal/lab/simnet/explorer -v -run TestLongHistories -trace-history -first-seed %[1]d", scenario.Seed, result.Violations[0])
		}
		return failureCount < *maxFailures
	})
	for _, name := range []string{"lost all disks", "moves", "phone superseded", "phone callee_connected"} {
		require.Positive(t, counts[name], "no scenario reached %q", name)
	}
}
