package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/pki"
	"github.com/vanterra/mist/internal/config/textfile"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/router/status"
)

// The layout of a cluster's directory, beside the output of the authority's publication.
const (
	// ManifestFile describes the cluster.
	ManifestFile = "manifest.json"
	// TopologyFile is the signed topology in the operator's format.
	TopologyFile = "topology.toml"
	// AuthorityDirectory holds the test authority.
	AuthorityDirectory = "authority"

	savedDisksDirectory = "saved-disks"
	logFile             = "router.log"
	pidFile             = "router.pid"

	manifestFormat = 1
)

// Manifest describes a generated cluster, and gives access to it from any process.
type Manifest struct {
	Format int `json:"format"`
	// Path is the absolute path of the cluster's directory.
	Path string `json:"-"`
	// Topology is the preset or file from which the cluster was generated.
	Topology string `json:"topology"`
	// Disposable marks a cluster that the next one in its directory may replace.
	Disposable bool `json:"disposable,omitempty"`
	// AddressBlock holds the loopback addresses of a cluster on one machine.
	AddressBlock netip.Prefix `json:"address_block,omitzero"`
	// TURNAddress is that of the cluster's own TURN server, if it has one.
	TURNAddress netip.AddrPort `json:"turn_address,omitzero"`
	// RegionalTURNAddresses holds those of the regional homes, by the name of the region.
	RegionalTURNAddresses map[string]netip.AddrPort `json:"regional_turn_addresses,omitempty"`
	// PushGatewayAddress is that of the first gateway of a cluster on one machine, if it has PushServices.
	PushGatewayAddress netip.AddrPort `json:"push_gateway_address,omitzero"`
	PushServices       []string       `json:"push_services,omitempty"`
	// PushGateways lists the gateways that the cluster, or this share of it, runs, those of the global home first.
	PushGateways []PushGateway `json:"push_gateways,omitempty"`
	// Source and Host are set in one host's share of a network. Source is the network's directory,
	// which holds the files of the authority.
	Source string `json:"source,omitempty"`
	Host   string `json:"host,omitempty"`
	// TunnelHosts lists every host of a network on several machines whose links are emulated.
	TunnelHosts []TunnelHost `json:"tunnel_hosts,omitempty"`
	// RouterCount counts the routers on all hosts.
	RouterCount int `json:"router_count"`
	// Routers lists the routers in Path, from the lighthouses down.
	Routers []*Router `json:"routers"`

	// mutex guards Routers, and a Cluster's processes, against Reshard.
	mutex sync.Mutex
}

// Router is one router of a cluster.
type Router struct {
	ID        topology.RouterID `json:"id"`
	Name      string            `json:"name"`
	Level     topology.Level    `json:"level"`
	Group     topology.GroupID  `json:"group"`
	GroupName string            `json:"group_name"`
	// Home and HomeName, which is that of the region, are zero except for a regional spine or lighthouse.
	Home     topology.Home `json:"home,omitempty"`
	HomeName string        `json:"home_name,omitempty"`
	// Host names the router's machine. It is empty in a cluster on one machine.
	Host string `json:"host,omitempty"`
	// Address is the router's UDP endpoint if it is a portal, and otherwise its link endpoint.
	Address      netip.AddrPort `json:"address"`
	AdminAddress string         `json:"admin_address"`
	// SourceAddress is that of the router's links, if it differs from Address.
	SourceAddress netip.Addr `json:"source_address,omitzero"`
	// Directory holds the router's configuration, key, bundle, data, log and pid file.
	Directory string `json:"-"`
}

// Open reads the manifest of the cluster in directory, whether it is running or not.
func Open(directory string) (*Manifest, error) {
	path, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	contents, err := os.ReadFile(filepath.Join(path, ManifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no cluster: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	manifest := &Manifest{Path: path}
	if err := manifest.decode(contents); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, ManifestFile), err)
	}
	return manifest, nil
}

func (m *Manifest) decode(contents []byte) error {
	if err := json.Unmarshal(contents, m); err != nil {
		return err
	}
	if m.Format != manifestFormat {
		return fmt.Errorf("format: is %d, expected %d", m.Format, manifestFormat)
	}
	if m.PushGatewayAddress.IsValid() && m.PushGateways == nil { // The manifest of an earlier version has no list.
		m.addPushGateway("", "", m.PushGatewayAddress, false)
	}
	for index, gateway := range m.PushGateways {
		if topology.ValidateName(gateway.Name) != nil {
			return fmt.Errorf("push_gateways: entry %d has no valid name", index+1)
		}
	}
	for index, router := range m.Routers {
		if router == nil || topology.ValidateName(router.Name) != nil {
			return fmt.Errorf("routers: entry %d has no valid name", index+1)
		}
		router.Directory = m.getRouterDirectory(router.Name)
	}
	return nil
}

