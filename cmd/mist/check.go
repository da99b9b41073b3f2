//go:build !nolab

package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
)

type checkOptions struct {
	clockSkew            time.Duration
	reportPath, htmlPath string
}

func newCheckCommand() *cobra.Command {
	var options checkOptions
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check recorded histories against the promises",
		Long: `Check recorded histories against the promises P1, P2, P3 and P5.

Several files are merged as the shards of one run. If an identity has logins in more than one of them,
they are different runs, and each is checked by itself.

The exit code is 1 on a violation, or on an audit finding or a router's exit that a host has recorded, and 2 if a history cannot be read.`,
		Example: "  mist check run.jsonl\n  mist check --html run.html shard-*.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if options.clockSkew < 0 {
				return fmt.Errorf("--clock-skew: must not be negative, got %s", options.clockSkew)
			}
			if err := checkOutputs("a history", paths, map[string]string{"--report": options.reportPath, "--html": options.htmlPath}); err != nil {
				return err
			}
			violationCount, err := options.checkRun(command.OutOrStdout(), paths)
			if errors.Is(err, history.ErrNotShards) && options.reportPath == "" && options.htmlPath == "" {
				command.PrintErrf("%v; checking each file by itself\n", err)
				violationCount, err = options.checkSeparateRuns(command.OutOrStdout(), paths)
			}
			if err == nil && violationCount > 0 {
				return markFailure(fmt.Errorf("promise violations: %d", violationCount))
			}
			return err
		},
	}
	command.Flags().DurationVar(&options.clockSkew, "clock-skew", 0,
		"bound on each shard's clock error, where it exceeds what the history states")
	command.Flags().StringVar(&options.reportPath, "report", "", "write the report as JSON to `FILE`")
	command.Flags().StringVar(&options.htmlPath, "html", "", "write a timeline page to `FILE`")
	return command
}

func (o *checkOptions) checkSeparateRuns(output io.Writer, paths []string) (violationCount int, err error) {
	for _, path := range paths {
		fmt.Fprintf(output, "\n%s:\n", path)
		count, err := o.checkRun(output, []string{path})
		if err != nil {
			return 0, err
		}
		violationCount += count
	}
	return violationCount, nil
}

// checkRun checks the shards of one run.
func (o *checkOptions) checkRun(output io.Writer, paths []string) (violationCount int, err error) {
	symbols := new(history.Symbols)
	promises, builder := checker.New(symbols), report.NewBuilder(symbols)
	for shard := range paths {
		promises.AssumeClockSkew(uint16(shard), o.clockSkew)
	}
	if err := history.ReadFiles(paths, symbols, promises, builder); err != nil {
		return 0, err
	}
	result, summary := promises.Finish(), builder.Finish()
	summary.Violations = result.Count
	summary.Print(output)
	result.Print(output)
	if summary.Audit != nil {
		fmt.Fprintf(output, "P4 unlinkability: %d findings in %d routers\n", summary.Audit.Findings, summary.Audit.Routers)
	}
	err = summary.WriteFiles(o.reportPath, o.htmlPath)
	if err == nil && len(summary.Failures) > 0 {
		err = markFailure(fmt.Errorf("promise violations: %d, failures on hosts: %d", result.Count, len(summary.Failures)))
	}
	return result.Count, err
}
