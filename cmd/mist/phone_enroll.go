package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// addEnrollment lets command create the profile and redeem an invitation before it runs.
func addEnrollment(command *cobra.Command, flags *phoneFlags) {
	code := command.Flags().String("invitation", "", "first create the profile if necessary, and become a member with this `code`, which may be inside a portal link")
	bootstrapPath := command.Flags().String("bootstrap", "", "first install the network's bootstrap `file`, whose portals the phone adds to those that it knows")
	command.Flags().BoolVar(&flags.skipEncryption, "no-encryption", false, "with --invitation: ask for no passphrase for a new profile")
	flags.addHomeFlag(command, "with --invitation: ")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed("invitation") && *bootstrapPath == "" && flags.home == "" {
			return nil
		}
		if *code == "" && flags.home != "" {
			return errors.New("--home needs --invitation, because a member's home never changes")
		}
		if !command.Flags().Changed("invitation") {
			return addSetupHint(installBootstrap(command, flags, *bootstrapPath))
		}
		_, link, err := enrollment.FindInvitation(*code)
		if err != nil {
			return fmt.Errorf("--invitation: %w", err)
		}
		profile, err := prepareProfile(command, flags, *bootstrapPath, link != nil)
		if err == nil {
			err = redeemInvitation(command, flags, profile, *code)
		}
		return addSetupHint(err)
	}
}

// installBootstrap creates no profile, because that would have no membership.
func installBootstrap(command *cobra.Command, flags *phoneFlags, path string) error {
	contents, err := readTextFile(command, path)
	if err != nil {
		return fmt.Errorf("--bootstrap: %w", err)
	}
	profile, err := flags.unlockProfile(command)
	if err != nil {
		return err
	}
	if err := profile.InstallBootstrap(contents); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func prepareProfile(command *cobra.Command, flags *phoneFlags, bootstrapPath string, hasPortalLink bool) (_ *client.Profile, err error) {
	var bootstrap []byte
	if bootstrapPath != "" {
		if bootstrap, err = readTextFile(command, bootstrapPath); err != nil {
			return nil, fmt.Errorf("--bootstrap: %w", err)
		}
	}
	profile, err := flags.unlockProfile(command)
	if errors.Is(err, client.ErrNoIdentity) {
		if bootstrapPath == "" && !hasPortalLink {
			return nil, errors.New("--bootstrap: a new profile needs the network's bootstrap file")
		}
		// The command opens the profile again, and must not ask a second time.
		flags.passphrase.secret, err = flags.chooseSecret(command, "profile")
		if err == nil {
			profile, err = client.CreateProfileWith(client.ProfileOptions{Directory: flags.directory, Secret: flags.passphrase.secret})
		}
	}
	if err != nil || bootstrapPath == "" {
		return profile, err
	}
	if err := profile.InstallBootstrap(bootstrap); err != nil {
		return nil, fmt.Errorf("%s: %w", bootstrapPath, err)
	}
	return profile, nil
}

func redeemInvitation(command *cobra.Command, flags *phoneFlags, profile *client.Profile, code string) error {
	isHomeAccepted, err := chooseHome(command, flags, profile, code)
	if err != nil {
		return err
	}
	enroll := client.Enroll
	if isHomeAccepted {
		enroll = client.EnrollInHome
	}
	ctx, cancel := context.WithTimeout(command.Context(), timing.EnrollmentTimeout)
	defer cancel()
	command.PrintErrln("Redeeming the invitation.")
	err = enroll(ctx, profile, code, flags.completeOptions(client.Options{Logger: newClientLogger(command.ErrOrStderr())}))
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no certificate arrived within %s; run the same command again (%w)", timing.EnrollmentTimeout, err)
	}
	if err != nil {
		return markFailure(err)
	}
	membership, err := profile.ReadMembership()
	if err == nil {
		command.PrintErrf("Enrolled as %s. The membership lasts until %s, and renews itself.\n", safetext.Quote(membership.DisplayName), membership.Expiry.Format(time.DateOnly))
	}
	return err
}
