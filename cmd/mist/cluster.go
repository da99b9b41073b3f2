//go:build !nolab

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/lab/cluster"
)

const clusterTopologyUsage = "preset (minimal, small, medium, full) or topology file (default small)"

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Run a test network as local processes", newClusterUpCommand(), newClusterGenerateCommand())
}

func newClusterUpCommand() *cobra.Command {
	options := cluster.Options{Resume: true}
	var cpuList string
	command := &cobra.Command{
		Use:   "up",
		Short: "Start every router of a topology, until interrupted",
		Long: "Generate keys and start every router of a topology as its own process, until interrupted.\n" +
			"If --data-dir already holds a cluster, that cluster starts again with its keys and data.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.RouterCPUs, err = cluster.ParseCPUList(cpuList)
			if err != nil {
				return fmt.Errorf("--router-cpus: %w", err)
			}
			options.OnExit = func(err error) { command.PrintErrln("mist:", err) }
			return runCluster(command.Context(), options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Topology, "topology", "", clusterTopologyUsage)
	flags.StringVar(&options.DataDirectory, "data-dir", "", "keep each router's configuration, data, log and pid file here (default: a temporary directory)")
	flags.StringVar(&cpuList, "router-cpus", "", "pin the routers to these CPUs, as in 0-3,8")
	flags.TextVar(&options.LogLevel, "log-level", options.LogLevel, "`level` of a new cluster's logs: debug, info, warn or error")
	flags.StringVar(&options.Source, "from", "", "start one host's share of the network that 'mist cluster generate' wrote to this directory")
	flags.StringVar(&options.Host, "host", "", "the host whose share to start")
	flags.StringArrayVar(&options.PushServices, "push-service", nil, "give a new cluster a push gateway that may contact this `origin`, as in https://ntfy.sh, or 'simulated' for 'mist sim' (repeatable)")
	flags.BoolVar(&options.HasIssuer, "issuer", false, "give a new cluster an issuer, for invitations")
	flags.Uint8Var(&options.UnlistedSetCount, "unlisted-sets", 0, "give a new cluster this `number` of sets of three unlisted portals")
	command.MarkFlagsMutuallyExclusive("from", "issuer")
	command.MarkFlagsMutuallyExclusive("from", "unlisted-sets")
	command.MarkFlagsMutuallyExclusive("from", "push-service")
	command.MarkFlagsRequiredTogether("from", "host")
	command.MarkFlagsMutuallyExclusive("from", "topology")
	command.MarkFlagsMutuallyExclusive("from", "log-level")
	return command
}

func runCluster(ctx context.Context, options cluster.Options, output io.Writer) error {
	startTime := time.Now()
	running, err := cluster.Launch(ctx, options)
	if errors.As(err, new(cluster.InputError)) {
		return err
	}
	if err == nil {
		fmt.Fprintf(output, "Started %d routers in %s\n", len(running.Routers), running.Path)
		err = running.WaitUntilReady(ctx)
		if err == nil {
			fmt.Fprintf(output, "Cluster ready after %.1f s. Interrupt to stop it.\n  bootstrap file: %s\n  authority:      %s\n  topology:       %s\n",
				time.Since(startTime).Seconds(), running.GetBootstrapPath(), running.GetAuthorityPath(), running.GetTopologyPath())
			if running.TURNAddress.IsValid() {
				fmt.Fprintf(output, "  TURN server:    %s (UDP and TCP)\n", running.TURNAddress)
			}
			for _, homeName := range slices.Sorted(maps.Keys(running.RegionalTURNAddresses)) {
				fmt.Fprintf(output, "  TURN server:    %s (UDP and TCP)%s\n", running.RegionalTURNAddresses[homeName], formatHomeSuffix(homeName))
			}
			for _, gateway := range running.PushGateways {
				fmt.Fprintf(output, "  push gateway:   %s%s\n", gateway.Address, formatHomeSuffix(gateway.HomeName))
			}
			if len(running.ListPortalLinks()) > 0 {
				fmt.Fprintf(output, "  portal links:   %s\n", running.GetPortalLinksPath())
			}
			if running.HasIssuer() {
				fmt.Fprintf(output, "  invitations:    mist issuer %s invite NAME\n", strings.Join(running.GetIssuerFlags(), " "))
			}
			<-ctx.Done()
		}
		if closeErr := running.Close(); closeErr != nil {
			return markFailure(closeErr)
		}
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // An interrupt is the normal way to stop, also during start-up.
	}
	return markFailure(err)
}

func formatHomeSuffix(homeName string) string {
	if homeName == "" {
		return ""
	}
	return ", of home " + homeName
}

func newClusterGenerateCommand() *cobra.Command {
	var options cluster.GenerateOptions
	var emulatesLinks bool
	command := &cobra.Command{
		Use:     "generate --output DIR HOST[@SITE][=LEVEL[:COUNTRY]]...",
		Short:   "Write a test network that is spread over several machines",
		Example: "  mist cluster generate --topology medium --output net a@east b@east c@west d@north\n  mist cluster up --from net --host a --data-dir /var/tmp/mist   # on each host",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, hosts []string) error {
			for _, text := range hosts {
				host, err := cluster.ResolveHost(command.Context(), text)
				if err != nil {
					return err
				}
				options.Hosts = append(options.Hosts, host)
			}
			if emulatesLinks {
				options.LinkAddress = cluster.DrawLinkAddress()
			}
			manifest, err := cluster.Generate(options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %d routers on %d hosts to %s\n", manifest.RouterCount, len(hosts), manifest.Path)
			return nil
		},
	}
	command.Flags().StringVar(&options.Topology, "topology", "", clusterTopologyUsage)
	command.Flags().StringVar(&options.OutputDirectory, "output", "", "directory for the network's keys and configuration")
	command.Flags().BoolVar(&options.ExposeAdmin, "expose-admin", false, "let other machines reach the unauthenticated admin listeners, for 'mist status'")
	command.Flags().BoolVar(&emulatesLinks, "emulate-links", false, "pass all links through a proxy on each host, so that 'mist sim --host' can apply a workload's links and faults")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}
