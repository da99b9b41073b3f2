package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/timing"
)

func newEncryptCommand(flags *phoneFlags) *cobra.Command {
	var newPassphrase passphraseFlag
	command := &cobra.Command{
		Use: "encrypt", Short: "Encrypt the profile, or change its passphrase", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return addSetupHint(encryptProfile(command, flags, newPassphrase.secret))
		},
	}
	command.Flags().Var(&newPassphrase, "new-passphrase-file", "`file` with the new passphrase (default: that of --passphrase-file, or ask)")
	return command
}

func encryptProfile(command *cobra.Command, flags *phoneFlags, secret client.Secret) error {
	if secret.IsZero() {
		secret = flags.passphrase.secret
	}
	profile, err := flags.unlockIfEncrypted(command)
	if err == nil && secret.IsZero() && isInteractive(command) {
		secret, err = promptNewSecret(command, "profile", "New passphrase: ")
	}
	if err != nil {
		return err
	}
	if secret.IsZero() {
		return errors.New("no passphrase; type one in a terminal, or pass --passphrase-file")
	}
	if err := checkNewPassphrase(secret); err != nil {
		return err
	}
	if err := profile.Encrypt(secret); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "Encrypted the profile. Earlier backups and exports are unchanged.")
	return nil
}

func newWipeCommand(flags *phoneFlags) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use: "wipe", Short: "Erase the identity, contacts and state from this device", Args: cobra.NoArgs,
		Long: "Erase the identity, contacts and state from this device. It needs no passphrase and no network.",
		RunE: func(command *cobra.Command, _ []string) error {
			return wipeProfile(command, flags.directory, isConfirmed)
		},
	}
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}

func wipeProfile(command *cobra.Command, directory string, isConfirmed bool) error {
	if !isConfirmed {
		if err := confirmWipe(command, directory); err != nil {
			return err
		}
	}
	hasKeyHolder := watchKeyHolders(directory)
	message := "Closed the running phone. Its program may have the key in memory until it exits."
	if hasKeyHolder() {
		message = "Stopped the running phone."
	}
	err := client.WipeProfile(client.ProfileOptions{Directory: directory})
	if errors.Is(err, client.ErrProfileInUse) && waitUntilReleased(directory, hasKeyHolder) {
		fmt.Fprintln(command.OutOrStdout(), message)
		// The lock's holder may have been an import that had not written anything yet.
		if err := client.WipeProfile(client.ProfileOptions{Directory: directory}); err != nil && !errors.Is(err, client.ErrNoIdentity) {
			return markFailure(err)
		}
	} else if err != nil {
		return markFailure(err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return markFailure(err)
	}
	fmt.Fprintln(command.OutOrStdout(), "Wiped the profile.")
	for _, entry := range entries {
		fmt.Fprintf(command.OutOrStdout(), "Kept %s, which is not part of it.\n", safetext.Quote(entry.Name()))
	}
	if len(entries) == 0 {
		_ = os.Remove(directory) // It may be a mount point.
	}
	return nil
}

// waitUntilReleased reports whether the phone that runs on a wiped profile has released its directory in time, and hasKeyHolder has become false.
func waitUntilReleased(directory string, hasKeyHolder func() bool) bool {
	deadline := time.Now().Add(10 * timing.WipeCheckInterval)
	for time.Now().Before(deadline) {
		if lock, err := textfile.LockDirectory(directory); err == nil && lock.Close() == nil && !hasKeyHolder() {
			return true
		}
		time.Sleep(timing.WipeCheckInterval / 10)
	}
	return false
}

func confirmWipe(command *cobra.Command, directory string) error {
	if !isInteractive(command) {
		return errors.New("a wipe cannot be undone; confirm it with --yes")
	}
	command.PrintErrf("This erases the identity and the contacts in %s, and cannot be undone.\n", directory)
	answer, err := promptLine(command, "Wipe the profile? [y/N] ", false)
	if err == nil && !slices.Contains([]string{"y", "yes"}, strings.ToLower(strings.TrimSpace(answer))) {
		return errors.New("nothing was wiped")
	}
	return err
}
