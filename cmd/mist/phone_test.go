package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

func TestProfileIsEncryptedMovedAndWipedWithoutTerminal(t *testing.T) {
	shorttest.SkipUnlessSelected(t)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "old"), os.DirFS("../../client/testdata/v1/profile")))
	t.Chdir(directory)
	for name, contents := range map[string]string{"unix": "five random words\n", "notepad": "\ufefffive random words\r\n", "empty": "\n"} {
		require.NoError(t, os.WriteFile(name, []byte(contents), 0o600))
	}
	var output strings.Builder
	runCommand := func(line string) error {
		output.Reset()
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(io.Discard)
		root.SetArgs(strings.Fields(line))
		return root.Execute()
	}
	getOutput := func(line string) string {
		require.NoError(t, runCommand(line), line)
		return output.String()
	}

	getOutput("phone --profile old add Bob " + getOutput("phone --profile bob create"))
	password := getOutput("sip-gateway --profile old --show-password")
	require.ErrorContains(t, runCommand("phone --profile old encrypt"), "--passphrase-file")
	require.ErrorContains(t, runCommand("phone --profile new create --passphrase-file empty"), "one line")
	require.ErrorContains(t, runCommand("phone --profile old contacts --passphrase-file unix"), "mist phone encrypt")
	getOutput("phone --profile old encrypt --passphrase-file unix")
	require.ErrorContains(t, runCommand("phone --profile old contacts"), "--passphrase-file")
	require.Equal(t, password, getOutput("sip-gateway --profile old --show-password --passphrase-file notepad"))

	getOutput("phone --profile old export moved.pem --passphrase-file unix")
	require.ErrorIs(t, runCommand("phone --profile new import moved.pem"), client.ErrSecretRequired)
	getOutput("phone --profile new import moved.pem --passphrase-file unix")
	require.Contains(t, getOutput("phone --profile new contacts --passphrase-file unix"), "Bob")

	require.ErrorContains(t, runCommand("phone --profile old wipe"), "--yes")
	require.ErrorContains(t, runCommand("phone --profile . wipe --yes"), "nothing was wiped")
	getOutput("phone --profile old wipe --yes")
	require.NoDirExists(t, "old")
}
