package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/config/listfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/timing"
)

const defaultHotlineMetricsAddress = "127.0.0.1:7420"

func newHotlineCommand() *cobra.Command {
	return newParentCommand("hotline", "Let a team of operators answer one address", newHotlineServeCommand(), newHotlineStatusCommand())
}

func newHotlineServeCommand() *cobra.Command {
	var (
		flags                           phoneFlags
		config                          hotline.Config
		operatorsPath, standbyDirectory string
		metricsAddress                  netip.AddrPort
	)
	command := &cobra.Command{
		Use:   "serve --profile DIRECTORY --operators FILE",
		Short: "Queue the callers of a profile's address, and pass each to an operator",
		Long: "Queue the callers of a profile's address, and pass each to the operator who has been idle longest.\n" +
			"Create the profile with 'mist phone'. SIGHUP reads the list of operators again.",
		Args: cobra.NoArgs,
	}
	flags.addProfileFlag(command.Flags())
	flags.addNetworkFlags(command.Flags())
	command.Flags().Lookup("profile").DefValue = "" // The default is the user's own phone.
	command.Flags().StringVar(&operatorsPath, "operators", "", "`file` with one operator's address in each row, as text or CSV")
	command.Flags().StringVar(&standbyDirectory, "standby-profile", "", "`directory` of another member, as which this instance stands by while another is active")
	command.Flags().IntVar(&config.MaxWaiting, "max-waiting", timing.MaxQueueLength, "callers in the queue; further ones are told that it is full")
	command.Flags().DurationVar(&config.RingTimeout, "ring-timeout", timing.DefaultOperatorRingTimeout, "how long one operator rings")
	command.Flags().DurationVar(&config.WrapUpTime, "wrap-up", 0, "how long an operator gets no call after one has ended")
	command.Flags().TextVar(&metricsAddress, "metrics", netip.MustParseAddrPort(defaultHotlineMetricsAddress), "TCP `address` for Prometheus and 'mist hotline status'; empty for none")
	_ = errors.Join(command.MarkFlagRequired("profile"), command.MarkFlagRequired("operators")) // Both flags exist.
	command.RunE = func(command *cobra.Command, _ []string) error {
		ignoreTerminalSignals()
		reloads := make(chan os.Signal, 1)
		signal.Notify(reloads, syscall.SIGHUP)
		ctx, stop := signal.NotifyContext(context.WithoutCancel(command.Context()), os.Interrupt, syscall.SIGTERM)
		defer stop()
		command.SetContext(ctx)
		operators, err := readOperators(command, operatorsPath)
		if err != nil {
			return err
		}
		if err := completeHotlineConfig(command, &config, flags, standbyDirectory); err != nil {
			return err
		}
		instance, err := hotline.Open(config, operators)
		if err != nil {
			return addSetupHint(err)
		}
		return markFailure(runHotline(ctx, instance, metricsAddress, reloads, func() {
			operators, err := readOperators(command, operatorsPath)
			if err != nil {
				config.Logger.Error("the previous list of operators stays in effect", "error", err)
				return
			}
			instance.SetOperators(operators)
			config.Logger.Info("reloaded the list of operators", "count", len(operators))
		}))
	}
	return command
}

func readOperators(command *cobra.Command, path string) (operators []string, err error) {
	addresses, err := parseBatch(command, nil, path, identity.ParseAddress, listfile.ReadConfidentialAddresses)
	for _, address := range addresses {
		operators = append(operators, address.String())
	}
	if err != nil {
		return nil, fmt.Errorf("--operators: %w", err)
	}
	return operators, nil
}

func completeHotlineConfig(command *cobra.Command, config *hotline.Config, flags phoneFlags, standbyDirectory string) (err error) {
	if config.Profile, config.Contacts, err = flags.openProfile(command); err != nil {
		return err
	}
	if flags.directory = standbyDirectory; standbyDirectory != "" {
		if config.StandbyProfile, err = flags.unlockIfEncrypted(command); err == nil {
			markKeyHolder(standbyDirectory)
			_, err = config.StandbyProfile.ReadMembership()
		}
		if err != nil {
			return fmt.Errorf("--standby-profile: %w", addSetupHint(err))
		}
	}
	output, address := openLog(command.OutOrStdout()), config.Profile.GetAddress()
	config.Options, config.Takeover, config.Logger = flags.completeOptions(client.Options{}), flags.takeover, newClientLogger(openLog(command.ErrOrStderr()))
	config.ReportRole = func(role hotline.Role) {
		if role == hotline.RoleActive {
			fmt.Fprintln(output, "Hotline ready at", address)
		} else {
			fmt.Fprintln(output, "Standing by for", address)
		}
	}
	return nil
}

func runHotline(ctx context.Context, instance *hotline.Hotline, metricsAddress netip.AddrPort, reloads <-chan os.Signal, reload func()) error {
	tasks, ctx := errgroup.WithContext(ctx)
	if metricsAddress.IsValid() {
		handler := http.NewServeMux()
		handler.Handle("/metrics", newMetricsHandler(instance))
		handler.HandleFunc(hotline.StatusPath, instance.ServeStatus)
		// It listens first, so that an address in use displaces no other instance.
		serve, err := listenForMetrics(ctx, metricsAddress, handler)
		if err != nil {
			return err
		}
		tasks.Go(serve)
	}
	tasks.Go(func() error { return instance.Run(ctx) })
	for {
		select {
		case <-reloads:
			reload()
		case <-ctx.Done():
			return tasks.Wait()
		}
	}
}

func newHotlineStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [METRICS_ADDRESS]",
		Short: "Show the queue, the operators and the results of the calls",
		Long: "Show the queue, the operators and the results of the calls, as counts without any identity. With no argument it asks\n" +
			"the hotline at " + defaultHotlineMetricsAddress + ". The exit code is 1 on a problem.",
		Args: cobra.MaximumNArgs(1),
	}
	printsJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), timing.StandbyTimeout)
		defer cancel()
		status, err := hotline.FetchStatus(ctx, append(arguments, defaultHotlineMetricsAddress)[0])
		if err != nil {
			return markFailure(err)
		}
		if *printsJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(status)
		} else {
			_, err = fmt.Fprint(command.OutOrStdout(), status.String())
		}
		if problem := status.FindProblem(); problem != "" {
			err = errors.Join(err, errors.New(problem))
		}
		return markFailure(err)
	}
	return command
}
