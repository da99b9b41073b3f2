package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/client/contacts"
	"github.com/vanterra/mist/internal/app/console"
	"github.com/vanterra/mist/internal/app/hotline"
	"github.com/vanterra/mist/internal/app/sourceaddress"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// phoneFlags are the flags that `mist phone` and `mist sip-gateway` share.
type phoneFlags struct {
	directory      string
	passphrase     passphraseFlag
	skipEncryption bool
	region         string
	home           string
	localAddress   netip.Addr
	takeover       bool
	directMedia    bool
	unlistedOnly   bool
}

func (f *phoneFlags) addProfileFlag(flags *pflag.FlagSet) {
	var fallback string
	if base, err := os.UserConfigDir(); err == nil {
		fallback = filepath.Join(base, "mist", "phone")
	}
	flags.StringVar(&f.directory, "profile", fallback, "`directory` of the identity, contacts and state")
	flags.Var(&f.passphrase, "passphrase-file", "`file` with the profile's passphrase (default: ask in the terminal)")
}

func (f *phoneFlags) addNetworkFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.takeover, "login", false, "take the identity over if another device holds it")
	flags.StringVar(&f.region, "region", "", "use only the portals of this region (default: the nearest)")
	flags.BoolVar(&f.unlistedOnly, "unlisted-only", false, "contact only the portals of the profile's portal links, and never a listed one")
	flags.TextVar(&f.localAddress, "local-address", netip.Addr{}, "send to portals from this IP `address` (default: the system chooses)")
}

// addMediaFlag adds the switch of client.Options.DirectMedia, which says why it is off by default.
func (f *phoneFlags) addMediaFlag(flags *pflag.FlagSet) {
	flags.BoolVar(&f.directMedia, "direct-media", false, "let media bypass the TURN servers, which shows your IP address to everyone whom you call or answer")
}

func (f *phoneFlags) openProfile(command *cobra.Command) (*client.Profile, *contacts.Store, error) {
	profile, err := f.unlockProfile(command)
	if err != nil {
		return nil, nil, addSetupHint(err)
	}
	markKeyHolder(f.directory)
	store, err := contacts.Open(profile)
	return profile, store, addSetupHint(err)
}

func (f *phoneFlags) completeOptions(options client.Options) client.Options {
	options.Region, options.DirectMedia, options.UnlistedOnly = f.region, f.directMedia, f.unlistedOnly
	if f.localAddress.IsValid() {
		sourceaddress.BindSockets(&options, func() netip.Addr { return f.localAddress })
	}
	return options
}

func (f *phoneFlags) startPhone(profile *client.Profile, options client.Options) (*client.Phone, error) {
	phone, err := client.Start(profile, f.completeOptions(options))
	return phone, addSetupHint(err)
}

// addSetupHint names the command that supplies a missing file or passphrase.
func addSetupHint(err error) error {
	switch {
	case errors.Is(err, client.ErrNoIdentity):
		return fmt.Errorf("%w; run 'mist phone create', or select another profile with --profile", err)
	case errors.Is(err, client.ErrNoMembership):
		return fmt.Errorf("%w; run 'mist phone request', then 'mist phone install' with the authority's reply, or pass --invitation", err)
	case errors.Is(err, client.ErrNoBootstrap):
		return fmt.Errorf("%w; run 'mist phone install' with the network's bootstrap file or a portal link", err)
	case errors.Is(err, client.ErrSecretRequired):
		return fmt.Errorf("%w; type it in a terminal, or pass --passphrase-file", err)
	case errors.Is(err, client.ErrNotEncrypted):
		return fmt.Errorf("%w; run 'mist phone encrypt'", err)
	case errors.Is(err, client.ErrUnencryptedRecord):
		return fmt.Errorf("%w; if you put the file there yourself, run 'mist phone encrypt'", err)
	default:
		return err
	}
}

