package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestLayoutsNeedOneAddressForEachMachine(t *testing.T) {
	for path, machineCount := range map[string]int{"ninth.toml": 48, "full.toml": 285} {
		layout, err := os.ReadFile(path)
		require.NoError(t, err)
		addresses := slices.Repeat([]string{"192.0.2.1"}, machineCount)
		machines, err := assignRoles(layout, addresses)
		require.NoError(t, err)
		require.Equal(t, machine{"192.0.2.1", roleChecker}, machines[0])
		_, err = assignRoles(layout, addresses[1:])
		require.ErrorContains(t, err, fmt.Sprintf("has %d machines", machineCount))
	}
}

func TestStarvedShareIsRoundedUpAtEachLevel(t *testing.T) {
	var processes []process
	for level := range strings.FieldsSeq(strings.Repeat("portal ", 40) + strings.Repeat("spine ", 11) + "push_gateway") {
		processes = append(processes, process{level: level})
	}
	counts := map[string]int{}
	for _, starved := range selectStarved(processes, 0.1) {
		counts[starved.level]++
	}
	require.Equal(t, map[string]int{"portal": 4, "spine": 2, "push_gateway": 1}, counts)
	require.Empty(t, selectStarved(processes, 0))
}

func TestUsageOmitsARestartAndTheTimeOutsideThePhase(t *testing.T) {
	var samples []usageSample
	for second, usage := range []processUsage{{User: 1, PID: 7}, {User: 2, PID: 7}, {User: 2.75, PID: 7}, {PID: 8}, {PID: 8}, {User: 1.25, PID: 8}} {
		samples = append(samples, usageSample{time.Unix(int64(second), 0), procfs.CPUStat{Steal: float64(second)}, map[string]processUsage{"a": usage}})
	}
	totals := map[string]*roleUsage{}
	addUsage(totals, "spine", samples, time.Unix(1, 0), time.Unix(4, 0))
	require.Equal(t, &roleUsage{elapsed: 2, user: 0.75, machineSteal: 2, maxLoad: 0.25}, totals["spine"])
}
