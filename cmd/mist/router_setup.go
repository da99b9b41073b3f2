package main

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router"
)

func newRouterInitCommand() *cobra.Command {
	var directory string
	var listenAddress netip.AddrPort
	var adminIP netip.Addr
	var isUnlisted bool
	config := bundle.NewDefaultConfig()
	command := &cobra.Command{
		Use:   "init LEVEL NAME",
		Short: "Create a router's key and configuration, and print its request for the authority",
		Long: "Create a router's private key and configuration on its own host, and print the request that\n" +
			"`mist authority enroll` takes. Files that already exist are kept.",
		Example: "  mist router init relay relay-de-1 --dir /var/lib/mist/relay-de-1 > relay-de-1.request",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			level, err := topology.ParseLevel(arguments[0])
			if err != nil {
				return err
			}
			if limit := uint16(math.MaxUint16 - bundle.AdminPortOffset); listenAddress.Port() == 0 || listenAddress.Port() > limit {
				return fmt.Errorf("--listen: has port %d, expected 1 to %d", listenAddress.Port(), limit)
			}
			config.SetListeners(level, listenAddress, adminIP)
			if isUnlisted {
				if level != topology.Portal {
					return fmt.Errorf("--unlisted: needs the level portal, but got %s", level)
				}
				config.Listen.UDP = nil
				if !command.Flags().Changed("listen") {
					config.Listen.WebSocket = netip.MustParseAddrPort("[::]:443")
				}
			}
			if err := bundle.CheckExistingConfig(directory, level, isUnlisted, func(existing *bundle.Listen) error {
				if command.Flags().Changed("listen") && existing.Link != listenAddress && !slices.Contains(existing.UDP, listenAddress) &&
					(!isUnlisted || existing.WebSocket != config.Listen.WebSocket) {
					return fmt.Errorf("it does not have --listen %s", listenAddress)
				}
				if command.Flags().Changed("admin-ip") && existing.Admin.Addr() != adminIP {
					return fmt.Errorf("it does not have --admin-ip %s", adminIP)
				}
				return nil
			}); err != nil {
				return err
			}
			request, err := bundle.CreateRequest(directory, arguments[1])
			if err != nil {
				return err
			}
			if err := bundle.CreateConfig(directory, &config); err != nil {
				return err
			}
			_, err = command.OutOrStdout().Write(request)
			return markFailure(err)
		},
	}
	command.Flags().StringVar(&directory, "dir", ".", "the router's directory")
	command.Flags().TextVar(&listenAddress, "listen", netip.MustParseAddrPort("0.0.0.0:7400"),
		"local `IP:PORT` of links or UDP; WebSocket uses the next port, and admin the one after")
	command.Flags().BoolVar(&isUnlisted, "unlisted", false, "configure an unlisted portal: no UDP, and WebSockets on port 443 unless --listen is given")
	command.Flags().TextVar(&adminIP, "admin-ip", config.Listen.Admin.Addr(), "local `IP` of the admin listener")
	return command
}

func newRouterCheckCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "check --config FILE",
		Short: "Verify a router's configuration and pending bundle, and change nothing",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := bundle.Check(configPath, time.Now())
			if err != nil {
				return err
			}
			view := loaded.View
			fmt.Fprintf(command.OutOrStdout(), "%s %s: topology version %d, %d neighbors, certificate valid until %s\nauthority: %s\n",
				view.Self.Level, view.Self.Name, view.Version, len(view.Neighbors),
				loaded.Credentials.GetExpiry().Format(time.DateOnly), topology.FormatAuthorities(view.Authorities))
			// A failure would keep `systemctl reload` from installing a bundle.
			for _, problem := range router.CheckHost(loaded.Config.Listen.WebSocket.IsValid()) {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", problem)
			}
			return nil
		},
	}
	command.Flags().StringVar(&configPath, "config", bundle.ConfigFile, "the router's configuration `FILE`")
	return command
}
