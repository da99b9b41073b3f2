package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const (
	metricsPeriod = 5 * time.Second
	// simulatorName names the simulator's process in a usageSample. On a host it emulates the links.
	simulatorName = "simulator"
	// ticksPerSecond is USER_HZ, the unit of the times in /proc/PID/stat.
	ticksPerSecond = 100
)

// processUsage holds a process's totals, in seconds, summed over its threads.
type processUsage struct {
	User, System, RunQueue float64
	PID                    int
}

// usageSample is one line of usageFile.
type usageSample struct {
	Time      time.Time
	Machine   procfs.CPUStat
	Processes map[string]processUsage
}

// recordPeriodically lets record append to the file at path once in each period.
func recordPeriodically(ctx context.Context, path string, period time.Duration, record func(io.Writer) error) {
	file, err := os.Create(path)
	if err != nil {
		log.Print(err)
		return
	}
	defer file.Close()
	for ticks := time.Tick(period); ctx.Err() == nil; <-ticks {
		if err := record(file); err != nil {
			log.Print(err)
		}
	}
}

func readProcessUsage(pid int) (usage processUsage, _ error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return usage, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return usage, err
	}
	usage = processUsage{User: float64(stat.UTime) / ticksPerSecond, System: float64(stat.STime) / ticksPerSecond, PID: pid}
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if schedule, err := thread.Schedstat(); err == nil {
			usage.RunQueue += time.Duration(schedule.WaitingNanoseconds).Seconds()
		}
	}
	return usage, err
}

// newUsageRecorder returns a function that writes one usageSample. It omits the processes that are not running.
func newUsageRecorder(processes []process, simulatorPID int) func(io.Writer) error {
	return func(output io.Writer) error {
		filesystem, err := procfs.NewDefaultFS()
		if err != nil {
			return err
		}
		stat, err := filesystem.Stat()
		if err != nil {
			return err
		}
		sample, pids := usageSample{time.Now(), stat.CPUTotal, map[string]processUsage{}}, map[string]int{simulatorName: simulatorPID}
		for _, p := range processes {
			if pid, err := p.readPID(); err == nil {
				pids[p.name] = pid
			}
		}
		for name, pid := range pids {
			if usage, err := readProcessUsage(pid); err == nil {
				sample.Processes[name] = usage
			}
		}
		return json.NewEncoder(output).Encode(sample)
	}
}

// newMetricsRecorder returns a function that writes a line "UNIX_SECONDS ROUTER METRIC VALUE" for each metric that has changed.
func newMetricsRecorder(ctx context.Context, processes []process) func(io.Writer) error {
	values := map[[2]string]string{}
	return func(output io.Writer) error {
		buffer := bufio.NewWriter(output)
		for _, p := range processes {
			for line := range strings.Lines(fetchMetrics(ctx, p)) {
				metric, value, _ := strings.Cut(strings.TrimSpace(line), " ")
				if key := [2]string{p.name, metric}; strings.HasPrefix(metric, "mist_") && values[key] != value {
					values[key] = value
					fmt.Fprintln(buffer, time.Now().Unix(), p.name, metric, value)
				}
			}
		}
		return buffer.Flush()
	}
}

// fetchMetrics returns an empty string for a push gateway, and for a router that does not respond within a second.
func fetchMetrics(ctx context.Context, p process) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	response, err := sendGetRequest(ctx, "http://"+p.adminAddress+"/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return ""
	}
	return string(text)
}
