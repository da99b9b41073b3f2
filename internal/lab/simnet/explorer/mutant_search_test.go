package explorer_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/testutil/overlaytest"
)

var (
	allMutants  = flag.Bool("all-mutants", false, "make TestMutants also remove the parts of each rule")
	mutantRates = flag.Bool("mutant-rates", false, "make TestMutants run all -seeds, and log the share that exposes each mutant")
)

const (
	// mutantSeedLimit bounds the search for one mutant. A search normally ends within a hundredth of it.
	mutantSeedLimit = 20_000
	// serialSeedCount seeds are tried on one CPU. Most searches end in them, and would otherwise waste a seed on every other CPU.
	serialSeedCount = 32
)

// mutantBinary holds the tests of directory with many patches, each of which an environment variable enables.
type mutantBinary struct {
	path, directory string
	patches         []overlaytest.Patch
}

func getSwitchName(patchIndex int) string { return fmt.Sprint("MUTANT_", patchIndex) }

// writeOverlay returns the distinct patches of mutants, and the overlay that adds each behind the switch of its index.
func writeOverlay(t *testing.T, mutants []mutant) (patches []overlaytest.Patch, overlayPath string) {
	var switched []overlaytest.Patch
	for _, m := range mutants {
		for _, patch := range m.patches {
			if !slices.Contains(patches, patch) {
				patches = append(patches, patch)
				patch.Switch = getSwitchName(len(switched))
				switched = append(switched, patch)
			}
		}
	}
	return patches, overlaytest.Write(t, switched)
}

func buildMutantBinary(t *testing.T, mutants []mutant, directory string) *mutantBinary {
	if testing.Short() {
		t.Skip("compiles the simulation again")
	}
	patches, overlayPath := writeOverlay(t, mutants)
	b := &mutantBinary{filepath.Join(t.TempDir(), "mutant.test"), directory, patches}
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", b.path, "-vet=off", "-ldflags=-s -w", "-overlay", overlayPath, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return b
}

// runTest runs testName with only patches enabled.
func (b *mutantBinary) runTest(t *testing.T, patches []overlaytest.Patch, testName string, flags ...string) (string, error) {
	command := exec.CommandContext(t.Context(), b.path, append(flags, "-test.v", "-test.timeout=20m", "-test.run=^"+testName+"$")...)
	command.Dir, command.Env = b.directory, os.Environ()
	for _, patch := range patches {
		command.Env = append(command.Env, getSwitchName(slices.Index(b.patches, patch))+"=1")
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

// getControl returns the patches with which a test must still pass, if its failure is to count for m. The removal of the
// quarantine violates the same rules by itself.
func (m mutant) getControl() []overlaytest.Patch {
	if len(m.patches) > 1 && slices.Contains(m.patches, quarantinePatch) {
		return withoutQuarantine(nil)
	}
	return nil
}

// A renamed function invalidates its patch. This test reports that without a search.
func TestMutantPatchesCompile(t *testing.T) {
	t.Parallel()
	_, overlayPath := writeOverlay(t, slices.Concat(ruleMutants, recordMutants, partMutants, scenarioMutants))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestScenarioMutants(t *testing.T) {
	binary := buildMutantBinary(t, scenarioMutants, "../../scenario")
	for _, m := range scenarioMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output, err := binary.runTest(t, m.patches, m.name)
			require.Error(t, err, "the scenario does not expose the mutant")
			require.Regexp(t, strings.Join(m.rules, "|"), output)
			output, err = binary.runTest(t, m.getControl(), m.name)
			require.NoError(t, err, "the scenario also fails without the mutant:\n%s", output)
		})
	}
}

func TestMutants(t *testing.T) {
	mutants := slices.Concat(ruleMutants, recordMutants)
	if *allMutants {
		mutants = append(mutants, partMutants...)
	}
	binary := buildMutantBinary(t, mutants, ".")
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			m.requireExposure(t, binary)
		})
	}
}

var violationPattern = regexp.MustCompile(`seed (\d+) violates .*`)

// requireExposure searches for a seed that violates one of m.rules with m.patches, and none with its control.
func (m mutant) requireExposure(t *testing.T, binary *mutantBinary) {
	runSeeds := func(patches []overlaytest.Patch, first, last uint64, cpuCount, failureLimit int) (string, error) {
		return binary.runTest(t, patches, "TestSeeds", "-rules="+strings.Join(m.rules, ","), fmt.Sprint("-first-seed=", first),
			fmt.Sprint("-seeds=", last-first+1), fmt.Sprint("-test.cpu=", cpuCount), fmt.Sprint("-max-failures=", failureLimit))
	}
	seedLimit, failureLimit := uint64(mutantSeedLimit), 1
	if *mutantRates {
		seedLimit, failureLimit = *seedCount, mutantSeedLimit
	}
	for nextSeed := uint64(1); nextSeed <= seedLimit; {
		lastSeed, cpuCount := seedLimit, runtime.GOMAXPROCS(0)
		if nextSeed <= serialSeedCount && !*mutantRates {
			lastSeed, cpuCount = serialSeedCount, 1
		}
		output, err := runSeeds(m.patches, nextSeed, lastSeed, cpuCount, failureLimit)
		if err == nil {
			nextSeed = lastSeed + 1
			continue
		}
		violations := violationPattern.FindAllStringSubmatch(output, -1)
		require.NotEmpty(t, violations, "the search did not run:\n%s", output)
		for _, violation := range violations {
			seed, err := strconv.ParseUint(violation[1], 10, 64)
			require.NoError(t, err)
			nextSeed = max(nextSeed, seed+1)
			if _, err := runSeeds(m.getControl(), seed, seed, 1, 1); err == nil {
				t.Logf("%s\n%s", regexp.MustCompile(`\d+ of \d+ seeds failed`).FindString(output), violation[0])
				return
			}
		}
	}
	require.Fail(t, "no seed exposes the mutant")
}
