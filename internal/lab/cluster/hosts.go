package cluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Routers on separate machines have ports that are unique in the whole network, and below every
// common ephemeral range.
const (
	firstHostPort  = 10000
	hostPortLimit  = 16384
	portsPerRouter = bundle.AdminPortOffset + 1
)

// Host is one machine of a test network.
type Host struct {
	Name string
	// Site names the machine's failure domain.
	Site    string
	Address netip.Addr
	// Level is the only level that the machine runs, or zero if it runs any.
	Level topology.Level
	// IsPushGateway makes the machine run a push gateway and a simulated push service, and no router.
	IsPushGateway bool
}

func (h Host) acceptsLevel(level topology.Level) bool {
	return !h.IsPushGateway && (h.Level == 0 || h.Level == level)
}

// ResolveHost decodes "NAME[@SITE][=LEVEL]", where NAME is an IP address or a host name, and LEVEL may
// also be workload.LevelPushGateway.
func ResolveHost(ctx context.Context, text string) (Host, error) {
	location, levelName, hasLevel := strings.Cut(strings.TrimSpace(text), "=")
	level, err := topology.ParseLevel(levelName)
	isPushGateway := levelName == workload.LevelPushGateway
	if hasLevel && err != nil && !isPushGateway {
		return Host{}, fmt.Errorf("host %q: %w", text, err)
	}
	name, site, _ := strings.Cut(location, "@")
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	if err != nil {
		return Host{}, fmt.Errorf("host %q: %w", text, err)
	}
	for index := range addresses {
		addresses[index] = addresses[index].Unmap()
	}
	// The order puts IPv4 first.
	return Host{name, site, slices.MinFunc(addresses, netip.Addr.Compare), level, isPushGateway}, nil
}

// GenerateOptions describes a test network on separate machines.
type GenerateOptions struct {
	// Topology is a preset or a topology file. A file's addresses are replaced.
	Topology string
	Hosts    []Host
	// ExposeAdmin makes the unauthenticated admin listeners reachable from other machines.
	ExposeAdmin     bool
	OutputDirectory string
}

// Generate writes the keys and configuration of a test network that is spread over several hosts.
// Each host starts its share with Options.Source and Options.Host.
func Generate(options GenerateOptions) (*Manifest, error) {
	manifest := &Manifest{Topology: cmp.Or(options.Topology, DefaultTopology)}
	spec, err := topologyfile.LoadSpec(manifest.Topology)
	if err != nil {
		return nil, err
	}
	if limit := (hostPortLimit - firstHostPort) / portsPerRouter; len(spec.Routers) > limit {
		return nil, fmt.Errorf("%s: has %d routers, and there are ports for %d", spec.Source, len(spec.Routers), limit)
	}
	for _, level := range topology.Levels {
		if !slices.ContainsFunc(options.Hosts, func(host Host) bool { return host.acceptsLevel(level) }) {
			return nil, fmt.Errorf("no host is given for the level %s", level)
		}
	}
	spec.TestNetwork = true
	configs := make([]bundle.Config, len(spec.Routers))
	for index, host := range placeRouters(spec.Routers, options.Hosts) {
		router, endpoint := &spec.Routers[index], netip.AddrPortFrom(host.Address, uint16(firstHostPort+index*portsPerRouter))
		adminAddress := netip.AddrFrom4([4]byte{127, 0, 0, 1})
		if options.ExposeAdmin {
			adminAddress = host.Address
		}
		configs[index] = assignEndpoint(router, endpoint, getListenAddress(endpoint).Addr(), adminAddress)
		router.Host = host.Name
	}
	for _, homeName := range spec.ListHomes() {
		for _, host := range options.Hosts {
			if host.IsPushGateway {
				port := firstHostPort + (len(spec.Routers)+len(manifest.PushGateways))*portsPerRouter
				manifest.addPushGateway(homeName, host.Name, netip.AddrPortFrom(host.Address, uint16(port)), true)
			}
		}
	}
	if manifest.PushGateways != nil {
		manifest.setPushSpecs(spec)
	}
	manifest.Path, err = filepath.Abs(options.OutputDirectory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(manifest.Path, 0o700); err != nil {
		return nil, err
	}
	return manifest, manifest.createFiles(func() error { return manifest.generateNetwork(spec, configs) })
}

// placeRouters returns each router's host. It spreads each group over the sites, then over the
// hosts, and otherwise balances each level and then the total.
func placeRouters(routers []topologyfile.RouterSpec, hosts []Host) []Host {
	type scope struct {
		site, host string
		level      topology.Level
		group      string
	}
	counts, placement := map[scope]int{}, make([]Host, len(routers))
	for index, router := range routers {
		listScopes := func(host Host) [5]scope {
			return [...]scope{
				{host.Site, "", router.Level, router.Group},
				{host.Site, host.Name, router.Level, router.Group},
				{host.Site, host.Name, router.Level, ""},
				{host.Site, "", router.Level, ""},
				{host.Site, host.Name, 0, ""},
			}
		}
		candidates := slices.DeleteFunc(slices.Clone(hosts), func(host Host) bool { return !host.acceptsLevel(router.Level) })
		placement[index] = slices.MinFunc(candidates, func(a, b Host) int {
			scopesA, scopesB := listScopes(a), listScopes(b)
			return slices.CompareFunc(scopesA[:], scopesB[:], func(a, b scope) int { return cmp.Compare(counts[a], counts[b]) })
		})
		for _, scope := range listScopes(placement[index]) {
			counts[scope]++
		}
	}
	return placement
}

// copyShare copies the routers of one host, durably, from the network in source.
func (m *Manifest) copyShare(source, host string) error {
	network, err := Open(source)
	if err != nil {
		return err
	}
	m.Source, m.Host, m.Topology, m.RouterCount = network.Path, host, network.Topology, network.RouterCount
	var hosts []string
	for _, router := range network.Routers {
		hosts = append(hosts, router.Host)
		if router.Host == host && host != "" {
			m.Routers = append(m.Routers, router)
		}
	}
	for _, gateway := range network.PushGateways {
		hosts = append(hosts, gateway.Host)
		if gateway.Host == host && host != "" {
			m.PushGateways = append(m.PushGateways, gateway)
		}
	}
	if len(m.Routers)+len(m.PushGateways) == 0 {
		slices.Sort(hosts)
		return fmt.Errorf("%s has no router on host %q; its hosts are %q", source, host, slices.Compact(hosts))
	}
	if err := runForEach(len(m.Routers), func(index int) error {
		router := m.Routers[index]
		sourceDirectory := router.Directory
		router.Directory = m.getRouterDirectory(router.Name)
		if err := os.MkdirAll(router.Directory, 0o700); err != nil {
			return err
		}
		return os.CopyFS(router.Directory, os.DirFS(sourceDirectory))
	}); err != nil {
		return err
	}
	directory, err := os.Open(m.Path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Syncfs(int(directory.Fd()))
}

// checkShare refuses to resume a share of another network than the one in source.
func (m *Manifest) checkShare(source string) error {
	if source == "" {
		return nil
	}
	network, err := Open(source)
	if err != nil {
		return err
	}
	for _, router := range m.Routers {
		key, err := os.ReadFile(filepath.Join(router.Directory, bundle.KeyFile))
		if err != nil {
			return err
		}
		expected, err := os.ReadFile(filepath.Join(network.getRouterDirectory(router.Name), bundle.KeyFile))
		if err != nil || !bytes.Equal(key, expected) {
			return fmt.Errorf("%s holds a share of another network than %s; remove it or choose another directory", m.Path, source)
		}
	}
	return nil
}
