package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
)

// The roles of the machines that are no host of the network. Every other role is a host's LEVEL[:COUNTRY].
const (
	roleShard   = "shard"
	roleChecker = "checker"
)

// machinesFile, in the network's directory, lists the machines.
const machinesFile = "machines.json"

// machineGroup is one entry of a layout file.
type machineGroup struct {
	Role  string `toml:"role"`
	Count int    `toml:"count"`
	// CPUCount is only advice to whoever provides the machines.
	CPUCount int `toml:"cpus"`
}

type machine struct {
	Address, Role string
}

// assignRoles gives the addresses, in order, to the groups of a layout file.
func assignRoles(layout []byte, addresses []string) (machines []machine, _ error) {
	var file struct {
		Groups []machineGroup `toml:"machines"`
	}
	if err := toml.Unmarshal(layout, &file); err != nil {
		return nil, err
	}
	for _, group := range file.Groups {
		machines = append(machines, slices.Repeat([]machine{{Role: group.Role}}, max(group.Count, 0))...)
	}
	if len(machines) != len(addresses) {
		return nil, fmt.Errorf("the layout has %d machines, but %d addresses are given", len(machines), len(addresses))
	}
	if len(selectMachines(machines, roleShard)) == 0 || len(selectMachines(machines, roleChecker)) != 1 {
		return nil, fmt.Errorf("the layout needs a machine with the role %q, and exactly one with the role %q", roleShard, roleChecker)
	}
	for index, address := range addresses {
		machines[index].Address = address
	}
	return machines, nil
}

func selectMachines(machines []machine, role string) []machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m machine) bool { return m.Role != role })
}

func readJSON(path string, value any) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(contents, value)
}

func newGenerateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "generate MIST_BINARY LAYOUT TOPOLOGY NETWORK_DIRECTORY ADDRESS...",
		Short: "Write a network whose machines, in the order of their addresses, have the roles of a layout",
		Args:  cobra.MinimumNArgs(5),
		RunE: func(command *cobra.Command, arguments []string) error {
			binaryPath, layoutPath, topologyPath, networkDirectory := arguments[0], arguments[1], arguments[2], arguments[3]
			layout, err := os.ReadFile(layoutPath)
			if err != nil {
				return err
			}
			machines, err := assignRoles(layout, arguments[4:])
			if err != nil {
				return fmt.Errorf("%s: %w", layoutPath, err)
			}
			generator := exec.CommandContext(command.Context(), binaryPath, "cluster", "generate", "--emulate-links", "--topology", topologyPath, "--output", networkDirectory)
			for _, m := range machines {
				if m.Role != roleShard && m.Role != roleChecker {
					generator.Args = append(generator.Args, m.Address+"="+m.Role)
				}
			}
			generator.Stdout, generator.Stderr = os.Stdout, os.Stderr
			if err := generator.Run(); err != nil {
				return err
			}
			encoded, err := json.Marshal(machines)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(networkDirectory, machinesFile), encoded, 0o600)
		},
	}
}
