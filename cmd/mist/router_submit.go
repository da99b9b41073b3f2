package main

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

const otherListHint = "If the authority was restored from a backup, pass the revocations.update of a lighthouse of each home to " +
	"`mist authority publish-revocations --merge`"

func newRouterSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit UPDATE_FILE...",
		Short: "Give a signed update to one running router, which passes it to all others (- reads standard input)",
		Long: "Give an update of `mist authority publish` to any one running router, on its host or at its admin_address.\n" +
			"The router installs it and passes it on. An update that it refuses changes nothing.\n" +
			"For a revocation list, the command succeeds only once every lighthouse group has committed it. During a cut\n" +
			"that covers only the homes on this side, and the command says so.",
		Example: "  ssh spine-1.example.org mist router submit - < bundles/topology.update",
		Args:    cobra.MinimumNArgs(1),
	}
	adminAddress := command.Flags().String("admin", "", "the router's admin `ADDRESS` (default: port 7402 of this host)")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if *adminAddress == "" {
			*adminAddress = findLocalAdminAddress()
		}
		if err := topologyfile.ValidateAddress(*adminAddress); err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		var commitTimeout time.Duration
		var listDigest document.Digest
		for _, path := range paths {
			encoded, err := readUpdateFile(command, path)
			if err != nil {
				return err
			}
			err = status.SubmitUpdate(command.Context(), *adminAddress, encoded)
			if errors.Is(err, syscall.ECONNREFUSED) {
				err = fmt.Errorf("%w; pass a running router's admin_address as --admin", err)
			}
			if err != nil {
				return markFailure(fmt.Errorf("%s: %w", path, err))
			}
			fmt.Fprintf(command.OutOrStdout(), "%s: accepted. Follow it with `mist status`.\n", path)
			if kind, digest, _ := document.ReadKindAndDigest(encoded); kind == topology.KindRevocations {
				listDigest, commitTimeout = digest, timing.ListCommitTimeout+time.Duration(len(encoded)>>20)*timing.ListCommitTimePerMiB
			}
		}
		if commitTimeout == 0 {
			return nil
		}
		return markFailure(waitForListCommit(command, *adminAddress, listDigest, commitTimeout))
	}
	return command
}

// waitForListCommit returns nil once every lighthouse group has committed the revocation list with digest, which the router at adminAddress has accepted.
// During a cut it waits only for the groups on this side. A portal or a regional spine has no link across the cut, and so waits for timeout.
func waitForListCommit(command *cobra.Command, adminAddress string, digest document.Digest, timeout time.Duration) error {
	command.PrintErrf("Waiting up to %v for every lighthouse group to commit the revocations\n", timeout)
	var isCommittedWithinReach bool
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(timing.EndpointCheckRetryInterval) {
		report, err := status.Fetch(command.Context(), adminAddress)
		if err != nil {
			return fmt.Errorf("the commit of the revocation list is unknown; submit it again: %w", err)
		}
		if report.RevocationsDigest != digest.String() {
			return errors.New("the router does not report this revocation list, so a revoked member may still be admitted. " +
				"Either it has received a newer list, or it runs an earlier release. " + otherListHint)
		}
		version := report.RevocationsVersion
		if report.CommittedRevocations >= version {
			fmt.Fprintf(command.OutOrStdout(), "Every lighthouse group has committed revocation list %d.\n", version)
			return nil
		}
		isCommittedWithinReach = report.ReachableRevocations >= version
		if isCommittedWithinReach && len(report.UnreachableHomes) > 0 {
			break
		}
	}
	if isCommittedWithinReach {
		fmt.Fprintln(command.OutOrStdout(), "The homes that this router reaches have committed the revocation list, but another home is cut off or down. "+
			"It may admit its revoked members until the list arrives, so submit the list on the other side of the cut too.")
		return nil
	}
	return fmt.Errorf("not every lighthouse group has committed the revocation list after %v, so a revoked member may still be admitted. "+
		"The routers keep trying. `mist status` shows a group that is down, moves slots or refuses the list; submit it again afterward. %s", timeout, otherListHint)
}

func readUpdateFile(command *cobra.Command, path string) ([]byte, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	encoded, err := io.ReadAll(io.LimitReader(input, int64(document.MaxFileSize)+1))
	if len(encoded) > document.MaxFileSize {
		return nil, fmt.Errorf("%s: file is larger than the limit of %d bytes", path, document.MaxFileSize)
	}
	return encoded, err
}
