package main

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/app/logqueue"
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

// openStandardInput returns the command's standard input, whose reads fail with errInterrupted after a signal.
// Nothing can interrupt the underlying read, so its goroutine ends with the process.
func openStandardInput(command *cobra.Command) io.Reader {
	reader, writer := io.Pipe()
	context.AfterFunc(command.Context(), func() { writer.CloseWithError(errInterrupted) })
	go func() {
		_, err := io.Copy(writer, command.InOrStdin())
		writer.CloseWithError(err)
	}()
	return reader
}
