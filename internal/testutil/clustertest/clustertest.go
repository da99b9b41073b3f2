// Package clustertest builds the mist binary and starts clusters for tests.
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// buildOnce keeps the binary in the checkout's bin directory, which git ignores. The go command replaces
// it only if a source has changed, so the test packages of one run share a single link step.
var buildOnce = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	directory := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(directory, "mist")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/vanterra/mist/cmd/mist")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build mist: %w\n%s", err, output)
	}
	return path, markSourcesAsInputs(root)
})

// markSourcesAsInputs stats every source file of the module. The go command records that, and so does
// not reuse a cached test result after a change that only the binary depends on.
func markSourcesAsInputs(root string) error {
	for _, pattern := range []string{"*/*.go", "*/*/*.go", "*/*/*/*.go", "*/*/*/*/*.go", "*/*/*/*/*/*.go"} {
		paths, err := filepath.Glob(filepath.Join(root, pattern))
		if err != nil {
			return err
		}
		for _, path := range paths {
			// test/platforms generates sources under bin, and may have removed them since the glob.
			if _, err := os.Stat(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// GetBinary returns the path of a mist binary of the current sources. The environment variable
// MIST_TEST_BINARY names another, such as a release build.
func GetBinary() (string, error) {
	if path := os.Getenv("MIST_TEST_BINARY"); path != "" {
		return path, nil
	}
	return buildOnce()
}

// BuildBinary is GetBinary, and fails tb on an error. With -short it skips a test that -run has not selected.
func BuildBinary(tb testing.TB) string {
	tb.Helper()
	shorttest.SkipUnlessSelected(tb)
	path, err := GetBinary()
	require.NoError(tb, err)
	return path
}

// SkipIfShort skips a test that takes about a minute or more, if -short is set.
func SkipIfShort(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("takes about a minute or more")
	}
}

// Start returns a ready cluster that is closed with the test, which fails if a router has exited by
// itself. The default topology is minimal.
func Start(tb testing.TB, options cluster.Options) *cluster.Cluster {
	tb.Helper()
	if options.Source == "" {
		options.Topology = cmp.Or(options.Topology, "minimal")
	}
	if options.Executable == "" {
		options.Executable = BuildBinary(tb)
	}
	started, err := cluster.Start(tb.Context(), options)
	require.NoError(tb, err)
	tb.Cleanup(func() {
		if tb.Failed() {
			logLosses(tb, started)
		}
		require.NoError(tb, errors.Join(started.CheckProcesses(), started.Close()))
	})
	return started
}

// logLosses logs the drops and refusals of each router that responds, which tell an overloaded machine from a defect.
func logLosses(tb testing.TB, started *cluster.Cluster) {
	for _, router := range started.GetRouters() {
		report, err := router.FetchStatus(context.Background())
		if err != nil {
			continue
		}
		maps.DeleteFunc(report.Metrics, func(name string, count float64) bool {
			return count == 0 || !strings.HasPrefix(name, "mist_drops_total") && !strings.HasPrefix(name, "mist_refusals_total")
		})
		if len(report.Metrics) > 0 {
			tb.Log(router.Name, report.Metrics)
		}
	}
}
