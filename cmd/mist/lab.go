//go:build !nolab

package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/lab/localweb"
	"github.com/vanterra/mist/internal/router/status"
)

func newLabCommands() []*cobra.Command {
	return []*cobra.Command{newAuditCommand(), newCheckCommand(), newClusterCommand(), newDemoCommand(), newSimCommand()}
}

func joinTestNetwork(command *cobra.Command, flags *phoneFlags, arguments []string) error {
	network, err := cluster.Open(arguments[1])
	if err != nil {
		return err
	}
	profile, err := flags.unlockProfile(command)
	if errors.Is(err, client.ErrNoIdentity) {
		profile, err = createProfile(command, flags)
	}
	if err == nil && flags.hasRegionalHome() {
		printHomeOffer(command, client.DescribeHome(flags.home))
		err = localphone.EnrollInHome(network, profile, arguments[0], flags.home)
	} else if err == nil {
		err = localphone.Enroll(network, profile, arguments[0])
	}
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), profile.GetAddress())
	}
	return err
}

func listClusterRouters(clusterDirectory string) (routers []*status.Router, spec *topologyfile.Spec, err error) {
	manifest, err := cluster.Open(clusterDirectory)
	if err != nil {
		return nil, nil, err
	}
	spec, _ = topologyfile.LoadSpec(manifest.GetTopologyPath()) // A host's share of a cluster may lack the file.
	for _, router := range manifest.Routers {
		routers = append(routers, &status.Router{Name: router.Name, Level: router.Level, HomeName: router.HomeName, AdminAddress: router.AdminAddress})
	}
	return routers, spec, nil
}

func runLocalWebPhone(command *cobra.Command, source webphone.Source, translations webphone.Translations) error {
	return localweb.Run(command.Context(), localweb.Options{Source: source, Translations: translations, Output: command.OutOrStdout()})
}
