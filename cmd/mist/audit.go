//go:build !nolab

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
)

func newAuditCommand() *cobra.Command {
	var dataDirectory, secretsPath string
	var options audit.Options
	command := &cobra.Command{
		Use:   "audit --data-dir DIR",
		Short: "Examine the routers of a running cluster for what they must never hold",
		Long: `Check promise P4 on the routers of a cluster that run on this machine. The routers keep running.

The audit reads each router's whole memory, its files, its log and its metrics, and searches them
for the phones' secrets and for the names and keys of other levels. Reading memory needs Linux and
permission to trace the routers.

It then enrolls phones of its own, calls and wakes them over UDP and WebSocket, and 10 s later searches
the routers on their path for any trace of that. --calls=false skips that, and changes nothing.

"mist sim" leaves its phones' secrets in DIR/` + audit.SecretsFile + `. For other phones, write a file of lines:

  identity mist1...
  address 192.0.2.17
  departed 2027-01-31T09:30:00Z 192.0.2.18
  name Display Name
  description a=ice-pwd:a-unique-part-of-a-description
  push a-unique-part-of-a-push-subscription

The exit code is 1 on a finding, and 2 on bad usage or input, or if no router is running.`,
		Example: "  mist audit --data-dir cluster\n  mist audit --data-dir cluster --sample 5 --secrets phones.txt",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.SampleSize < 0 {
				return fmt.Errorf("--sample: must not be negative, got %d", options.SampleSize)
			}
			options.Cluster, err = cluster.Open(dataDirectory)
			if err != nil {
				return err
			}
			options.Secrets, err = audit.ReadSecrets(cmp.Or(secretsPath, filepath.Join(dataDirectory, audit.SecretsFile)))
			if errors.Is(err, fs.ErrNotExist) && secretsPath == "" {
				return fmt.Errorf(`%w; run "mist sim" on this cluster first, or pass --secrets`, err)
			} else if err != nil {
				return err
			}
			result, err := audit.Run(command.Context(), options)
			if err != nil {
				return markFailure(err)
			}
			result.Print(command.OutOrStdout())
			if len(result.Findings) > 0 {
				return markFailure(fmt.Errorf("audit findings: %d", len(result.Findings)))
			}
			if !result.IncludesMemory() {
				return fmt.Errorf("no router of %s is running, so only disks and logs were examined", dataDirectory)
			}
			return nil
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "examine the cluster in `DIR`, the --data-dir of 'mist cluster up' or 'mist sim'")
	command.Flags().StringVar(&secretsPath, "secrets", "", "read the phones' secrets from `FILE`")
	command.Flags().IntVar(&options.SampleSize, "sample", 0, "examine `N` random routers of each level (default: all)")
	command.Flags().BoolVar(&options.PlaceCalls, "calls", true, "place calls and search for their traces 10 s later")
	command.Flags().BoolVar(&options.ComparesWakes, "wakes", true, "also call sleeping phones on slow and cellular links")
	command.Flags().BoolVar(&options.UsesUnlistedPortals, "unlisted", false, "place those calls through unlisted portals")
	command.Flags().BoolVar(&options.UsesRedirects, "redirects", false, "place those calls between phones that have replaced a portal")
	command.MarkFlagsMutuallyExclusive("unlisted", "redirects")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	return command
}
