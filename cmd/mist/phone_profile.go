package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/config/textfile"
)

// profileAction is the body of a subcommand of `mist phone`.
type profileAction func(command *cobra.Command, flags *phoneFlags, arguments []string) error

func newProfileCommands(flags *phoneFlags) []*cobra.Command {
	newCommand := func(use, summary string, arguments cobra.PositionalArgs, action profileAction) *cobra.Command {
		return &cobra.Command{
			Use: use, Short: summary, Args: arguments,
			RunE: func(command *cobra.Command, arguments []string) error {
				return addSetupHint(action(command, flags, arguments))
			},
		}
	}
	offerEncryption := func(command *cobra.Command) *cobra.Command {
		command.Flags().BoolVar(&flags.skipEncryption, "no-encryption", false, "write the private key unencrypted, and ask for no new passphrase")
		return command
	}
	return []*cobra.Command{
		newEncryptCommand(flags),
		newWipeCommand(flags),
		offerEncryption(newCommand("create", "Create an identity and print its address", cobra.NoArgs, createIdentity)),
		flags.addHomeFlag(newCommand("request DISPLAY_NAME", "Print a membership request for the network's authority", cobra.MinimumNArgs(1), requestMembership), ""),
		newCommand("install FILE...", "Install a bootstrap file, a portal link or a membership certificate (- is standard input)", cobra.MinimumNArgs(1), installFiles),
		flags.addHomeFlag(offerEncryption(newCommand("join DISPLAY_NAME CLUSTER_DIRECTORY", "Create, request and install in one step, for a 'mist cluster up' network", cobra.ExactArgs(2), joinTestNetwork)), ""),
		offerEncryption(newCommand("export FILE", "Write the private key and the membership to a new file, for another device", cobra.ExactArgs(1), exportProfile)),
		offerEncryption(newCommand("import FILE", "Create the profile from an exported file (- is standard input)", cobra.ExactArgs(1), importProfile)),
	}
}

// chooseProfileOptions asks for no passphrase if the directory has an identity, since creation then fails.
func chooseProfileOptions(command *cobra.Command, flags *phoneFlags) (options client.ProfileOptions, err error) {
	options.Directory = flags.directory
	if _, openErr := client.OpenProfile(flags.directory); errors.Is(openErr, client.ErrNoIdentity) {
		options.Secret, err = flags.chooseSecret(command, "profile")
	}
	return options, err
}

func createProfile(command *cobra.Command, flags *phoneFlags) (*client.Profile, error) {
	options, err := chooseProfileOptions(command, flags)
	if err != nil {
		return nil, err
	}
	return client.CreateProfileWith(options)
}

func createIdentity(command *cobra.Command, flags *phoneFlags, _ []string) error {
	profile, err := createProfile(command, flags)
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), profile.GetAddress())
	}
	return err
}

func requestMembership(command *cobra.Command, flags *phoneFlags, words []string) error {
	profile, err := flags.unlockProfile(command)
	if err != nil {
		return err
	}
	request, err := createRequest(command, flags, profile, strings.Join(words, " "))
	if err == nil {
		_, err = command.OutOrStdout().Write(request)
	}
	return err
}

func createRequest(command *cobra.Command, flags *phoneFlags, profile *client.Profile, displayName string) ([]byte, error) {
	if !flags.hasRegionalHome() {
		return profile.RequestMembership(displayName)
	}
	request, err := profile.RequestMembershipInHome(displayName, flags.home)
	if err == nil {
		printHomeOffer(command, client.DescribeHome(flags.home))
		command.PrintErrln("Your address is final once you have installed the certificate; 'mist phone address' then shows it.")
	}
	return request, err
}

func readInputFile(command *cobra.Command, path string) ([]byte, error) {
	if path == "-" {
		return runUntilInterrupt(command, func() ([]byte, error) { return io.ReadAll(io.LimitReader(command.InOrStdin(), textfile.MaxSize)) })
	}
	return readTextFile(command, path)
}

