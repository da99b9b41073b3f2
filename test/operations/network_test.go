// Package operations tests the procedures of docs/operations.md and docs/runbook.md on real routers,
// through the commands that an operator types.
package operations

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/cluster"
	"github.com/vanterra/mist/internal/protocol/document"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
	"github.com/vanterra/mist/internal/testutil/clustertest"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
)

const timeout, pollInterval = localphonetest.Timeout, 50 * time.Millisecond

// runMist returns the command's standard output, and an error that holds its standard error.
func runMist(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var diagnostics strings.Builder
	command := exec.Command(clustertest.BuildBinary(t), arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("mist %s: %w: %s%s", strings.Join(arguments, " "), err, output, &diagnostics)
	}
	return string(output), err
}

func mustRunMist(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runMist(t, arguments...)
	require.NoError(t, err)
	return output
}

// network is a running cluster, with the commands and files of its operator.
type network struct {
	*cluster.Cluster
	t    *testing.T
	spec *topologyfile.Spec
	// lastAddress is the highest address in use.
	lastAddress netip.Addr
	// waitForPhones returns once every phone has followed the current directory.
	waitForPhones func()
	// callersHome is the home and the region of the members of runWithCalls, or empty.
	callersHome string
}

func startNetwork(t *testing.T, shape topologyfile.Shape, handleEpoch time.Duration) *network {
	t.Helper()
	path := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, tomlfile.Write(path, topologyfile.Spec{Generate: &shape, HandleEpoch: tomlfile.Duration{Duration: handleEpoch}}))
	return startCluster(t, cluster.Options{Topology: path})
}

func startCluster(t *testing.T, options cluster.Options) *network {
	t.Helper()
	n := &network{Cluster: clustertest.Start(t, options), t: t}
	var err error
	n.spec, err = topologyfile.LoadSpec(n.GetTopologyPath())
	require.NoError(t, err)
	n.lastAddress = n.Routers[len(n.Routers)-1].Address.Addr()
	return n
}

func (n *network) runAuthority(arguments ...string) string {
	n.t.Helper()
	return mustRunMist(n.t, append([]string{"authority", "--dir", n.GetAuthorityPath()}, arguments...)...)
}

func (n *network) getDirectory(name string) string {
	return filepath.Join(n.Path, authority.RoutersDirectory, name)
}

// signTopology leaves a pending bundle in the directory of every router of n.spec.
func (n *network) signTopology() {
	n.t.Helper()
	require.NoError(n.t, tomlfile.Write(n.GetTopologyPath(), n.spec))
	n.runAuthority("sign", "--staged", n.GetTopologyPath(), "--output", n.Path)
}

// installBundles reloads the routers that have a pending bundle, from the lighthouses down.
func (n *network) installBundles() {
	n.t.Helper()
	for _, level := range slices.Backward(topology.Levels[:]) {
		for _, router := range n.spec.Routers {
			if _, err := os.Stat(filepath.Join(n.getDirectory(router.Name), bundle.UpdateFile)); err == nil && router.Level == level {
				require.NoError(n.t, status.RequestReload(n.t.Context(), router.AdminAddress))
			}
		}
	}
}

// publishChange runs an authority command, and brings its result to every router.
func (n *network) publishChange(arguments ...string) {
	n.t.Helper()
	n.runAuthority(arguments...)
	n.signTopology()
	n.installBundles()
}

// publishUpdate signs n.spec, and leaves a bundle only in the directories of new routers.
func (n *network) publishUpdate() {
	n.t.Helper()
	require.NoError(n.t, tomlfile.Write(n.GetTopologyPath(), n.spec))
	n.runAuthority("publish", n.GetTopologyPath(), "--output", n.Path)
}

func (n *network) getUpdatePath() string {
	return filepath.Join(n.Path, document.GetFileName(topology.KindTopology))
}

func (n *network) submitUpdate(router *cluster.Router) {
	n.t.Helper()
	mustRunMist(n.t, "router", "submit", "--admin", router.AdminAddress, n.getUpdatePath())
}

func (n *network) waitUntilHealthy() {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		_, err := runMist(n.t, "status", "--topology", n.GetTopologyPath())
		require.NoError(t, err)
	}, timeout, pollInterval)
}

func (n *network) waitForReport(adminAddress string, check func(require.TestingT, *status.Report)) {
	n.t.Helper()
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		report, err := status.Fetch(context.Background(), adminAddress)
		require.NoError(t, err)
		check(t, report)
	}, timeout, pollInterval)
}

// prepareMachine creates and enrolls a key and a configuration at a new address, and enters that
// address in router.
func (n *network) prepareMachine(router *topologyfile.RouterSpec) {
	n.t.Helper()
	n.lastAddress = n.lastAddress.Next()
	endpoint := netip.AddrPortFrom(n.lastAddress, n.Routers[0].Address.Port())
	if router.Level == topology.Portal {
		router.UDP, router.WebSocketURL = []netip.AddrPort{endpoint}, ""
	} else {
		router.Address = endpoint.String()
	}
	router.AdminAddress = netip.AddrPortFrom(n.lastAddress, endpoint.Port()+bundle.AdminPortOffset).String()
	n.enrollRouter(mustRunMist(n.t, "router", "init", router.Level.String(), router.Name,
		"--dir", n.getDirectory(router.Name), "--listen", endpoint.String(), "--admin-ip", n.lastAddress.String()))
}

func (n *network) enrollRouter(request string) {
	n.t.Helper()
	path := filepath.Join(n.t.TempDir(), "request")
	require.NoError(n.t, os.WriteFile(path, []byte(request), 0o600))
	n.runAuthority("enroll", path)
}

// startRouter runs a router that the cluster does not know, until the test ends.
func (n *network) startRouter(router *topologyfile.RouterSpec) {
	n.t.Helper()
	n.startMist("router", "--config", filepath.Join(n.getDirectory(router.Name), bundle.ConfigFile))
	n.waitForReport(router.AdminAddress, func(require.TestingT, *status.Report) {})
}

// startMist runs the binary until the test ends.
func (n *network) startMist(arguments ...string) {
	n.t.Helper()
	command := exec.CommandContext(n.t.Context(), clustertest.BuildBinary(n.t), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// Pdeathsig follows the forking thread, which another test's cluster could otherwise lock and end.
	started, exited := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		started <- command.Start()
		_ = command.Wait()
		close(exited)
	}()
	require.NoError(n.t, <-started)
	n.t.Cleanup(func() { <-exited })
}

func (n *network) findSpec(name string) *topologyfile.RouterSpec {
	return &n.spec.Routers[slices.IndexFunc(n.spec.Routers, func(router topologyfile.RouterSpec) bool { return router.Name == name })]
}

func (n *network) countLogLines(router *cluster.Router, text string) int {
	log, err := os.ReadFile(router.GetLogPath())
	require.NoError(n.t, err)
	return strings.Count(string(log), text)
}
