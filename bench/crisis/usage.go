package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
)

// roleUsage adds up the processes of one kind, and their machines, over a phase. All fields but the last are in seconds.
type roleUsage struct {
	elapsed, user, system, runQueue        float64
	machineBusy, machineSteal, machineIdle float64
	// maxLoad is the number of CPUs that the busiest process has used on average.
	maxLoad float64
}

// addUsage adds one machine's samples from start to end to totals. The simulator's process is a kind of its own.
func addUsage(totals map[string]*roleUsage, role string, samples []usageSample, start, end time.Time) {
	loads := map[[2]string]float64{}
	for index := 1; index < len(samples); index++ {
		previous, current := samples[index-1], samples[index]
		if previous.Time.Before(start) || current.Time.After(end) {
			continue
		}
		for name, after := range current.Processes {
			before, kind := previous.Processes[name], role
			if before.PID != after.PID {
				continue
			}
			if name == simulatorName && role != roleShard {
				kind += " emulator"
			}
			if totals[kind] == nil {
				totals[kind] = new(roleUsage)
			}
			total, a, b := totals[kind], current.Machine, previous.Machine
			total.elapsed += current.Time.Sub(previous.Time).Seconds()
			total.user += after.User - before.User
			total.system += after.System - before.System
			total.runQueue += after.RunQueue - before.RunQueue
			total.machineBusy += a.User + a.Nice + a.System + a.IRQ + a.SoftIRQ - (b.User + b.Nice + b.System + b.IRQ + b.SoftIRQ)
			total.machineSteal += a.Steal - b.Steal
			total.machineIdle += a.Idle + a.Iowait - (b.Idle + b.Iowait)
			loads[[2]string{kind, name}] += (after.User + after.System - before.User - before.System) / end.Sub(start).Seconds()
			total.maxLoad = max(total.maxLoad, loads[[2]string{kind, name}])
		}
	}
}

func readSamples(path string) (samples []usageSample, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		var sample usageSample
		if err := decoder.Decode(&sample); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		samples = append(samples, sample)
	}
	return samples, nil
}

// readPhaseStart returns the start of a phase from the files of the first shard. Its history counts from the start of its process,
// which has the first sample.
func readPhaseStart(directory, phaseName string) (time.Time, error) {
	samples, sampleError := readSamples(filepath.Join(directory, usageFile))
	file, err := os.Open(filepath.Join(directory, historyFile))
	if err := errors.Join(sampleError, err); err != nil {
		return time.Time{}, err
	}
	defer file.Close()
	var symbols history.Symbols
	var event history.Event
	for reader := history.NewReader(file.Name(), file, &symbols); event.Kind != history.KindPhase || symbols.GetNote(event.Note).Name != phaseName; {
		if err := reader.Read(&event); err != nil {
			return time.Time{}, fmt.Errorf("find the phase %q: %w", phaseName, err)
		}
	}
	return samples[0].Time.Add(event.Time), nil
}

// printUsage prints a table for each phase, with columns that are separated by tabs.
func printUsage(output io.Writer, networkDirectory, outputDirectory string, phases []report.Phase) error {
	var machines []machine
	if err := readJSON(filepath.Join(networkDirectory, machinesFile), &machines); err != nil {
		return err
	}
	origin, err := readPhaseStart(filepath.Join(outputDirectory, selectMachines(machines, roleShard)[0].Address), phases[0].Name)
	if err != nil {
		return err
	}
	getTime := func(seconds float64) time.Time { return origin.Add(time.Duration(seconds * float64(time.Second))) }
	samples := map[machine][]usageSample{}
	for _, m := range slices.DeleteFunc(machines, func(m machine) bool { return m.Role == roleChecker }) {
		samples[m], err = readSamples(filepath.Join(outputDirectory, m.Address, usageFile))
		if err != nil {
			return err
		}
	}
	for _, phase := range phases {
		totals := map[string]*roleUsage{}
		for m := range samples {
			addUsage(totals, m.Role, samples[m], getTime(phase.StartSeconds), getTime(phase.StartSeconds+phase.DurationSeconds))
		}
		fmt.Fprintf(output, "\n%s from Unix time %d, in %% of one CPU\tuser\tsystem\trun queue\tbusiest process\tmachine: busy\tsteal\n", phase.Name, getTime(phase.StartSeconds).Unix())
		for _, kind := range slices.Sorted(maps.Keys(totals)) {
			u := totals[kind]
			machineTime := u.machineBusy + u.machineSteal + u.machineIdle
			fmt.Fprintf(output, "%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", kind, 100*u.user/u.elapsed, 100*u.system/u.elapsed, 100*u.runQueue/u.elapsed,
				100*u.maxLoad, 100*u.machineBusy/machineTime, 100*u.machineSteal/machineTime)
		}
	}
	return nil
}
