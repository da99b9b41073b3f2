package main

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/identity"
	"github.com/vanterra/mist/internal/testutil/authoritytest"
)

func TestRevocationListWithASecondAddressIsRefused(t *testing.T) {
	root := newRootCommand()
	root.SetIn(strings.NewReader(identity.ID{1}.String() + "\t" + identity.ID{2}.String() + "\n"))
	root.SetOut(io.Discard)
	root.SetArgs([]string{"authority", "--dir", authoritytest.Generate(t).GetAuthorityPath(), "revoke-member", "--file", "-"})
	require.ErrorContains(t, root.Execute(), "line 1: column 2 also")
}

func TestPrintedRowHasNoFormula(t *testing.T) {
	var output bytes.Buffer
	printRow(&output, "=1+1", `"=1"`, "@SUM(A1)", "-1+A1", "+49 (30) 555-0100", "a\tb", "")
	require.Equal(t, "'=1+1\t'\"=1\"\t'@SUM(A1)\t'-1+A1\t+49 (30) 555-0100\ta\\u0009b\t\n", output.String())
}
