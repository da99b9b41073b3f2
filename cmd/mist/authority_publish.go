package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func (a *authorityCommands) newPublishCommand() *cobra.Command {
	return a.addPublication(authority.Publication{IsDistributed: true}, &cobra.Command{
		Use:   "publish TOPOLOGY_FILE",
		Short: "Sign the next topology version as one update, which any router passes to all others",
		Long: "Sign the next topology version, with every revocation since the last one, and with every rotation of\n" +
			"group keys to its end. Give OUTPUT/topology.update to one router with `mist router submit`. A new router\n" +
			"also gets OUTPUT/routers/NAME/update.bundle, which holds secrets: copy it over SSH, then delete it.",
	})
}

func (a *authorityCommands) newSignCommand() *cobra.Command {
	return a.addPublication(authority.Publication{}, &cobra.Command{
		Use:   "sign TOPOLOGY_FILE",
		Short: "Sign the next topology version, and write every router's bundle for installation by hand",
		Long: "Sign the next topology version, with every revocation and stage of a rotation since the last one. Each\n" +
			"router gets OUTPUT/routers/NAME/update.bundle, with a fresh certificate. Bundles hold secrets: copy each\n" +
			"to its router over SSH, then delete it. OUTPUT/topology.update serves the routers that you leave out.\n" +
			"After a revocation, submit that update too: the routers then replace the exposed keys by themselves.",
	})
}

// addPublication makes command sign its argument, with the parameters of publication and its flags.
func (a *authorityCommands) addPublication(publication authority.Publication, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	outputDirectory := command.Flags().String("output", "bundles", "output directory")
	isDryRun := command.Flags().Bool("dry-run", false, "print what would change, and write nothing")
	if !publication.IsDistributed {
		command.Flags().BoolVar(&publication.IsStaged, "staged", false, "keep exposed group keys in use until you sign and install the other stages of rotate-keys")
	}
	getLifetime := addLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		publication.OutputDirectory, publication.Now = *outputDirectory, time.Now()
		publication.CertificateLifetime, err = getLifetime()
		if err != nil {
			return err
		}
		publication.Spec, err = topologyfile.LoadSpec(arguments[0])
		if err != nil {
			return err
		}
		if *isDryRun {
			return a.printChanges(command, publication)
		}
		return a.updateAuthority(command, func(signer *authority.Authority) (string, error) {
			changes, err := formatChanges(signer, publication)
			if err != nil {
				return "", err
			}
			// A repetition would not list the changes of a publication that ends before it reports.
			if _, err := fmt.Fprint(command.OutOrStdout(), changes); err != nil {
				return "", err
			}
			if err := signer.Publish(publication); err != nil {
				return "", err
			}
			_, portalNames, err := signer.IssueBootstrap(nil, nil) // These portals are in the regions of the default file.
			if err != nil {
				return "", err
			}
			summary := signer.FormatSummary() + formatOmittedRegions(signer.ListOmittedRegions(portalNames))
			if signer.NeedsRevocationList() {
				summary += fmt.Sprintf("The topology omits revocations. Lighthouses without version %d of the list may admit no registration or call.\n"+
					"Unless they have it, first run on a lighthouse's host: mist router submit %s\n",
					signer.GetNetwork().Revocations.ListVersion, document.GetFileName(topology.KindRevocations))
			}
			if publication.IsDistributed && signer.GetNetwork().Version > 1 {
				return fmt.Sprintf("%sWrote the update and %s to %s. On any router's host, run: mist router submit %s", summary,
					authority.BootstrapFile, *outputDirectory, document.GetFileName(topology.KindTopology)), nil
			}
			return fmt.Sprintf("%sWrote the bundles and %s to %s", summary, authority.BootstrapFile, *outputDirectory), nil
		})
	}
	return command
}

func (a *authorityCommands) printChanges(command *cobra.Command, publication authority.Publication) error {
	signer, err := authority.Read(a.directory)
	if err != nil {
		return err
	}
	changes, err := formatChanges(signer, publication)
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), changes+"Dry run: nothing was written.")
	}
	return err
}

func formatChanges(signer *authority.Authority, publication authority.Publication) (string, error) {
	changes, err := signer.ListChanges(publication)
	expiry := publication.Now.Add(publication.CertificateLifetime).UTC().Format(time.DateOnly)
	return formatList("Changes:", append(changes, "certify every router until "+expiry)), err
}
