//go:build nolab

package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/app/webphone"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/router/status"
)

// The tag nolab builds the program for servers. It has no load generator, and no audit that reads other processes' memory.
var errLabOmitted = errors.New("this is the build for servers, which has no test networks, simulator or audit; use the archive's full `mist`")

func newLabCommands() []*cobra.Command { return nil }

func joinTestNetwork(*cobra.Command, *phoneFlags, []string) error { return errLabOmitted }

func listClusterRouters(string) ([]*status.Router, *topologyfile.Spec, error) {
	return nil, nil, errLabOmitted
}

func runLocalWebPhone(*cobra.Command, webphone.Source, webphone.Translations) error {
	return errLabOmitted
}
