//go:build !nolab

package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show a call, a roam, crashes, what each level knows and a cut-off region, on a local network",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := command.OutOrStdout()
			hasColor := console.IsTerminal(output) && os.Getenv("NO_COLOR") == ""
			return markFailure(demo.Run(command.Context(), demo.Options{Output: output, HasColor: hasColor}))
		},
	}
}
