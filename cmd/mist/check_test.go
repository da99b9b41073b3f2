package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckCommand(t *testing.T) {
	const testdata = "../../internal/lab/checker/testdata/"
	valid, invalid, pagePath := testdata+"valid/complete-run.jsonl", testdata+"invalid/second-ring.jsonl", filepath.Join(t.TempDir(), "run.html")
	skewed := []string{testdata + "shards/beyond-skew/1.jsonl", testdata + "shards/beyond-skew/2.jsonl"}
	for name, test := range map[string]struct {
		arguments []string
		exitCode  int
		text      string
	}{
		"valid":             {[]string{valid, "--html", pagePath}, 0, "1 of 1 roll call attempts rang"},
		"invalid":           {[]string{invalid}, exitFailure, "VIOLATION P3 second-ring"},
		"separate runs":     {[]string{invalid, valid}, exitFailure, "checking each file by itself"},
		"shards":            {skewed, exitFailure, "connected-without-ring"},
		"larger clock skew": {append([]string{"--clock-skew", "1s"}, skewed...), 0, "Violations: 0"},
		"negative skew":     {[]string{"--clock-skew", "-1s", valid}, exitUsage, "--clock-skew: must not be negative"},
		"missing shard":     {skewed[:1], exitUsage, "run has 2 shards"},
		"missing file":      {[]string{"absent.jsonl"}, exitUsage, "absent.jsonl: no such file"},
		"not a history":     {[]string{"check.go"}, exitUsage, "check.go:1: line is not a JSON object"},
		"overwritten input": {[]string{"absent.jsonl", "--report", "./absent.jsonl"}, exitUsage, "is also"},
	} {
		t.Run(name, func(t *testing.T) {
			var output strings.Builder
			command, exitCode := newCheckCommand(), 0
			command.SetArgs(test.arguments)
			command.SetOut(&output)
			command.SetErr(&output)
			if err := command.Execute(); errors.As(err, new(failure)) {
				exitCode = exitFailure
			} else if err != nil {
				exitCode = exitUsage
			}
			require.Equal(t, test.exitCode, exitCode, output.String())
			require.Contains(t, output.String(), test.text)
		})
	}
	page, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	require.Contains(t, string(page), "<svg")
}