func (m *Manifest) writeFile() error {
	contents, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return textfile.WritePrivate(filepath.Join(m.Path, ManifestFile), append(contents, '\n'))
}

func (m *Manifest) getRouterDirectory(name string) string {
	return filepath.Join(m.Path, authority.RoutersDirectory, name)
}

func (m *Manifest) getSharedPath(name string) string {
	return filepath.Join(cmp.Or(m.Source, m.Path), name)
}

// GetBootstrapPath returns the path of the phones' bootstrap file.
func (m *Manifest) GetBootstrapPath() string { return m.getSharedPath(authority.BootstrapFile) }

// GetAuthorityPath returns the directory of the test authority.
func (m *Manifest) GetAuthorityPath() string { return m.getSharedPath(AuthorityDirectory) }

// GetTopologyPath returns the path of the topology file.
func (m *Manifest) GetTopologyPath() string { return m.getSharedPath(TopologyFile) }

// ReadAuthority returns the test authority, which issues memberships and knows the whole network.
func (m *Manifest) ReadAuthority() (*authority.Authority, error) {
	return authority.Read(m.GetAuthorityPath())
}

// ReadDirectory returns the members' current directory, decoded and as a profile stores it.
func (m *Manifest) ReadDirectory() (*topology.Directory, []byte, error) {
	cache, err := m.ReadDirectoryCache()
	if err != nil {
		return nil, nil, err
	}
	return cache.Directory, cache.Encode(), nil
}

// ReadDirectoryCache returns that directory in the form that a phone updates.
func (m *Manifest) ReadDirectoryCache() (*topology.DirectoryCache, error) {
	contents, err := os.ReadFile(m.GetBootstrapPath())
	if err != nil {
		return nil, err
	}
	bootstrap, err := pki.ParseBootstrap(contents)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.GetBootstrapPath(), err)
	}
	path := m.getSharedPath(authority.DirectoryFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	cache, err := topology.ParseDirectoryCache(encoded, bootstrap.Authorities)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return cache, nil
}

// IsRunning reports whether a process is supervising the cluster.
func (m *Manifest) IsRunning() bool {
	lock, err := textfile.LockDirectory(m.Path)
	if err == nil {
		_ = lock.Close()
	}
	return errors.Is(err, textfile.ErrLocked)
}

// ListRouters returns the routers of one level.
func (m *Manifest) ListRouters(level topology.Level) []*Router {
	return slices.DeleteFunc(slices.Clone(m.GetRouters()), func(router *Router) bool { return router.Level != level })
}

// FindRouter returns the router with the name, or nil.
func (m *Manifest) FindRouter(name string) *Router {
	if index := slices.IndexFunc(m.Routers, func(router *Router) bool { return router.Name == name }); index >= 0 {
		return m.Routers[index]
	}
	return nil
}

// IsNeighbor reports whether the two routers share a link.
func (r *Router) IsNeighbor(other *Router) bool {
	self := topology.Router{ID: r.ID, Level: r.Level, Group: r.Group, Home: r.Home}
	return self.IsNeighbor(&topology.Router{ID: other.ID, Level: other.Level, Group: other.Group, Home: other.Home})
}

// GetConfigPath returns the path of the router's configuration file.
func (r *Router) GetConfigPath() string { return filepath.Join(r.Directory, bundle.ConfigFile) }

// GetDataPath returns the router's data directory.
func (r *Router) GetDataPath() string {
	return filepath.Join(r.Directory, bundle.NewDefaultConfig().DataDirectory)
}

// GetLogPath returns the file that holds the output of all the router's runs.
func (r *Router) GetLogPath() string { return filepath.Join(r.Directory, logFile) }

func (r *Router) getPIDPath() string { return filepath.Join(r.Directory, pidFile) }

// ReadPID returns the ID of the router's process, or an error if it is not running on this machine.
func (r *Router) ReadPID() (int, error) {
	contents, err := os.ReadFile(r.getPIDPath())
	if err != nil {
		return 0, fmt.Errorf("router %s is not running: %w", r.Name, err)
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(contents)))
	if err != nil {
		return 0, fmt.Errorf("%s: %w", r.getPIDPath(), err)
	}
	// A cluster that has ended leaves its pid files behind, and the kernel reuses IDs.
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	if err != nil || !strings.Contains(string(commandLine), filepath.Join(r.Name, bundle.ConfigFile)) {
		return 0, fmt.Errorf("router %s is not running: its pid file is stale", r.Name)
	}
	return pid, nil
}

// FetchStatus returns the router's report.
func (r *Router) FetchStatus(ctx context.Context) (*status.Report, error) {
	return status.Fetch(ctx, r.AdminAddress)
}
