package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vanterra/mist/internal/lab/cluster"
)

const (
	coordinatorPort = "7000"
	// resultPort is the port on which a machine serves its output directory once its part of the run has ended.
	resultPort = "7001"
)

// The files in a machine's output directory.
const (
	logFile     = "sim.log"
	historyFile = "history.jsonl"
	usageFile   = "usage.jsonl"
	metricsFile = "metrics.txt"
	reportFile  = "report.json"
)

// runOptions are the same on every machine.
type runOptions struct {
	binaryPath, networkDirectory, workloadPath, dataDirectory, outputDirectory string
	starvedShare                                                               float64
}

// process is a router, a push gateway or the simulator.
type process struct {
	name, level, pidPath, adminAddress string
	// host is the address of its machine.
	host string
}

func (p process) readPID() (int, error) {
	text, err := os.ReadFile(p.pidPath)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// listProcesses returns the routers and push gateways of all machines.
func listProcesses(manifest *cluster.Manifest, dataDirectory string) (processes []process) {
	for _, router := range manifest.Routers {
		processes = append(processes, process{router.Name, router.Level.String(), filepath.Join(dataDirectory, "routers", router.Name, "router.pid"), router.AdminAddress, router.Host})
	}
	for _, gateway := range manifest.PushGateways {
		processes = append(processes, process{name: gateway.Name, level: "push_gateway", pidPath: filepath.Join(dataDirectory, gateway.Name+".pid"), host: gateway.Host})
	}
	return processes
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run MIST_BINARY NETWORK_DIRECTORY WORKLOAD DATA_DIRECTORY OUTPUT_DIRECTORY MACHINE_INDEX",
		Short: "Run the part of one machine, counted from 0. Only the checker exits; the others serve their results until they are stopped",
		Args:  cobra.ExactArgs(6),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.binaryPath, options.networkDirectory, options.workloadPath = arguments[0], arguments[1], arguments[2]
			options.dataDirectory, options.outputDirectory = arguments[3], arguments[4]
			var machines []machine
			if err := readJSON(filepath.Join(options.networkDirectory, machinesFile), &machines); err != nil {
				return err
			}
			index, err := strconv.Atoi(arguments[5])
			if err != nil || index < 0 || index >= len(machines) {
				return fmt.Errorf("MACHINE_INDEX is %q, expected 0 to %d", arguments[5], len(machines)-1)
			}
			if err := os.MkdirAll(options.outputDirectory, 0o700); err != nil {
				return err
			}
			if machines[index].Role == roleChecker {
				return checkRun(command.Context(), &options, machines)
			}
			ctx, stopSignals := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			err, interruption := runSimulator(ctx, &options, machines, machines[index]), context.Cause(ctx)
			stopSignals()
			if interruption != nil {
				return interruption
			}
			log.Print("the simulator has ended: ", cmp.Or(err, errors.New("no error")))
			server := http.Server{
				Addr: net.JoinHostPort(machines[index].Address, resultPort), Handler: http.FileServer(http.Dir(options.outputDirectory)), ReadHeaderTimeout: time.Minute,
			}
			return server.ListenAndServe()
		},
	}
	command.Flags().Float64Var(&options.starvedShare, "starved-share", 0, "`SHARE` of each level's routers, and of the push gateways, that is stopped for half of the time")
	return command
}

// runSimulator runs the shard or the host of the machine local, and records the usage of its processes.
func runSimulator(ctx context.Context, options *runOptions, machines []machine, local machine) error {
	manifest, err := cluster.Open(options.networkDirectory)
	if err != nil {
		return err
	}
	output, err := os.Create(filepath.Join(options.outputDirectory, logFile))
	if err != nil {
		return err
	}
	defer output.Close()
	shards := selectMachines(machines, roleShard)
	simulator := exec.CommandContext(ctx, options.binaryPath, "sim", options.workloadPath, "--cluster", options.networkDirectory, "--coordinator", net.JoinHostPort(shards[0].Address, coordinatorPort))
	if index := slices.Index(shards, local); index >= 0 {
		simulator.Args = append(simulator.Args, "--shard", fmt.Sprintf("%d/%d", index+1, len(shards)), "--history", filepath.Join(options.outputDirectory, historyFile))
	} else {
		simulator.Args = append(simulator.Args, "--host", local.Address, "--data-dir", options.dataDirectory)
	}
	simulator.Stdout, simulator.Stderr = output, output
	simulator.Cancel = func() error { return simulator.Process.Signal(os.Interrupt) }
	if err := simulator.Start(); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	processes, isRemote := listProcesses(manifest, options.dataDirectory), func(p process) bool { return p.host != local.Address }
	for _, starved := range slices.DeleteFunc(selectStarved(processes, options.starvedShare), isRemote) {
		log.Print("starving ", starved.name)
		workers.Go(func() { starveProcess(ctx, starved) })
	}
	processes = slices.DeleteFunc(processes, isRemote)
	workers.Go(func() {
		recordPeriodically(ctx, filepath.Join(options.outputDirectory, usageFile), time.Second, newUsageRecorder(processes, simulator.Process.Pid))
	})
	workers.Go(func() {
		recordPeriodically(ctx, filepath.Join(options.outputDirectory, metricsFile), metricsPeriod, newMetricsRecorder(ctx, processes))
	})
	return simulator.Wait()
}
