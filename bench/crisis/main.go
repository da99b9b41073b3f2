// Command crisis runs a workload of `mist sim` on several Linux machines, and shows its results and where the routers' time went.
// docs/simulator.md describes the steps.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "crisis", Short: "Run a workload on several machines", SilenceUsage: true}
	root.AddCommand(newGenerateCommand(), newRunCommand(), newSummarizeCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}
