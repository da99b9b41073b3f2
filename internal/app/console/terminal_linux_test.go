package console

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// OpenPseudoTerminalPair is exported for package console_test.
func OpenPseudoTerminalPair(t *testing.T) (master, slave *os.File) {
	t.Helper()
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	index, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	slave, err = os.OpenFile(fmt.Sprintf("/dev/pts/%d", index), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = master.Close(), slave.Close() })
	return master, slave
}

// openPseudoTerminal returns the master, which takes the keys, and the Terminal of its slave.
func openPseudoTerminal(t *testing.T, interrupt func()) (*os.File, *Terminal) {
	t.Helper()
	master, slave := OpenPseudoTerminalPair(t)
	terminal, err := OpenTerminal(slave, io.Discard, interrupt)
	require.NoError(t, err)
	return master, terminal
}

func TestControlCInterruptsWhileEarlierLinesWait(t *testing.T) {
	ctx, interrupt := context.WithTimeout(t.Context(), 30*time.Second)
	defer interrupt()
	master, terminal := openPseudoTerminal(t, interrupt)
	readLines(ctx, terminal.ReadLine) // Nothing receives its lines, as during a login.
	_, err := master.WriteString(strings.Repeat("status\r", 200) + "\x03")
	require.NoError(t, err)
	<-ctx.Done()
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestControlDFollowsEarlierLines(t *testing.T) {
	ctx, interrupt := context.WithTimeout(t.Context(), 30*time.Second)
	defer interrupt()
	master, terminal := openPseudoTerminal(t, interrupt)
	_, err := master.WriteString("status\rcontacts\r\x04")
	require.NoError(t, err)
	var received []line
	for next := range readLines(ctx, terminal.ReadLine) {
		received = append(received, next)
	}
	require.Equal(t, []line{{text: "status"}, {text: "contacts"}}, received)
}

func TestTerminalReturnsALineWholeOrReportsItsTruncation(t *testing.T) {
	master, terminal := openPseudoTerminal(t, func() {})
	longestLine := strings.Repeat("é", terminalLineLength-1)
	go func() {
		_, _ = master.WriteString(longestLine + "\r" + longestLine + "ab\tc\r" + longestLine + "ab\x7f\radd\tCarl\r\x1b[200~status\r\x1b[201~\x04")
	}()
	var received []line
	for next := range readLines(t.Context(), terminal.ReadLine) {
		received = append(received, next)
	}
	require.Equal(t, []line{{text: longestLine}, {longestLine + "a", errTerminalLineTooLong}, {longestLine, errTerminalLineTooLong}, {text: "add\tCarl"}, {text: "status"}}, received)
}

func TestTruncatedLineAffectsNoLaterLine(t *testing.T) {
	const backspace, deleteWord, up = "\x7f", "\x17", "\x1b[A"
	master, terminal := openPseudoTerminal(t, func() {})
	longLine := "answer " + strings.Repeat("a", terminalLineLength)
	go func() {
		_, _ = master.WriteString(longLine + deleteWord + "short\r" + longLine + backspace + "\r" + up + "\r\x04")
	}()
	var received []line
	for next := range readLines(t.Context(), terminal.ReadLine) {
		received = append(received, next)
	}
	require.Equal(t, []line{{text: "answer short"}, {longLine[:terminalLineLength-1], errTerminalLineTooLong}, {text: "answer short"}}, received)
}
