package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/sipgateway"
)

func newSIPGatewayCommand() *cobra.Command {
	var (
		flags              phoneFlags
		config             sipgateway.Config
		listen, softphone  string
		skipAuthentication bool
		showPassword       bool
	)
	command := &cobra.Command{
		Use:   "sip-gateway",
		Short: "Connect a SIP softphone on this device to the network",
		Long: "Connect a SIP softphone on this device to the network, with the profile of 'mist phone'.\n" +
			"Register the softphone with any user name and the password that --show-password prints.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Listen, err = sipgateway.ParseAddress(listen)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			if softphone != "" {
				config.Softphone, err = sipgateway.ParseAddress(softphone)
				if err != nil {
					return fmt.Errorf("--softphone: %w", err)
				}
			}
			var profile *client.Profile
			profile, config.Contacts, err = flags.openProfile(command)
			if err != nil {
				return err
			}
			if showPassword {
				return printSIPPassword(command, profile)
			}
			signal.Ignore(syscall.SIGPIPE) // The reader of the log may exit during a call.
			config.Storage, config.Logger = profile.GetStorage(), newClientLogger(openLog(command.ErrOrStderr()))
			config.DirectMedia, config.LocalAddress = flags.directMedia, flags.localAddress
			authenticationNote := "none: every local program can call as you"
			if !skipAuthentication {
				config.Password, err = sipgateway.LoadPassword(profile)
				if err != nil {
					return err
				}
				authenticationNote = "in " + filepath.Join(flags.directory, client.SIPPasswordRecord)
				if profile.IsEncrypted() {
					authenticationNote = "--show-password prints it"
				}
			}
			return runSIPGateway(command.Context(), &flags, profile, config, func(address netip.AddrPort) {
				fmt.Fprintf(command.OutOrStdout(), "Gateway ready. Interrupt to stop it.\n  your address: %s\n  SIP server:   %s (UDP and TCP)\n  password:     %s\n",
					profile.GetAddress(), address, authenticationNote)
				if policy := config.Contacts.GetBook().DescribePolicy(); policy != "" {
					fmt.Fprintf(command.OutOrStdout(), "Screening, set with 'mist phone': %s\n", policy)
				}
			})
		},
	}
	flags.addProfileFlag(command.Flags())
	flags.addNetworkFlags(command.Flags())
	flags.addMediaFlag(command.Flags())
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:5060", "`address` for SIP over UDP and TCP")
	command.Flags().Uint16Var(&config.MaxCalls, "max-calls", 1, "calls in progress at once; further callers get busy")
	command.Flags().BoolVar(&config.WithholdCallerID, "withhold", false, "withhold the caller ID of every outgoing call")
	// Off by default, because any local program could then call as the user. It lets test tools without
	// digest authentication use the gateway. See journal/sip-gateway.md.
	command.Flags().BoolVar(&skipAuthentication, "no-auth", false, "accept SIP requests without a password (loopback only; for test tools)")
	command.Flags().BoolVar(&showPassword, "show-password", false, "print the softphone's password and exit")
	command.Flags().StringVar(&softphone, "softphone", "", "UDP `address` of a softphone that does not register")
	return command
}

func printSIPPassword(command *cobra.Command, profile *client.Profile) error {
	password, err := sipgateway.LoadPassword(profile)
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), password)
	}
	return err
}

func runSIPGateway(ctx context.Context, flags *phoneFlags, profile *client.Profile, config sipgateway.Config, reportReady func(netip.AddrPort)) error {
	if err := config.Validate(); err != nil {
		return err
	}
	gateway, err := sipgateway.Listen(config)
	if err != nil {
		return markFailure(fmt.Errorf("%w; choose another address with --listen", err))
	}
	defer gateway.Close()
	phone, err := flags.startPhone(profile, gateway.GetPhoneOptions())
	if err != nil {
		return err
	}
	defer phone.Close()
	err = gateway.Serve(ctx, phone, func(ctx context.Context) error {
		err := flags.logIn(ctx, phone)
		if err == nil {
			reportReady(gateway.GetAddress())
		}
		return err
	})
	if errors.Is(err, context.Canceled) {
		return nil // An interrupt is the normal way to stop.
	}
	return markFailure(err)
}
