package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/router"
	"github.com/vanterra/mist/internal/router/erasure"
	"github.com/vanterra/mist/internal/router/tuning"
)

func newRouterCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "router --config FILE",
		Short: "Run one router from its configuration",
		Long: `Run one portal, relay, spine or lighthouse. The log is JSON Lines on standard error.

SIGHUP reloads the configuration and installs a pending bundle; a bad one changes nothing.
SIGTERM or SIGINT drains the router and then exits. A second one exits at once.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return runRouter(configPath) },
	}
	command.Flags().StringVar(&configPath, "config", bundle.ConfigFile, "the router's configuration `FILE`")
	command.AddCommand(newRouterInitCommand(), newRouterCheckCommand(), newRouterSubmitCommand())
	return command
}

func runRouter(configPath string) error {
	ignoreTerminalSignals()
	if err := tuning.RelaxTimers(erasure.ConfigureRuntime); err != nil {
		return markFailure(err)
	}
	interrupted, stopNotifying := notifyOnInterrupt()
	defer stopNotifying()
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGTERM, os.Interrupt)
	defer signal.Stop(signals)
	loaded, err := bundle.Load(configPath, time.Now())
	if err != nil {
		return err
	}
	if err := router.ConfigureProcess(loaded); err != nil {
		return markFailure(err)
	}
	instance, err := router.New(loaded, router.Options{Version: getVersion(), LogOutput: openLog(os.Stderr)})
	if err != nil {
		return markFailure(err)
	}
	defer context.AfterFunc(interrupted, instance.Drain)()
	ctx, stop := context.WithCancel(context.WithoutCancel(interrupted))
	defer stop()
	defer router.TuneProcess(ctx, loaded.View.Self.Level)()
	go func() {
		defer stop()
		for interruptCount := 0; interruptCount < 2; {
			select {
			case received := <-signals:
				if received != syscall.SIGHUP {
					interruptCount++
				} else {
					_ = instance.Reload(ctx) // The router logs the result.
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return markFailure(instance.Run(ctx))
}
