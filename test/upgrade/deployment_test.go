package upgrade

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/localphone"
	"github.com/vanterra/mist/internal/testutil/localphonetest"
	"github.com/vanterra/mist/internal/testutil/moduletest"
	"github.com/vanterra/mist/internal/testutil/shorttest"
)

const basePort = 17400

// buildRelease returns the binary of a commit, and that commit's sources.
func buildRelease(t *testing.T, commit string) (binary, sourceDirectory string) {
	t.Helper()
	shorttest.SkipUnlessSelected(t)
	root, sourceDirectory := moduletest.GetPath(t, "."), t.TempDir()
	archive := filepath.Join(t.TempDir(), "source.tar")
	if output, err := exec.CommandContext(t.Context(), "git", "-C", root, "archive", "--output", archive, commit).CombinedOutput(); err != nil {
		localphonetest.SkipUnlessCI(t, "this checkout lacks commit %s; run `git fetch --unshallow`: %s", commit, output)
	}
	runCommand(t, sourceDirectory, "tar", "-xf", archive)
	runCommand(t, sourceDirectory, "go", "build", "-trimpath", "-buildvcs=false", "-o", "mist", "./cmd/mist")
	return filepath.Join(sourceDirectory, "mist"), sourceDirectory
}

func runCommand(t *testing.T, directory, path string, arguments ...string) string {
	t.Helper()
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), path, arguments...)
	command.Dir, command.Stderr = directory, &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s: %s%s", command, output, &diagnostics)
	return string(output)
}

// deployment is a network that is run through the commands of one binary at a time, as in docs/operations.md.
type deployment struct {
	t         *testing.T
	binary    string
	directory string
	topology  string
	// adminAddresses holds each router's by name.
	adminAddresses map[string]string
	// servers holds the arguments of each router and service.
	servers   [][]string
	processes []*localphonetest.Process
}

func drawEndpoint() netip.AddrPort {
	return netip.AddrPortFrom(localphone.DrawLoopbackAddress(), basePort)
}

// newDeployment creates and enrolls the smallest network's routers.
func newDeployment(t *testing.T, binary string) *deployment {
	d := &deployment{t: t, binary: binary, directory: t.TempDir(), topology: "test_network = true\n", adminAddresses: map[string]string{}}
	d.runMist("authority", "init")
	for level, count := range map[string]int{"lighthouse": 3, "spine": 2, "relay": 2, "portal": 2} {
		for index := range count {
			name, endpoint := fmt.Sprint(level, "-", index), drawEndpoint()
			d.adminAddresses[name] = netip.AddrPortFrom(endpoint.Addr(), basePort+2).String()
			addressLine := fmt.Sprintf("address = %q", endpoint)
			if level == "portal" {
				addressLine = fmt.Sprintf("udp = [%q]", endpoint)
			}
			d.topology += fmt.Sprintf("[[router]]\nname = %q\nlevel = %q\ngroup = \"a\"\nadmin_address = %q\n%s\n", name, level, d.adminAddresses[name], addressLine)
			request := d.runMist("router", "init", level, name, "--dir", "routers/"+name, "--listen", endpoint.String(), "--admin-ip", endpoint.Addr().String())
			d.runMist("authority", "enroll", d.writeFile("request", request))
			d.servers = append(d.servers, []string{"router", "--config", d.getPath("routers", name, "router.toml")})
		}
	}
	return d
}

func (d *deployment) getPath(elements ...string) string {
	return filepath.Join(d.directory, filepath.Join(elements...))
}

func (d *deployment) writeFile(name, contents string) (path string) {
	require.NoError(d.t, os.WriteFile(d.getPath(name), []byte(contents), 0o600))
	return d.getPath(name)
}

func (d *deployment) readFile(elements ...string) string {
	contents, err := os.ReadFile(d.getPath(elements...))
	require.NoError(d.t, err)
	return string(contents)
}

func (d *deployment) runMist(arguments ...string) string {
	d.t.Helper()
	return runCommand(d.t, d.directory, d.binary, arguments...)
}

// signTopology runs sign or publish, which leave any bundle in its router's directory.
func (d *deployment) signTopology(command string) {
	d.t.Helper()
	d.runMist("authority", command, d.writeFile("topology.toml", d.topology), "--output", ".")
}

func (d *deployment) startServers() {
	for _, arguments := range d.servers {
		d.processes = append(d.processes, localphonetest.StartProcess(d.t, d.binary, arguments...))
	}
}

func (d *deployment) stopServers() {
	for _, process := range d.processes {
		require.Zero(d.t, process.Stop())
	}
	d.processes = nil
}

// upgradeServers stops all servers and starts them with binary, which every later command uses too.
func (d *deployment) upgradeServers(binary string, expectedVersion int) {
	d.binary = binary
	for name := range d.adminAddresses {
		d.runMist("router", "check", "--config", d.getPath("routers", name, "router.toml"))
	}
	d.stopServers()
	startTime := time.Now()
	d.startServers()
	d.waitForVersion(expectedVersion)
	d.t.Logf("the network is ready %v after the start of the new binary", time.Since(startTime).Round(time.Millisecond))
}

func getRouterName(arguments []string) string { return filepath.Base(filepath.Dir(arguments[2])) }

func (d *deployment) fetchMetrics(router string) (string, error) {
	response, err := http.Get("http://" + d.adminAddresses[router] + "/metrics")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

// waitForMetric returns once the metrics of router contain expected.
func (d *deployment) waitForMetric(router, expected string) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(t *assert.CollectT) {
		text, err := d.fetchMetrics(router)
		require.NoError(t, err)
		require.Contains(t, text, expected)
	}, localphonetest.Timeout, 100*time.Millisecond)
}

// waitForVersion returns once `mist status` finds no problem, and prints the topology version expected.
func (d *deployment) waitForVersion(expected int) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(t *assert.CollectT) {
		output, err := exec.CommandContext(d.t.Context(), d.binary, "status", "--topology", d.getPath("topology.toml")).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), fmt.Sprintf("Topology version: %d.", expected))
	}, localphonetest.Timeout, 100*time.Millisecond)
}

func (d *deployment) runPhone(profile string, arguments ...string) string {
	d.t.Helper()
	return strings.TrimSpace(d.runMist(append([]string{"phone", "--profile", profile}, arguments...)...))
}

func (d *deployment) admitMember(profile string) (address string) {
	d.runPhone(profile, "create")
	certificate := d.runMist("authority", "issue-member", d.writeFile("request", d.runPhone(profile, "request", profile)))
	d.runPhone(profile, "install", "bootstrap.pem", d.writeFile("certificate", certificate))
	return d.runPhone(profile, "address")
}

func (d *deployment) startPhone(profile string, flags ...string) *localphonetest.Process {
	return localphonetest.StartProcess(d.t, d.binary, append([]string{"phone", "--profile", d.getPath(profile)}, flags...)...)
}

func (d *deployment) logIn(profile string, flags ...string) *localphonetest.Process {
	d.t.Helper()
	phone := d.startPhone(profile, flags...)
	phone.WaitForLine(`"state":"online"`)
	return phone
}
