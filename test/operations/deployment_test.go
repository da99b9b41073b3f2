package operations

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const stateFile = "authority/authority.json"

// deployment is the files of a network whose routers do not run.
type deployment struct {
	t    *testing.T
	path string
	spec *topologyfile.Spec
}

// newDeployment signs and installs deploy/topology.toml.
func newDeployment(t *testing.T) *deployment {
	t.Helper()
	t.Parallel()
	spec, err := topologyfile.LoadSpec("../../deploy/topology.toml")
	require.NoError(t, err)
	d := &deployment{t, t.TempDir(), spec}
	d.mustRunAuthority("init")
	for _, router := range spec.Routers {
		d.enrollRouter(router.Level, router.Name)
	}
	d.publishTopology()
	return d
}

// copyDeployment copies directories of testdata, each over the one before.
func copyDeployment(t *testing.T, fixtures ...string) *deployment {
	t.Helper()
	t.Parallel()
	directory := t.TempDir()
	for _, fixture := range fixtures {
		require.NoError(t, exec.Command("cp", "-R", "testdata/"+fixture+"/.", directory).Run())
	}
	spec, err := topologyfile.LoadSpec(filepath.Join(directory, "topology.toml"))
	require.NoError(t, err)
	return &deployment{t, directory, spec}
}

func (d *deployment) getPath(elements ...string) string {
	return filepath.Join(d.path, filepath.Join(elements...))
}

func (d *deployment) writeFile(name, contents string) (path string) {
	require.NoError(d.t, os.WriteFile(d.getPath(name), []byte(contents), 0o600))
	return d.getPath(name)
}

func (d *deployment) readFile(name string) string { return string(readFile(d.t, d.path, name)) }

func (d *deployment) runAuthority(arguments ...string) (string, error) {
	return runMist(d.t, append([]string{"authority", "--dir", d.getPath("authority")}, arguments...)...)
}

func (d *deployment) mustRunAuthority(arguments ...string) string {
	d.t.Helper()
	output, err := d.runAuthority(arguments...)
	require.NoError(d.t, err)
	return output
}

// requireRefusal requires that an authority command fails with the expected text and changes nothing.
func (d *deployment) requireRefusal(expected string, arguments ...string) {
	d.t.Helper()
	state := d.readFile(stateFile)
	_, err := d.runAuthority(arguments...)
	require.ErrorContains(d.t, err, expected)
	require.Equal(d.t, state, d.readFile(stateFile))
}

func (d *deployment) createRequest(level topology.Level, name string) string {
	return mustRunMist(d.t, "router", "init", level.String(), name, "--dir", d.getPath("routers", name))
}

func (d *deployment) enrollRouter(level topology.Level, name string) {
	d.mustRunAuthority("enroll", d.writeFile(name+".request", d.createRequest(level, name)))
}

// addRegion enrolls two relays and two portals, such as relay-NAME-1, and adds them to the topology.
func (d *deployment) addRegion(name string) {
	for index, level := range []topology.Level{topology.Relay, topology.Relay, topology.Portal, topology.Portal} {
		router := topologyfile.RouterSpec{Name: fmt.Sprint(level, "-", name, "-", index%2+1), Level: level, Group: name}
		if address := fmt.Sprintf("192.0.2.%d:7400", 10+4*int(name[0]-'a')+index); level == topology.Portal {
			router.UDP = []netip.AddrPort{netip.MustParseAddrPort(address)}
		} else {
			router.Address = address
		}
		d.enrollRouter(level, router.Name)
		d.spec.Routers = append(slices.Clip(d.spec.Routers), router)
	}
}

func (d *deployment) writeTopology() (path string) {
	require.NoError(d.t, tomlfile.Write(d.getPath("topology.toml"), d.spec))
	return d.getPath("topology.toml")
}

func (d *deployment) signTopology(flags ...string) string {
	d.t.Helper()
	return d.mustRunAuthority(append([]string{"sign", "--staged", d.writeTopology(), "--output", d.path}, flags...)...)
}

// installBundles does what each router does at its start.
func (d *deployment) installBundles() {
	d.t.Helper()
	for _, router := range d.spec.Routers {
		require.NoError(d.t, d.loadBundle(router.Name).RefusedUpdate)
	}
}

func (d *deployment) loadBundle(name string) *bundle.Bundle {
	d.t.Helper()
	loaded, err := bundle.Load(d.getPath("routers", name, bundle.ConfigFile), time.Now())
	require.NoError(d.t, err)
	return loaded
}

func (d *deployment) publishTopology() {
	d.t.Helper()
	d.signTopology()
	d.installBundles()
}

// publishChanges publishes the result of each authority command in turn.
func (d *deployment) publishChanges(commands ...string) {
	d.t.Helper()
	for _, command := range commands {
		d.mustRunAuthority(strings.Fields(command)...)
		d.publishTopology()
	}
}

func (d *deployment) checkRouter(name string) error {
	_, err := runMist(d.t, "router", "check", "--config", d.getPath("routers", name, bundle.ConfigFile))
	return err
}

// getRecoveryArguments returns the command that recovers from the bundles of the named routers.
func (d *deployment) getRecoveryArguments(names ...string) []string {
	arguments := []string{"recover", d.writeTopology()}
	for _, name := range names {
		arguments = append(arguments, d.getPath("routers", name, bundle.InstalledFile))
	}
	return arguments
}
