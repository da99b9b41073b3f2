//go:build !nolab

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/lab/audit"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/lab/sim"
	"github.com/vanterra/mist/internal/lab/sim/shard"
	"github.com/vanterra/mist/internal/lab/workload"
)

type simFlags struct {
	topology, dataDirectory, routerCPUs  string
	reportPath, historyPath, htmlPath    string
	clusterDirectory, shard, coordinator string
	secretsPath, host                    string
	audit                                bool
	auditSampleSize                      int
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:   "sim WORKLOAD",
		Short: "Run a workload against a cluster and check the promises",
		Long: `Start a local cluster, or use a running one, run a workload of simulated phones against it,
and check the promises. docs/simulator.md describes the workload file.

The exit code is 1 on a violation, an audit finding or a failed run, and 2 on bad usage or input.`,
		Example: `  mist sim workloads/smoke.toml
  mist sim workloads/crisis.toml --topology medium --report report.json --html timeline.html
  mist sim load.toml --cluster network --shard 2/4 --coordinator 192.0.2.1:7000 --history shard-2.jsonl
  mist sim load.toml --cluster network --host a --coordinator 192.0.2.1:7000`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runSimulation(command, arguments[0])
		},
	}
	set := command.Flags()
	set.StringVar(&flags.topology, "topology", cluster.DefaultTopology, "start the topology `NAME|FILE`: minimal, small, medium, full or a topology file")
	set.StringVar(&flags.dataDirectory, "data-dir", "", "keep each router's configuration, data, log and pid file in `DIR`")
	set.StringVar(&flags.routerCPUs, "router-cpus", "", "pin the routers to the CPUs in `LIST`, such as 0-3,8, and the phones to the others")
	set.StringVar(&flags.reportPath, "report", "", "write the report as JSON to `FILE`")
	set.StringVar(&flags.historyPath, "history", "", "write the history as JSON Lines to `FILE`")
	set.StringVar(&flags.htmlPath, "html", "", "write a timeline page to `FILE`")
	set.BoolVar(&flags.audit, "audit", false, "examine every router on this machine for P4 after the last phase")
	set.IntVar(&flags.auditSampleSize, "audit-sample", 0, "like --audit, but examine `N` random routers of each level")
	set.StringVar(&flags.secretsPath, "secrets", "", "write the phones' secrets to `FILE`, for 'mist audit' on other machines")
	set.StringVar(&flags.clusterDirectory, "cluster", "", "use the running network whose directory is `DIR`, and start no routers")
	set.StringVar(&flags.shard, "shard", "", "simulate share `I/N` of the phones; needs --cluster, --coordinator and --history")
	set.StringVar(&flags.host, "host", "", "run the routers of host `NAME` and no phones; needs --coordinator, and a --cluster with emulated links")
	set.StringVar(&flags.coordinator, "coordinator", "", "the `HOST:PORT` on which shard 1 listens for the other shards")
	command.MarkFlagsMutuallyExclusive("cluster", "topology")
	for _, name := range []string{"shard", "report", "history", "html", "secrets"} {
		command.MarkFlagsMutuallyExclusive("host", name)
	}
	return command
}

func (f *simFlags) runSimulation(command *cobra.Command, workloadPath string) (err error) {
	options := sim.Options{Progress: command.ErrOrStderr(), Audit: f.audit || f.auditSampleSize > 0, AuditSampleSize: f.auditSampleSize}
	if directory := cmp.Or(f.dataDirectory, f.clusterDirectory); directory != "" && f.coordinator == "" {
		options.SecretsPath = filepath.Join(directory, audit.SecretsFile)
	}
	options.SecretsPath = cmp.Or(f.secretsPath, options.SecretsPath)
	options.Workload, err = workload.Load(workloadPath)
	if err != nil {
		return err
	}
	if f.auditSampleSize < 0 {
		return errors.New("--audit-sample: must not be negative")
	}
	options.Shard, err = f.parseShard()
	if err != nil {
		return err
	}
	if err := f.checkRole(); err != nil {
		return err
	}
	outputs := map[string]string{"--report": f.reportPath, "--history": f.historyPath, "--html": f.htmlPath, "--secrets": f.secretsPath}
	if err := checkOutputs("the workload", []string{workloadPath}, outputs); err != nil {
		return err
	}
	if err := f.openNetwork(command.Context(), &options); err != nil {
		return err
	}
	if options.Cluster != nil {
		defer func() { err = errors.Join(err, markFailure(options.Cluster.Close())) }()
	}
	if f.historyPath != "" {
		file, createErr := os.Create(f.historyPath)
		if createErr != nil {
			return fmt.Errorf("--history: %w", createErr)
		}
		defer func() { err = errors.Join(err, markFailure(file.Close())) }()
		options.History = file
	}

	var result *sim.Result
	if f.host != "" {
		result, err = sim.RunHost(command.Context(), options, f.coordinator)
	} else {
		sim.TuneGarbageCollector(options.Workload.Phones / cmp.Or(options.Shard, &shard.Config{Count: 1}).Count)
		result, err = sim.Run(command.Context(), options)
	}
	if errors.As(err, new(sim.InputError)) {
		return fmt.Errorf("%s: %w", workloadPath, err)
	}
	if options.Cluster != nil {
		err = errors.Join(err, options.Cluster.CheckProcesses())
	}
	if result != nil {
		result.Print(command.OutOrStdout())
		err = errors.Join(err, result.Report.WriteFiles(f.reportPath, f.htmlPath))
		if result.Report.Violations > 0 {
			err = errors.Join(err, fmt.Errorf("promise violations: %d", result.Report.Violations))
		}
		if result.Audit != nil && len(result.Audit.Findings) > 0 {
			err = errors.Join(err, fmt.Errorf("audit findings: %d", len(result.Audit.Findings)))
		}
	}
	return markFailure(err)
}

