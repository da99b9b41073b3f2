package main

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/router/status"
)

func newRouterSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit UPDATE_FILE...",
		Short: "Give a signed update to one running router, which passes it to all others (- reads standard input)",
		Long: "Give an update of `mist authority publish` to any one running router, on its host or at its admin_address.\n" +
			"The router installs it and passes it on. An update that it refuses changes nothing.",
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
		}
		return nil
	}
	return command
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
