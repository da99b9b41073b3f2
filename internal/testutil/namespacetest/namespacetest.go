// Package namespacetest runs tests as root of their own user and network namespaces.
package namespacetest

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const namespaceVariable = "MIST_TEST_IN_NAMESPACE"

// IsInside reports whether [Rerun] has started this process.
func IsInside() bool { return os.Getenv(namespaceVariable) != "" }

// Rerun runs the calling test, or one iteration of the calling benchmark, in a process that has its own loopback interface and
// firewall. It returns that process's output.
func Rerun(tb testing.TB) string {
	tb.Helper()
	pattern := "^" + strings.ReplaceAll(tb.Name(), "/", "$/^") + "$"
	arguments := []string{"-test.run=" + pattern}
	if _, isBenchmark := tb.(*testing.B); isBenchmark {
		arguments = []string{"-test.run=^$", "-test.bench=" + pattern, "-test.benchtime=1x"}
	}
	command := exec.CommandContext(tb.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.Process == nil && os.Getenv("CI") == "" {
		tb.Skip("the kernel permits no user namespace:", err)
	}
	require.NoError(tb, err, "%s", output)
	return string(output)
}
