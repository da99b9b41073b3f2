package localphonetest

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// RequireProgram returns the path of a program from the named Debian package. If it is missing, the test
// is skipped, or fails if the environment variable CI is set.
func RequireProgram(tb testing.TB, name, packageName string) string {
	tb.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		SkipUnlessCI(tb, "%s is not installed; Debian has it in the package %s", name, packageName)
	}
	return path
}

// SkipUnlessCI ends a test that lacks a prerequisite. It fails if the environment variable CI is set.
func SkipUnlessCI(tb testing.TB, format string, arguments ...any) {
	tb.Helper()
	if os.Getenv("CI") != "" {
		tb.Fatalf(format, arguments...)
	}
	tb.Skipf(format, arguments...)
}

// Process is a child process that a test drives line by line.
type Process struct {
	tb      testing.TB
	command *exec.Cmd
	// Input is the process's standard input.
	Input io.WriteCloser

	mutex   sync.Mutex
	changed *sync.Cond
	// lines holds standard output and error. Those before nextIndex have been read.
	lines     []string
	nextIndex int
	hasExited bool
}

// StartProcess starts a process that is killed with the test. A failed test logs its output.
func StartProcess(tb testing.TB, path string, arguments ...string) *Process {
	tb.Helper()
	p := &Process{tb: tb, command: exec.CommandContext(tb.Context(), path, arguments...)}
	p.changed, p.command.Dir = sync.NewCond(&p.mutex), tb.TempDir()
	output, err := p.command.StdoutPipe()
	require.NoError(tb, err)
	p.command.Stderr = p.command.Stdout
	p.Input, err = p.command.StdinPipe()
	require.NoError(tb, err)
	require.NoError(tb, p.command.Start())
	var reader sync.WaitGroup
	reader.Go(func() { p.collectOutput(output) })
	tb.Cleanup(func() {
		reader.Wait()
		if tb.Failed() {
			tb.Logf("output of %s:\n%s", p.command, p.GetOutput())
		}
	})
	return p
}

func (p *Process) collectOutput(output io.Reader) {
	scanner := bufio.NewScanner(output)
	for scanner.Buffer(nil, 1<<20); scanner.Scan(); p.changed.Broadcast() {
		p.mutex.Lock()
		p.lines = append(p.lines, scanner.Text())
		p.mutex.Unlock()
	}
	_ = p.command.Wait() // Wait reads the exit code from ProcessState.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasExited = true
	p.changed.Broadcast()
}

// waitUntil calls isDone with the mutex held, until it returns true, the process exits or timeout passes.
func (p *Process) waitUntil(timeout time.Duration, isDone func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	context.AfterFunc(ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.changed.Broadcast()
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !isDone() {
		if p.hasExited || ctx.Err() != nil {
			return false
		}
		p.changed.Wait()
	}
	return true
}

// WriteLine sends one line to standard input.
func (p *Process) WriteLine(line string) {
	p.tb.Helper()
	_, err := io.WriteString(p.Input, line+"\n")
	require.NoError(p.tb, err)
}

// WaitForLine skips output up to the next line that matches pattern, and returns the line and then the
// submatches.
func (p *Process) WaitForLine(pattern string) (match []string) {
	p.tb.Helper()
	expression := regexp.MustCompile(pattern)
	isFound := p.waitUntil(Timeout, func() bool {
		for ; match == nil && p.nextIndex < len(p.lines); p.nextIndex++ {
			match = expression.FindStringSubmatch(p.lines[p.nextIndex])
			if match != nil {
				match[0] = p.lines[p.nextIndex]
			}
		}
		return match != nil
	})
	require.True(p.tb, isFound, "no line of %s matches %q", p.command, pattern)
	return match
}

// Wait returns the exit code.
func (p *Process) Wait(timeout time.Duration) int {
	p.tb.Helper()
	require.True(p.tb, p.waitUntil(timeout, func() bool { return p.hasExited }), "%s has not exited", p.command)
	return p.command.ProcessState.ExitCode()
}

// Stop sends SIGTERM, and returns the exit code.
func (p *Process) Stop() int {
	p.tb.Helper()
	require.NoError(p.tb, p.command.Process.Signal(syscall.SIGTERM))
	return p.Wait(Timeout)
}

// Kill sends SIGKILL, and waits for the exit.
func (p *Process) Kill() {
	p.tb.Helper()
	require.NoError(p.tb, p.command.Process.Kill())
	p.Wait(Timeout)
}

// GetOutput returns all output so far.
func (p *Process) GetOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return strings.Join(p.lines, "\n")
}

// SendSignal does not wait for the signal's effect.
func (p *Process) SendSignal(signal syscall.Signal) {
	p.tb.Helper()
	require.NoError(p.tb, p.command.Process.Signal(signal))
}
