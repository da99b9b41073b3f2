package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownSubcommandIsAUsageError(t *testing.T) {
	for _, parent := range newRootCommand().Commands() {
		if !parent.HasSubCommands() {
			continue
		}
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs([]string{parent.Name(), "misspelled"})
		err := root.Execute()
		require.ErrorContains(t, err, `unknown command "misspelled"`, parent.Name())
		require.NotErrorAs(t, err, new(failure))
	}
}
