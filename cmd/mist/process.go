package main

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/app/logqueue"
	"github.com/vanterra/mist/internal/config/textfile"
)

// logQueues holds the queue of each output that has become a log. main closes them.
var logQueues = map[io.Writer]*logqueue.Writer{}

// openLog returns a writer to output that never blocks.
func openLog(output io.Writer) io.Writer {
	if logQueues[output] == nil {
		logQueues[output] = logqueue.New(output)
	}
	return logQueues[output]
}

// ignoreTerminalSignals lets a service outlive its terminal and the reader of its log.
func ignoreTerminalSignals() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }

// notifyOnInterrupt returns a context that SIGINT, SIGTERM and, except under nohup, SIGHUP cancel.
func notifyOnInterrupt() (context.Context, context.CancelFunc) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	return signal.NotifyContext(context.Background(), signals...)
}

// runUntilInterrupt returns the result of read, or errInterrupted after a signal. Nothing can interrupt the read of a
// terminal or a pipe, so its goroutine then ends with the process.
func runUntilInterrupt[T any](command *cobra.Command, read func() (T, error)) (T, error) {
	var value, zero T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-command.Context().Done():
		return zero, errInterrupted
	}
}

// readTextFile is textfile.Read for an argument, which may name a terminal or a pipe.
func readTextFile(command *cobra.Command, path string) ([]byte, error) {
	return runUntilInterrupt(command, func() ([]byte, error) { return textfile.Read(path) })
}

// openInput opens path, or standard input for "-". Its reads fail with errInterrupted after a signal.
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	input := io.NopCloser(command.InOrStdin())
	if path != "-" {
		file, err := runUntilInterrupt(command, func() (*os.File, error) { return os.Open(path) })
		if err != nil {
			return nil, err
		}
		input = file
	}
	reader, writer := io.Pipe()
	go func() {
		defer input.Close()
		_, err := runUntilInterrupt(command, func() (int64, error) { return io.Copy(writer, input) })
		writer.CloseWithError(err)
	}()
	return reader, nil
}
