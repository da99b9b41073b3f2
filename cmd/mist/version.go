package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in release builds.
var releaseVersion string

// getVersion falls back to what the go command recorded: a module version, or one derived from git.
func getVersion() string {
	if buildInfo, found := debug.ReadBuildInfo(); found && releaseVersion == "" {
		return buildInfo.Main.Version
	}
	return releaseVersion
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "mist %s %s %s/%s\n", getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
