// Package knownissue marks the tests of open bugs and limits as expected to fail.
package knownissue

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/vanterra/mist/internal/testutil/shorttest"
)

// testNameVariable names the test whose body a child process runs.
const testNameVariable = "MIST_EXPECTED_FAILURE"

var (
	errPassed       = errors.New("the test passed: remove ExpectFailure and its entry in docs/known-issues.md")
	errOtherFailure = errors.New("the test did not fail as expected")
)

// ExpectFailure runs body, which asserts the correct behavior, and requires that it fails with output that matches
// the regular expression failurePattern. It fails t if body passes, is skipped or fails in another way.
//
// A failure of a testing.T cannot be undone, so body runs in a child process, which starts t's test function again.
func ExpectFailure(t *testing.T, failurePattern string, body func(*testing.T)) {
	t.Helper()
	shorttest.SkipUnlessSelected(t)
	if os.Getenv(testNameVariable) == t.Name() {
		body(t)
		return
	}
	output, err := runInChildProcess(t)
	if err := checkFailure(t.Name(), failurePattern, output, err); err != nil {
		t.Fatalf("%v\n%s", err, quoteLines(output))
	}
	t.Logf("known issue, failed as expected:\n%s", quoteLines(regexp.MustCompile(failurePattern).FindString(output)))
}

func runInChildProcess(t *testing.T) (string, error) {
	levels := strings.Split(t.Name(), "/")
	for index, level := range levels {
		levels[index] = "^" + regexp.QuoteMeta(level) + "$"
	}
	arguments := []string{"-test.run=" + strings.Join(levels, "/"), fmt.Sprint("-test.short=", testing.Short())}
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		arguments = append(arguments, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Env = append(os.Environ(), testNameVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	return string(output), err
}

func checkFailure(testName, failurePattern, output string, exitErr error) error {
	switch {
	case exitErr == nil:
		return errPassed
	case !strings.Contains(output, "--- FAIL: "+testName+" "), regexp.MustCompile(failurePattern).FindString(output) == "":
		return fmt.Errorf("%w: failurePattern is %q, and the process ended with: %w", errOtherFailure, failurePattern, exitErr)
	}
	return nil
}

// quoteLines keeps a parser of test output from attributing the child's result lines to this process.
func quoteLines(output string) string { return "| " + strings.ReplaceAll(output, "\n", "\n| ") }