// installFiles accepts the files in any order, and both in one. The bootstrap file goes first, because it
// verifies a portal link. Either verifies the certificate.
func installFiles(command *cobra.Command, flags *phoneFlags, paths []string) error {
	profile, err := flags.unlockProfile(command)
	if err != nil {
		return err
	}
	contents, isInstalled := make([][]byte, len(paths)), make([]bool, len(paths))
	for index, path := range paths {
		contents[index], err = readInputFile(command, path)
		if err != nil {
			return err
		}
		contents[index] = decodeMail(contents[index])
		if err := profile.InstallBootstrap(contents[index]); err == nil {
			isInstalled[index] = true
			fmt.Fprintln(command.OutOrStdout(), "Installed the bootstrap file.")
		} else if !textfile.IsBlockMissing(err) {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	for index, path := range paths {
		if text := string(textfile.Normalize(contents[index])); client.HasPortalLink(text) {
			if err := profile.AddPortalLink(text); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			isInstalled[index] = true
			fmt.Fprintln(command.OutOrStdout(), "Installed the portal link.")
		}
	}
	for index, path := range paths {
		switch err := profile.InstallMembership(contents[index]); {
		case err == nil:
			membership, err := profile.ReadMembership()
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Installed the membership of %s, valid until %s.\n",
				safetext.Quote(membership.DisplayName), membership.Expiry.Format(time.DateOnly))
		case !textfile.IsBlockMissing(err):
			return fmt.Errorf("%s: %w", path, err)
		case !isInstalled[index]:
			return fmt.Errorf("%s: has no portal link, and is not a bootstrap file or a membership certificate, or not a complete one from its BEGIN line to its END line", path)
		}
	}
	return nil
}

func exportProfile(command *cobra.Command, flags *phoneFlags, arguments []string) error {
	path := arguments[0]
	if _, err := os.Lstat(path); err == nil && path != "-" {
		return fmt.Errorf("%s: file exists", path)
	}
	profile, err := flags.unlockIfEncrypted(command)
	if err != nil {
		return err
	}
	exported, err := profile.Export()
	if err != nil {
		return err
	}
	secret, err := flags.chooseSecret(command, "export")
	if err == nil && !secret.IsZero() {
		exported, err = profile.ExportEncrypted(secret)
	}
	if err != nil {
		return err
	}
	if path == "-" {
		_, err = command.OutOrStdout().Write(exported)
		return err
	}
	if err := textfile.WritePrivate(path, exported); err != nil {
		return err
	}
	if secret.IsZero() {
		command.PrintErrf("Whoever reads %s can act as you. Delete it after the import.\n", path)
	} else {
		command.PrintErrf("%s holds your key and contacts, encrypted under that passphrase. Delete it after the import.\n", path)
	}
	return nil
}

func importProfile(command *cobra.Command, flags *phoneFlags, arguments []string) error {
	contents, err := readInputFile(command, arguments[0])
	if err != nil {
		return err
	}
	profile, err := importContents(command, flags, contents)
	if err != nil {
		return fmt.Errorf("import %s: %w", arguments[0], err)
	}
	fmt.Fprintln(command.OutOrStdout(), profile.GetAddress())
	return nil
}

// importContents encrypts the profile under the passphrase of the export, if that has one.
func importContents(command *cobra.Command, flags *phoneFlags, contents []byte) (*client.Profile, error) {
	var exported []byte
	err := flags.passphrase.decrypt(command, "export", func(secret client.Secret) (err error) {
		exported, err = client.DecryptExport(contents, secret)
		return err
	})
	if err != nil {
		return nil, err
	}
	flags.passphrase.isInUse = !bytes.Equal(exported, contents) // An unencrypted export opens with any passphrase.
	options, err := chooseProfileOptions(command, flags)
	if err != nil {
		return nil, err
	}
	return client.ImportProfileWith(options, exported)
}
