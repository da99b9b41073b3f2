// Command mist runs the routers, clients and tools of the mist call-setup overlay.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
)

// Exit codes.
const (
	// exitFailure reports a violation, a finding or a failure at run time.
	exitFailure = 1
	// exitUsage reports bad usage or input.
	exitUsage = 2
)

// failure marks an error that is not caused by usage or input.
type failure struct{ error }

func (f failure) Unwrap() error { return f.error }

// markFailure makes a non-nil err exit with exitFailure. Every other error exits with exitUsage.
func markFailure(err error) error {
	if err == nil {
		return nil
	}
	return failure{err}
}

// newParentCommand returns a command that only groups others, and refuses an unknown one.
func newParentCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(children...)
	return parent
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "mist",
		Short:         "An anonymous call-setup overlay",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newAuthorityCommand(),
		newStatusCommand(),
		newProbeCommand(),
		newVersionCommand(),
		newRouterCommand(),
		newLighthouseCommand(),
		newPhoneCommand(),
		newWebCommand(),
		newSIPGatewayCommand(),
		newHotlineCommand(),
		newPushGatewayCommand(),
		newIssuerCommand(),
		newPortalLinkCommand(),
	)
	root.AddCommand(newLabCommands()...)
	return root
}

func main() {
	root, stop := newRootCommand(), func() {}
	// A router executes itself again, which would discard a signal that it had already caught.
	if command, _, _ := root.Find(os.Args[1:]); command.CommandPath() != "mist router" {
		// This runs after the flags are parsed, so a signal ends a flag's read of a pipe or terminal.
		cobra.OnInitialize(func() {
			var ctx context.Context
			ctx, stop = notifyOnInterrupt()
			command.SetContext(ctx)
		})
	}
	err := root.Execute()
	stop()
	if err != nil {
		var output io.Writer = os.Stderr
		if queue := logQueues[output]; queue != nil {
			output = queue
		}
		fmt.Fprintln(output, "mist:", err)
	}
	for _, queue := range logQueues {
		queue.Close()
	}
	if err == nil {
		return
	}
	if errors.As(err, new(failure)) {
		os.Exit(exitFailure)
	}
	os.Exit(exitUsage)
}
