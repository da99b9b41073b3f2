package checker_test

import (
	"bytes"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
)

func listFiles(tb testing.TB, pattern string) []string {
	tb.Helper()
	paths, err := filepath.Glob(filepath.Join("testdata", pattern))
	require.NoError(tb, err)
	require.NotEmpty(tb, paths)
	return paths
}

func checkFiles(t *testing.T, paths ...string) checker.Result {
	t.Helper()
	symbols := new(history.Symbols)
	promises := checker.New(symbols)
	require.NoError(t, history.ReadFiles(paths, symbols, promises))
	return promises.Finish()
}

func listViolatedRules(result checker.Result) (names []string) {
	for rule := range maps.Keys(result.CountByRule) {
		names = append(names, rule.Name)
	}
	return names
}

// The name of an invalid history is the only rule that it breaks, and optionally a variant.
func TestEachRuleHasFailingHistory(t *testing.T) {
	for _, rule := range checker.Rules {
		for _, path := range listFiles(t, "invalid/"+rule.Name+".*") {
			t.Run(filepath.Base(path), func(t *testing.T) {
				require.Equal(t, []string{rule.Name}, listViolatedRules(checkFiles(t, path)))
			})
		}
	}
}

func TestLegalRacesPass(t *testing.T) {
	for _, path := range listFiles(t, "valid/*") {
		t.Run(filepath.Base(path), func(t *testing.T) { require.Empty(t, checkFiles(t, path).Violations) })
	}
}

func TestShardsAreOrderedOnlyBeyondClockSkew(t *testing.T) {
	require.Empty(t, checkFiles(t, listFiles(t, "shards/callee-early/*")...).Violations)
	require.Empty(t, checkFiles(t, listFiles(t, "shards/callee-late/*")...).Violations)
	require.ElementsMatch(t, []string{"connected-without-ring", "dropped-call"},
		listViolatedRules(checkFiles(t, listFiles(t, "shards/beyond-skew/*")...)))
}

func TestClockSkewDoesNotApplyWithinShard(t *testing.T) {
	symbols := new(history.Symbols)
	promises := checker.New(symbols)
	promises.AssumeClockSkew(0, time.Second)
	require.NoError(t, history.ReadFiles(listFiles(t, "invalid/connected-without-ring.ring-is-later.*"), symbols, promises))
	require.Equal(t, 1, promises.Finish().Count)
}

func TestPrintNamesPromiseRuleAndEvents(t *testing.T) {
	var output strings.Builder
	checkFiles(t, "testdata/invalid/stale-ring.jsonl").Print(&output)
	require.Equal(t, `VIOLATION P2 stale-ring: a phone rang under a version older than an acknowledged one
    {"t":5000000000,"event":"register_ack","identity":"bob","incarnation":"b1","version":2}
    {"t":10100000000,"event":"ring","call":1,"identity":"bob","incarnation":"b1","version":1}
Checked 10 events and 1 calls.
  P1 durability   ok; the history has no roll call, so reachability is not checked
  P2 freshness    FAILED (1 stale-ring)
  P3 one outcome  ok
  P5 overload     ok
Violations: 1
`, output.String())
}

func TestResultCountsEveryViolationAndKeepsFew(t *testing.T) {
	const callCount = 1000
	promises := checker.New(new(history.Symbols))
	for call := range uint64(callCount) {
		promises.Observe(&history.Event{Kind: history.KindCallStart, Call: call})
	}
	result := promises.Finish()
	require.Equal(t, callCount, result.Count)
	require.Len(t, result.Violations, 10)
}

func TestDocumentationListsEveryRule(t *testing.T) {
	documentation, err := os.ReadFile("../../../docs/histories.md")
	require.NoError(t, err)
	for _, rule := range checker.Rules {
		require.Contains(t, string(documentation), "| `"+rule.Name+"` |")
	}
}

// FuzzCheck runs everything that `mist check` does on any input.
func FuzzCheck(f *testing.F) {
	for _, path := range slices.Concat(listFiles(f, "valid/*"), listFiles(f, "invalid/*"), listFiles(f, "shards/*/*")) {
		contents, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(contents)
	}
	f.Fuzz(func(t *testing.T, contents []byte) {
		symbols := new(history.Symbols)
		promises, builder := checker.New(symbols), report.NewBuilder(symbols)
		if history.Merge([]*history.Reader{history.NewReader("fuzz", bytes.NewReader(contents), symbols)}, promises, builder) != nil {
			return
		}
		var output strings.Builder
		promises.Finish().Print(&output)
		summary := builder.Finish()
		summary.Print(&output)
		require.NotContains(t, output.String(), "\x1b")
		require.NoError(t, summary.WriteJSON(io.Discard))
		require.NoError(t, summary.WriteHTML(io.Discard))
	})
}
