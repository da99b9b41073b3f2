package main

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/membership"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// authorityCommands builds the subcommands of `mist authority`, which share its --dir flag.
type authorityCommands struct{ directory string }

func newAuthorityCommand() *cobra.Command {
	a := new(authorityCommands)
	command := newParentCommand("authority", "Sign topologies, credentials and memberships, on an offline machine",
		a.newInitCommand(), a.newShowCommand(), a.newEnrollCommand(), a.newCheckCommand(), a.newPublishCommand(), a.newSignCommand(), a.newIssueBootstrapCommand(), a.newIssueMemberCommand(),
		a.newRevokeRouterCommand(), a.newRevokeMemberCommand(), a.newIssueProbeCommand(), a.newPublishRevocationsCommand(), a.newReadRosterCommand(),
		a.newRotateKeysCommand(), a.newRotateCommand(), a.newRecoverCommand())
	command.PersistentFlags().StringVar(&a.directory, "dir", "authority", "the authority's directory")
	return command
}

// updateAuthority applies change, and prints the message that it returns once the change is saved.
func (a *authorityCommands) updateAuthority(command *cobra.Command, change func(*authority.Authority) (string, error)) error {
	var message string
	if err := authority.Update(a.directory, func(signer *authority.Authority) (err error) {
		message, err = change(signer)
		return err
	}); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), message)
	return nil
}

// parseInput parses the file at path, or standard input if path is "-".
func parseInput[T any](command *cobra.Command, path string, parse func([]byte) (T, error)) (result T, err error) {
	contents, err := readInputFile(command, path)
	if err != nil {
		return result, err
	}
	result, err = parse(contents)
	if err != nil {
		return result, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

// formatList returns a heading, and one indented line for each item.
func formatList(heading string, items []string) string {
	return strings.Join(append([]string{heading}, items...), "\n  ") + "\n"
}

// addLifetimeFlag adds --days, and returns the function that reads it.
func addLifetimeFlag(command *cobra.Command) func() (time.Duration, error) {
	return addDaysFlag(command, authority.DefaultCertificateLifetime, 100*authority.DefaultCertificateLifetime, "validity period of certificates")
}

func addDaysFlag(command *cobra.Command, defaultValue, maxValue time.Duration, usage string) func() (time.Duration, error) {
	const day = 24 * time.Hour
	maxDayCount := int(maxValue / day)
	dayCount := command.Flags().Int("days", int(defaultValue/day), usage)
	return func() (time.Duration, error) {
		if *dayCount < 1 || *dayCount > maxDayCount {
			return 0, fmt.Errorf("--days: is %d, expected 1 to %d", *dayCount, maxDayCount)
		}
		return time.Duration(*dayCount) * day, nil
	}
}

func (a *authorityCommands) newInitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Create a network's authority",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signer, err := authority.Create(a.directory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created %s. Keep it offline, and back it up after every change.\n%s", a.directory, signer.FormatSummary())
			return nil
		},
	}
}

func (a *authorityCommands) newShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "show",
		Short: "Print the authority's public keys, topology version and unfinished rotations",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signer, err := authority.Read(a.directory)
			if err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), signer.FormatSummary())
			return nil
		},
	}
}

func (a *authorityCommands) newEnrollCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "enroll REQUEST_FILE...",
		Short: "Accept the keys in the requests that `mist router init` printed",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			return a.updateAuthority(command, func(signer *authority.Authority) (message string, err error) {
				message = "Enrolled:"
				for _, path := range paths {
					requests, err := parseInput(command, path, pki.ParseRequests)
					if err != nil {
						return "", err
					}
					for _, request := range requests {
						if err := signer.EnrollRouter(request); err != nil {
							return "", fmt.Errorf("%s: %w", path, err)
						}
						message += " " + request.Name
					}
				}
				return message, nil
			})
		},
	}
}

func (a *authorityCommands) newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check TOPOLOGY_FILE",
		Short: "Validate a topology file; this needs no authority",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := topologyfile.LoadSpec(arguments[0])
			if err != nil {
				return err
			}
			if err := spec.Validate(); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s: valid, %d routers\n", spec.Source, len(spec.Routers))
			return nil
		},
	}
}

// writeCertificate replaces only an earlier certificate of the same member, so that a mistyped path
// cannot destroy the authority's state, a request or another member's certificate.
func writeCertificate(path string, certificate *identity.Certificate) error {
	existing, err := textfile.Read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--output: %w", err)
	}
	if old, err := membership.ParseCertificate(existing); len(existing) > 0 && (err != nil || old.GetID() != certificate.GetID()) {
		return fmt.Errorf("--output: %s exists, and is not a certificate of the same member", path)
	}
	return textfile.WritePrivate(path, membership.EncodeCertificate(certificate))
}

func (a *authorityCommands) newIssueMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "issue-member REQUEST_FILE",
		Short: "Print the membership certificate for a phone's request (- reads standard input)",
		Args:  cobra.ExactArgs(1),
	}
	outputPath := command.Flags().String("output", "", "write the certificate to this file instead")
	getLifetime := addLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		lifetime, err := getLifetime()
		if err != nil {
			return err
		}
		signer, err := authority.Read(a.directory)
		if err != nil {
			return err
		}
		request, err := parseInput(command, arguments[0], membership.ParseRequest)
		if err != nil {
			return err
		}
		address, err := signer.GetRequestedAddress(&request)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if !command.Flags().Changed("days") {
			lifetime += enrollment.GetExtension(address.Home)
		}
		expiry := time.Now().Add(lifetime)
		certificate, err := signer.IssueMembershipForAddress(address, request.DisplayName, expiry)
		if err == nil {
			err = a.recordMembership(signer, lifetime, expiry)
		}
		if err != nil {
			return err
		}
		if *outputPath != "" {
			err = writeCertificate(*outputPath, &certificate)
		} else {
			_, err = command.OutOrStdout().Write(membership.EncodeCertificate(&certificate))
			err = markFailure(err)
		}
		if err == nil {
			// Callees see this name, so the operator must see what was certified.
			command.PrintErrf("Certified %s as %s until %s\n", safetext.Quote(request.DisplayName), address, certificate.GetExpiry().Format(time.DateOnly))
			if address.Home.IsRegional() {
				command.PrintErrf("Its home is %s, as the request asks\n", request.HomeName)
			}
		}
		return err
	}
	return command
}
