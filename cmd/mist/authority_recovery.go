package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/document"
)

const (
	missingListWarning = "No revocations.update was passed. If a lighthouse's directory has one, it may hold revocations that no bundle has:\n" +
		"repeat this command with that file too.\n"
	missingHomeListWarning = "Fewer revocation lists were passed than the network has homes. A home that was cut off may hold other revocations:\n" +
		"repeat this command with the revocations.update of a lighthouse of each home.\n"
	unknownLifetimeWarning = "Memberships issued after the backup are unknown, so new revocations never expire. To let them, state the longest\n" +
		"membership ever issued with `mist authority publish-revocations --earlier-days DAYS`.\n"
)

func (a *authorityCommands) newRecoverCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recover TOPOLOGY_FILE BUNDLE_FILE... [REVOCATIONS_FILE]",
		Short: "Bring a restored backup up to date from the routers' installed bundles",
		Long: "Recover the IDs, group keys and revocations that were signed after the backup. Pass the current topology\n" +
			"file, the router.bundle of one trusted member of each relay, spine and lighthouse group, and the revocations.update\n" +
			"of a lighthouse of each home that has one. Bundles hold secrets: copy them over SSH, and delete the copies afterward.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			spec, err := topologyfile.LoadSpec(arguments[0])
			if err != nil {
				return err
			}
			return a.updateAuthority(command, func(signer *authority.Authority) (string, error) {
				return recoverAuthority(command, signer, spec, arguments[1:])
			})
		},
	}
}

func recoverAuthority(command *cobra.Command, signer *authority.Authority, spec *topologyfile.Spec, paths []string) (message string, err error) {
	var bundles []authority.InstalledBundle
	listsByPath := map[string][]byte{}
	for _, path := range paths {
		encoded, err := readUpdateFile(command, path)
		if err != nil {
			return "", err
		}
		if document.IsUpdateFile(encoded) {
			listsByPath[path] = encoded
			continue
		}
		installed, err := signer.ParseBundle(encoded)
		if err != nil {
			return "", fmt.Errorf("%s: %w", path, err)
		}
		bundles = append(bundles, installed)
	}
	if len(bundles) == 0 {
		return "", errors.New("expected at least one router.bundle")
	}
	findings, err := signer.Recover(spec, bundles, time.Now())
	if err != nil {
		return "", err
	}
	for path, encoded := range listsByPath {
		if err := signer.MergeRevocations(encoded); err != nil {
			return "", fmt.Errorf("%s: %w", path, err)
		}
		findings = append(findings, "the revocations in "+path)
	}
	message = "The authority already includes everything in these bundles.\n"
	if len(findings) > 0 {
		message = formatList("Recovered:", findings)
	}
	if len(listsByPath) == 0 {
		message += missingListWarning
	} else if err := signer.CheckRevocationVersion(slices.Collect(maps.Values(listsByPath)), bundles); err != nil {
		return "", err
	} else if network := signer.GetNetwork(); network != nil && len(listsByPath) <= len(network.ListRegionalHomes()) {
		message += missingHomeListWarning
	}
	return message + unknownLifetimeWarning + "Repeat any change that no router had installed, then publish.", nil
}
