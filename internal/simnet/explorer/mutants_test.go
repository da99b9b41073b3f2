package explorer_test

import (
	"encoding/json"
	"flag"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/checker"
	"github.com/vanterra/mist/internal/simnet/oracle"
)

var (
	allMutants  = flag.Bool("all-mutants", false, "make TestMutants also remove the parts of each rule")
	mutantSeeds = flag.Bool("mutant-rates", false, "make TestMutants run all -seeds, and log the share that exposes each mutant")
)

// mutantSeedLimit bounds the search for one mutant. A search normally ends within a hundredth of it.
const mutantSeedLimit = "20000"

// A patch inserts a statement at the start of a function of a package under internal.
type patch struct{ packageName, function, statement string }

// A mutant is the production code without one safety rule. The search must find a violation of one of
// rules; any other, such as a panic of Raft, does not count.
type mutant struct {
	name    string
	patches []patch
	rules   []string
}

var (
	staleRingRules        = []string{checker.RuleStaleRing.Name, checker.RuleSupersededRing.Name}
	lostRegistrationRules = []string{
		checker.RuleUnreachable.Name, checker.RuleVersionRegression.Name, checker.RuleVersionShared.Name, oracle.RuleNotLinearizable,
	}
)

// ruleMutants must each break a promise in a way that a user would notice.
var ruleMutants = []mutant{
	{"lease", []patch{{"registry", "HasLease", "return r.IsComplete()"}}, staleRingRules},
	{"fence", []patch{{"registry", "getFenceTime", "return distantPast"}}, staleRingRules},
	{"deadline", []patch{{"link", "hasExpired", "return false"}, {"phone", "isExpired", "return false"}}, staleRingRules},
	{"age", []patch{{"phone", "isNewerThanTenure", "return true"}}, []string{checker.RuleSecondRing.Name}},
	{"rejoin", []patch{{"registry", "assessReports", "return 0, logPosition{}, true"}}, lostRegistrationRules},
}

// partMutants measure how fine a defect the search finds. They break a margin that the oracle checks.
var partMutants = []mutant{
	{"link-deadline", []patch{{"link", "hasExpired", "return false"}}, []string{oracle.RuleExpiredInvite}},
	{"phone-deadline", []patch{{"phone", "isExpired", "return false"}}, []string{oracle.RuleExpiredInvite}},
	{"clock-drift", []patch{{"clock", "computeDrift", "return 0"}}, []string{oracle.RuleExpiredInvite}},
	{"invite-record", []patch{{"registry", "recordInvite", "return"}}, []string{oracle.RuleLiveInvite}},
	{"acknowledgment-record", []patch{{"registry", "recordAcknowledgment", "return"}}, []string{oracle.RuleLiveAcknowledgment}},
	{"silent-replica", []patch{{"registry", "recordLease", "return"}}, []string{oracle.RuleLiveInvite, oracle.RuleStaleLease}},
	{
		"restarted-replica", []patch{{"registry", "computeEarlierBootClearTime", "return distantPast"}},
		[]string{oracle.RuleLiveInvite, oracle.RuleLiveAcknowledgment},
	},
	{"vote-floor", []patch{{"registry", "permitsLog", "return true"}}, lostRegistrationRules},
	{"fsync", []patch{{"registry", "isSynced", "return true"}}, lostRegistrationRules},
	{"compare-and-swap", []patch{{"registry", "findRefusal", "return 0"}}, []string{oracle.RuleNotLinearizable}},
	{"call-memory", []patch{{"phone", "findVerdict", "return 0, false"}}, []string{checker.RuleSecondRing.Name}},
	{"handle-nonce", []patch{{"handle", "Seal", "random = crypt.NewSeededRandom([32]byte{})"}}, []string{oracle.RuleLeak}},
}

func TestMutants(t *testing.T) {
	mutants := ruleMutants
	if *allMutants {
		mutants = slices.Concat(ruleMutants, partMutants)
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			search := []string{"-seeds", mutantSeedLimit, "-max-failures", "1"}
			if *mutantSeeds {
				search = []string{"-seeds", flag.Lookup("seeds").Value.String(), "-max-failures", mutantSeedLimit, "-v"}
			}
			arguments := []string{"test", "-vet=off", "-overlay", writeOverlay(t, m.patches), ".", "-run", "^TestSeeds$", "-rules", strings.Join(m.rules, ",")}
			output, err := exec.CommandContext(t.Context(), "go", append(arguments, search...)...).CombinedOutput()
			require.Error(t, err, "no seed exposes the mutant")
			violation := regexp.MustCompile(`seed \d+ violates .*`).Find(output)
			require.NotNil(t, violation, "the search did not run:\n%s", output)
			t.Logf("%s\n%s", regexp.MustCompile(`\d+ of \d+ seeds failed`).Find(output), violation)
		})
	}
}

// writeOverlay returns the path of a file for go's -overlay flag that applies patches.
func writeOverlay(t *testing.T, patches []patch) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for _, p := range patches {
		path, source := applyPatch(t, p)
		require.NotContains(t, replacements, path, "two patches of one mutant change the same file")
		replacements[path] = filepath.Join(directory, p.packageName+"_"+filepath.Base(path))
		require.NoError(t, os.WriteFile(replacements[path], source, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

// applyPatch returns the path and the patched source of the only file that declares the function.
func applyPatch(t *testing.T, p patch) (patchedPath string, patched []byte) {
	directory, err := filepath.Abs(filepath.Join("..", "..", p.packageName))
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	require.NoError(t, err)
	matchCount := 0
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Name.Name == p.function {
				offset := int(function.Body.Lbrace-file.FileStart) + 1
				patchedPath, patched = path, slices.Insert(slices.Clone(source), offset, []byte(p.statement+";")...)
				matchCount++
			}
		}
	}
	require.Equal(t, 1, matchCount, "package %s must have exactly one function %s; update the mutant", p.packageName, p.function)
	return patchedPath, patched
}