// checkRole checks the flags that make this process a shard or a host.
func (f *simFlags) checkRole() error {
	switch isPart := f.shard != "" || f.host != ""; {
	case f.clusterDirectory != "" && f.dataDirectory != "" && f.host == "":
		return errors.New("--data-dir cannot be combined with --cluster, except for --host")
	case isPart != (f.coordinator != ""):
		return errors.New("--coordinator goes together with --shard or --host")
	case !isPart:
		return nil
	case f.host != "" && f.clusterDirectory == "":
		return errors.New("--host needs --cluster")
	case f.shard != "" && (f.clusterDirectory == "" || f.historyPath == ""):
		return errors.New("--shard needs --cluster, and --history for `mist check` to merge")
	}
	if _, _, err := net.SplitHostPort(f.coordinator); err != nil {
		return fmt.Errorf("--coordinator: %w", err)
	}
	return nil
}

func (f *simFlags) parseShard() (*shard.Config, error) {
	if f.shard == "" {
		return nil, nil //nolint:nilnil // The run is not sharded.
	}
	index, count, err := shard.ParsePosition(f.shard)
	if err != nil {
		return nil, fmt.Errorf("--shard: %w", err)
	}
	return &shard.Config{Index: index, Count: count, Coordinator: f.coordinator}, nil
}

// openNetwork sets options.Manifest, and options.Cluster if it starts one.
func (f *simFlags) openNetwork(ctx context.Context, options *sim.Options) error {
	cpus, err := cluster.ParseCPUList(f.routerCPUs)
	if err == nil {
		err = cluster.AvoidCPUs(cpus)
	}
	if err != nil {
		return fmt.Errorf("--router-cpus: %w", err)
	}
	start := cluster.Options{
		DataDirectory: f.dataDirectory, RouterCPUs: cpus, Backbone: options.Workload.Backbone, Partitionable: sim.ChangesLinks(options.Workload),
		HasSlowDisks: sim.HasAction(options.Workload, workload.ActionSlowDisk),
	}
	if f.clusterDirectory != "" {
		options.Manifest, err = cluster.Open(f.clusterDirectory)
		switch {
		case err != nil:
			return err
		case f.host != "" && options.Manifest.TunnelHosts == nil:
			return fmt.Errorf("--host: the network in %s was generated without --emulate-links", f.clusterDirectory)
		case options.Manifest.AddressBlock.IsValid() && !options.Manifest.IsRunning():
			return fmt.Errorf("--cluster: the cluster in %s is not running; start it with `mist cluster up`", f.clusterDirectory)
		case f.host == "":
			return nil
		}
		fmt.Fprintf(options.Progress, "starting the routers of host %s\n", f.host)
		start.Source, start.Host = f.clusterDirectory, f.host
	} else {
		fmt.Fprintf(options.Progress, "starting the routers of topology %s\n", f.topology)
		start.Topology, start.FavorCaller = f.topology, true
		if options.Workload.Handset.Sleep > 0 {
			start.PushServices = []string{cluster.SimulatedPushService}
		}
	}
	options.Cluster, err = cluster.Start(ctx, start)
	if errors.As(err, new(cluster.InputError)) {
		return err
	} else if err != nil {
		return markFailure(err)
	}
	options.Manifest = cmp.Or(options.Manifest, options.Cluster.Manifest)
	return nil
}
