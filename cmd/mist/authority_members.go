package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/listfile"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/identity"
)

func scanLines(command *cobra.Command, path string, handleLine func(string) error) error {
	input, err := openInput(command, path)
	if err != nil {
		return err
	}
	defer input.Close()
	scanner := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if line := scanner.Text(); strings.TrimSpace(line) != "" {
			if err := handleLine(line); err != nil {
				return fmt.Errorf("%s: line %d: %w", path, lineNumber, err)
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (a *authorityCommands) newRevokeMemberCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke-member {ADDRESS... | --file FILE}", Short: "Make the network refuse identities"}
	path := command.Flags().String("file", "", "text or CSV `file` with one address in each row (- reads standard input)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		addresses, err := parseBatch(command, arguments, *path, identity.ParseAddress, listfile.ReadAddresses)
		if err != nil {
			return err
		}
		var ids []identity.ID
		for _, address := range addresses {
			ids = append(ids, address.ID)
		}
		subject := addresses[0].String()
		if len(ids) > 1 {
			subject = fmt.Sprintf("%d addresses", len(ids))
		}
		return a.updateAuthority(command, func(signer *authority.Authority) (string, error) {
			return fmt.Sprintf("Revoked %s. It takes effect when the result of the next `mist authority publish-revocations` or `publish` is submitted.", subject),
				signer.RevokeMembers(ids...)
		})
	}
	return command
}

func (a *authorityCommands) newPublishRevocationsCommand() *cobra.Command {
	command := &cobra.Command{Use: "publish-revocations", Short: "Sign the list of revoked members, without a new topology version", Args: cobra.NoArgs}
	outputDirectory := command.Flags().String("output", "bundles", "output directory")
	mergePath := command.Flags().String("merge", "", "after restoring a backup, add the entries of this `file`: a lighthouse's revocations.update")
	earlierDayCount := command.Flags().Uint16("earlier-days", 0, "the longest membership, in days, that was issued by an earlier version or before a recovery; until it is stated, no entry expires")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return a.updateAuthority(command, func(signer *authority.Authority) (string, error) {
			if *mergePath != "" {
				encoded, err := runUntilInterrupt(command, func() ([]byte, error) { return os.ReadFile(*mergePath) })
				if err == nil {
					err = signer.MergeRevocations(encoded)
				}
				if err != nil {
					return "", fmt.Errorf("--merge: %w", err)
				}
			}
			if *earlierDayCount > 0 {
				signer.DeclareEarlierLifetime(time.Duration(*earlierDayCount) * 24 * time.Hour)
			}
			path, err := signer.PublishRevocations(*outputDirectory, time.Now())
			return fmt.Sprintf("%sWrote %s. Pass it to `mist router submit` on a lighthouse's host.", signer.FormatSummary(), path), err
		})
	}
	return command
}

// recordMembership changes the authority's directory only if its state does not cover lifetime and expiry.
// It waits for the lock, because commands that issue memberships may run concurrently.
func (a *authorityCommands) recordMembership(signer *authority.Authority, lifetime time.Duration, expiry time.Time) error {
	const lockTimeout, retryInterval = 10 * time.Second, 20 * time.Millisecond
	for deadline := time.Now().Add(lockTimeout); !signer.CoversMembership(lifetime, expiry); {
		err := authority.Update(a.directory, func(locked *authority.Authority) error {
			locked.RecordMembership(lifetime, expiry)
			return nil
		})
		if !errors.Is(err, textfile.ErrLocked) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(retryInterval)
		signer, err = authority.Read(a.directory)
		if err != nil {
			return err
		}
	}
	return nil
}
