package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/internal/app/probe"
	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func newProbeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "probe CREDENTIALS_FILE",
		Short: "Place test calls through every region, spine group and lighthouse group",
		Long: "Place test calls through every region, spine group and lighthouse group, and name those that fail.\n" +
			"The exit code is 1 on a failure. With --metrics it repeats until interrupted, and prints only rounds with a\n" +
			"failure. Each running probe needs its own file from `mist authority issue-probe`.",
		Args: cobra.ExactArgs(1),
	}
	var metricsAddress netip.AddrPort
	command.Flags().TextVar(&metricsAddress, "metrics", netip.AddrPort{}, "run continuously, and serve Prometheus metrics at this TCP `address`")
	interval := command.Flags().Duration("interval", timing.TestCallInterval, "with --metrics: the pause between rounds")
	timeout := command.Flags().Duration("timeout", timing.TestCallTimeout, "the time limit of one call with its logins")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *interval <= 0 || *timeout <= 0 {
			return fmt.Errorf("--interval (%s) and --timeout (%s) must be positive", *interval, *timeout)
		}
		if command.Flags().Changed("interval") && !metricsAddress.IsValid() {
			return errors.New("--interval needs --metrics")
		}
		credentials, err := readTextFile(command, arguments[0])
		if err != nil {
			return err
		}
		prober, err := probe.New(credentials, *timeout)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if !metricsAddress.IsValid() {
			return markFailure(probeOnce(command.Context(), prober, command.OutOrStdout()))
		}
		ignoreTerminalSignals()
		output := openLog(command.OutOrStdout())
		tasks, ctx := errgroup.WithContext(command.Context())
		tasks.Go(func() error { return serveMetrics(ctx, metricsAddress, prober) })
		tasks.Go(func() error { return probeContinuously(ctx, prober, *interval, output) })
		return markFailure(tasks.Wait())
	}
	return command
}

func probeOnce(ctx context.Context, prober *probe.Prober, output io.Writer) error {
	result, err := prober.RunRound(ctx)
	if err != nil {
		return err
	}
	if !result.IsHealthy() {
		err = errors.New("the probe has found failures")
	}
	return errors.Join(result.WriteTable(output), err)
}

func probeContinuously(ctx context.Context, prober *probe.Prober, interval time.Duration, output io.Writer) error {
	for {
		if result, err := prober.RunRound(ctx); err == nil && !result.IsHealthy() {
			if err := result.WriteTable(output); err != nil {
				return err
			}
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return nil
		}
	}
}

func (a *authorityCommands) newIssueProbeCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue-probe", Short: "Write the credentials of `mist probe`, and print their addresses", Args: cobra.NoArgs}
	outputDirectory := command.Flags().String("output", "bundles", "output directory of the last publish")
	getLifetime := addLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		lifetime, err := getLifetime()
		if err != nil {
			return err
		}
		credentials, err := a.createProbeCredentials(*outputDirectory, lifetime)
		if err != nil {
			return err
		}
		path := filepath.Join(*outputDirectory, probe.FileName)
		encoded, err := json.Marshal(credentials)
		if err == nil {
			err = textfile.WritePrivate(path, encoded)
		}
		if err != nil {
			return markFailure(err)
		}
		command.PrintErrf("Wrote %s, which holds the keys of these %d members. Keep the list for `revoke-member --file`.\n", path, len(credentials.Profiles))
		for address := range credentials.Profiles {
			if _, err := fmt.Fprintln(command.OutOrStdout(), address); err != nil {
				return markFailure(err)
			}
		}
		return nil
	}
	return command
}

func (a *authorityCommands) createProbeCredentials(outputDirectory string, lifetime time.Duration) (*probe.Credentials, error) {
	signer, err := authority.Read(a.directory)
	if err != nil {
		return nil, err
	}
	if signer.GetNetwork() == nil {
		return nil, errors.New("the authority has no network yet; run `mist authority publish` first")
	}
	bootstrap, err := textfile.Read(filepath.Join(outputDirectory, authority.BootstrapFile))
	if err != nil {
		return nil, fmt.Errorf("--output: %w", err)
	}
	expiry := time.Now().Add(lifetime)
	if err := a.recordMembership(signer, lifetime, expiry); err != nil {
		return nil, err
	}
	return probe.CreateCredentials(signer.GetNetwork(), bootstrap, func(address identity.Address) (identity.Certificate, error) {
		return signer.IssueMembershipForAddress(address, "mist probe", expiry)
	})
}
