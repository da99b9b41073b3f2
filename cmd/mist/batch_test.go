package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
)

// FuzzInviteeFile checks that the issuer can store each invitee of an accepted file unchanged.
func FuzzInviteeFile(f *testing.F) {
	f.Add("Alice\tclinic 1\r\n\r\n Bob \n")
	f.Add("\xff\xfeA\x00\t\x00b\x00\n\x00")
	f.Fuzz(func(t *testing.T, contents string) {
		command := new(cobra.Command)
		command.SetIn(strings.NewReader(contents))
		command.SetContext(t.Context())
		records, err := parseBatch(command, nil, "-", parseInvitee)
		if err != nil {
			return
		}
		require.NotEmpty(t, records)
		for _, expected := range records {
			var stored enrollment.Record
			require.True(t, stored.Parse(expected.Encode()))
			require.Equal(t, expected, stored)
		}
	})
}
