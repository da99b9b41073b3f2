package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/authority"
)

func (a *authorityCommands) newIssueBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue-bootstrap [PORTAL...]",
		Short: "Print a bootstrap file with other portals than that of `publish`",
		Long: "Print a bootstrap file for the last publication. It lists each PORTAL, and two random portals of each --region.\n" +
			"Without either, it lists two random portals in each region of the file that `publish` has written.\n" +
			"Anybody who gets a file can block its portals, so give different groups of users different files.",
	}
	regions := command.Flags().StringSlice("region", nil, "list two random portals of each of these `regions`")
	command.RunE = func(command *cobra.Command, portals []string) error {
		signer, err := authority.Read(a.directory)
		if err != nil {
			return err
		}
		contents, names, err := signer.IssueBootstrap(portals, *regions)
		if err != nil {
			return err
		}
		command.PrintErrf("The file lists %s.\n%s", strings.Join(names, ", "), formatOmittedRegions(signer.ListOmittedRegions(names)))
		_, err = command.OutOrStdout().Write(contents)
		return err
	}
	return command
}

// formatOmittedRegions returns a warning that ends with a newline, or "" if regionNames is empty.
func formatOmittedRegions(regionNames []string) string {
	if len(regionNames) == 0 {
		return ""
	}
	return fmt.Sprintf("The bootstrap file revokes the portals of older directories, so it can lock out a phone whose --region is one of: %s.\n"+
		"Give the users of each such region their own file: mist authority issue-bootstrap --region REGION > bootstrap-REGION.pem\n", strings.Join(regionNames, ", "))
}