func newPhoneCommand() *cobra.Command {
	var (
		flags           phoneFlags
		config          console.Config
		descriptionPath string
	)
	command := &cobra.Command{
		Use:   "phone",
		Short: "Place and take calls, in a terminal or from a script",
		Long: "Place and take calls. In a terminal, type \"help\" for the commands. With --json, or when standard\n" +
			"input is not a terminal, commands and events are JSON Lines. The subcommands manage the profile.",
		Example: "  mist phone --profile alice join Alice CLUSTER_DIRECTORY   # on a test network\n  mist phone --profile alice",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Profile, config.Contacts, err = flags.openProfile(command)
			if err != nil {
				return err
			}
			config.Description, err = readDescription(command, descriptionPath)
			if err != nil {
				return err
			}
			return runConsole(command, &flags, config)
		},
	}
	flags.addProfileFlag(command.PersistentFlags())
	flags.addNetworkFlags(command.Flags())
	flags.addMediaFlag(command.Flags())
	addEnrollment(command, &flags)
	command.PersistentFlags().BoolVar(&config.IsJSON, "json", false, "use JSON Lines, also in a terminal")
	command.Flags().StringVar(&descriptionPath, "description-file", "", "`file` with the session description for calls and answers (default: an empty one)")
	command.AddCommand(newProfileCommands(&flags)...)
	command.AddCommand(newPhoneLogoutCommand(&flags))
	for _, entry := range console.ListCommands() {
		if entry.IsOffline {
			command.AddCommand(newOfflineCommand(entry, &flags, &config))
		}
	}
	return command
}

func readDescription(command *cobra.Command, path string) (string, error) {
	if path == "" {
		return "", nil
	}
	contents, err := readTextFile(command, path)
	if len(contents) > client.MaxDescriptionSize {
		return "", fmt.Errorf("%s: description has %d bytes, the limit is %d", path, len(contents), client.MaxDescriptionSize)
	}
	return string(contents), err
}

func runConsole(command *cobra.Command, flags *phoneFlags, config console.Config) (err error) {
	config.IsJSON = config.IsJSON || !console.IsTerminal(os.Stdin)
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	signal.Ignore(syscall.SIGPIPE) // The phone must hang up if the reader of its output exits.
	output := console.NewInterruptibleOutput(ctx, command.OutOrStdout(), cancel)
	config.Output, config.Takeover = output, flags.takeover
	input, warnings := console.NewLineReader(os.Stdin), command.ErrOrStderr()
	if !config.IsJSON && console.IsTerminal(command.OutOrStdout()) {
		terminal, err := console.OpenTerminal(os.Stdin, config.Output, cancel)
		if err != nil {
			return markFailure(err)
		}
		defer terminal.Close()
		input, config.Output, warnings, config.HasColor = terminal.ReadLine, terminal, terminal, true
	}
	config.Phone, err = flags.startPhone(config.Profile, client.Options{
		ScreenCall: config.Contacts.ScreenCall, DeferAcknowledgment: true, Logger: newClientLogger(openLog(warnings)),
	})
	if err != nil {
		return err
	}
	go func() { // The console notices a wipe by itself only while its output is read.
		if hotline.WaitForWipe(ctx, config.Phone) != nil {
			cancel()
		}
	}()
	err = console.Run(ctx, config, input)
	return markFailure(errors.Join(err, output.GetError()))
}

func newClientLogger(output io.Writer) *slog.Logger {
	return slog.New(slog.NewTextHandler(output, nil))
}

// newOfflineCommand offers a command of the console that needs no running phone as a subcommand.
func newOfflineCommand(entry console.Command, flags *phoneFlags, config *console.Config) *cobra.Command {
	return &cobra.Command{
		Use: strings.TrimSpace(entry.Name + " " + entry.Arguments), Short: entry.Summary,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			config.Profile, config.Contacts, err = flags.openProfile(command)
			if err != nil {
				return err
			}
			config.Output, config.HasColor = command.OutOrStdout(), console.IsTerminal(command.OutOrStdout())
			return console.RunOffline(command.Context(), *config, entry.Name+" "+strings.Join(arguments, " "))
		},
	}
}

func newPhoneLogoutCommand(flags *phoneFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "logout", Short: "Remove your registration from the network", Args: cobra.NoArgs,
		Long: "Remove your registration from the network. With --login, remove it even if another device holds it.",
		RunE: func(command *cobra.Command, _ []string) error {
			profile, _, err := flags.openProfile(command)
			if err != nil {
				return err
			}
			// Waiting and missed calls stay in the network for the next login.
			phone, err := flags.startPhone(profile, client.Options{ScreenCall: func(client.Peer) client.Verdict { return client.VerdictDefer }})
			if err != nil {
				return err
			}
			defer phone.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timing.LogoutTimeout)
			defer cancel()
			err = flags.logIn(ctx, phone)
			if err == nil {
				err = console.LogOut(command.Context(), phone)
			}
			return markFailure(err)
		},
	}
	flags.addNetworkFlags(command.Flags())
	return command
}

func (f *phoneFlags) logIn(ctx context.Context, phone *client.Phone) error {
	if f.takeover {
		return phone.Login(ctx)
	}
	err := phone.Resume(ctx)
	if errors.Is(err, client.ErrSuperseded) {
		return fmt.Errorf("%w; --login moves it to this device", err)
	}
	return err
}
