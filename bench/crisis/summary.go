package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/lab/report"
)

func newSummarizeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "summarize NETWORK_DIRECTORY OUTPUT_DIRECTORY",
		Short: "Print the summary of a run again, from the checker's output directory",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return printSummary(os.Stdout, arguments[0], arguments[1])
		},
	}
}

// printSummary prints the figures that have a target, and the use of the CPUs in each phase.
func printSummary(output io.Writer, networkDirectory, outputDirectory string) error {
	var result report.Report
	if err := readJSON(filepath.Join(outputDirectory, reportFile), &result); err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d routers, %d violations, %d warnings\n", result.RouterCount, result.Violations, len(result.Warnings))
	fmt.Fprintln(table, "phase\tthe country: ring success; worst window\tthe others\tslowest login\trouters' CPUs")
	for _, phase := range result.Phases {
		if phase.Regions != nil {
			fmt.Fprintf(table, "%s\t%s\t%s\t%.1f s\t%.1f\n", phase.Name, formatRingFigures(phase.Regions.Largest), formatRingFigures(phase.Regions.Others),
				phase.SlowestLoginMilliseconds/1000, phase.RouterCPUSeconds.Sum()/phase.DurationSeconds)
		}
	}
	for _, cut := range result.Cuts {
		recovery := "never"
		if cut.RecoverySeconds != nil {
			recovery = fmt.Sprintf("after %d s", *cut.RecoverySeconds)
		}
		fmt.Fprintf(table, "cut: %s inside, %s outside; recovers %s\n", formatRingFigures(cut.Inside), formatRingFigures(cut.Outside), recovery)
	}
	if err := printUsage(table, networkDirectory, outputDirectory, result.Phases); err != nil {
		return err
	}
	return table.Flush()
}

func formatRingFigures(figures report.RingFigures) string {
	return fmt.Sprintf("%.3f; %.3f%%", 100*figures.RingSuccess, 100*figures.WorstWindowRingSuccess)
}
