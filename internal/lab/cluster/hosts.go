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
	"strconv"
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

// LevelUplink is the level of a host that only emulates one country's uplink.
const LevelUplink = "uplink"

// Host is one machine of a test network.
type Host struct {
	Name string
	// Site names the machine's failure domain.
	Site    string
	Address netip.Addr
	// Level is the only level that the machine runs, or zero if it runs any.
	Level topology.Level
	// IsPushGateway makes the machine run a push gateway and a simulated push service, and IsUplink makes it emulate the
	// uplink of Country. It then runs no router.
	IsPushGateway, IsUplink bool
	// Country, unless it is zero, reserves the machine for that region and its home. They are counted from 1.
	Country int
}

func (h Host) acceptsLevel(level topology.Level) bool {
	return !h.IsPushGateway && !h.IsUplink && (h.Level == 0 || h.Level == level)
}

// ResolveHost decodes "NAME[@SITE][=LEVEL[:COUNTRY]]", where NAME is an IP address or a host name, and LEVEL may
// also be workload.LevelPushGateway or LevelUplink.
func ResolveHost(ctx context.Context, text string) (Host, error) {
	host, err := parseHost(text)
	if err != nil {
		return Host{}, fmt.Errorf("host %q: %w", text, err)
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host.Name)
	if err != nil {
		return Host{}, fmt.Errorf("host %q: %w", text, err)
	}
	for index := range addresses {
		addresses[index] = addresses[index].Unmap()
	}
	host.Address = slices.MinFunc(addresses, netip.Addr.Compare) // The order puts IPv4 first.
	return host, nil
}

func parseHost(text string) (host Host, err error) {
	location, role, hasRole := strings.Cut(strings.TrimSpace(text), "=")
	levelName, countryText, hasCountry := strings.Cut(role, ":")
	host.Name, host.Site, _ = strings.Cut(location, "@")
	host.IsPushGateway, host.IsUplink = levelName == workload.LevelPushGateway, levelName == LevelUplink
	if hasRole && !host.IsPushGateway && !host.IsUplink {
		host.Level, err = topology.ParseLevel(levelName)
		if err != nil {
			return Host{}, err
		}
	}
	if hasCountry || host.IsUplink {
		host.Country, err = strconv.Atoi(countryText)
		if err != nil || host.Country < 1 {
			return Host{}, fmt.Errorf("country is %q, expected a number from 1, as in %s:1", countryText, levelName)
		}
	}
	return host, nil
}

// selectHosts returns the hosts of country that isSuitable accepts or, if there is none, such hosts of no country.
func selectHosts(hosts []Host, country int, isSuitable func(Host) bool) (selected []Host) {
	for _, reservation := range []int{country, 0} {
		selected = slices.DeleteFunc(slices.Clone(hosts), func(host Host) bool { return host.Country != reservation || !isSuitable(host) })
		if len(selected) > 0 {
			break
		}
	}
	return selected
}

// numberRegions returns the country of each region's name. That of the core, which is empty, is zero.
func numberRegions(routers []topologyfile.RouterSpec) map[string]int {
	countries := map[string]int{}
	for _, router := range routers {
		if router.Level <= topology.Relay && countries[router.Group] == 0 {
			countries[router.Group] = len(countries) + 1
		}
	}
	return countries
}

// GenerateOptions describes a test network on separate machines.
type GenerateOptions struct {
	// Topology is a preset or a topology file. A file's addresses are replaced.
	Topology string
	Hosts    []Host
	// ExposeAdmin makes the unauthenticated admin listeners reachable from other machines.
	ExposeAdmin bool
	// LinkAddress, if valid, passes all links through a proxy on each host, so that Options.Backbone and partitions apply to them.
	// It is the first of the loopback addresses that the links then use.
	LinkAddress     netip.Addr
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
	if limit := (hostPortLimit-firstHostPort)/portsPerRouter - len(options.Hosts); len(spec.Routers) > limit {
		return nil, fmt.Errorf("%s: has %d routers, and there are ports for %d", spec.Source, len(spec.Routers), limit)
	}
	if err := checkHosts(&options, len(numberRegions(spec.Routers))); err != nil {
		return nil, err
	}
	placement, err := placeRouters(spec.Routers, options.Hosts)
	if err != nil {
		return nil, err
	}
	spec.TestNetwork = true
	configs := make([]bundle.Config, len(spec.Routers))
	for index, host := range placement {
		router, endpoint := &spec.Routers[index], netip.AddrPortFrom(host.Address, uint16(firstHostPort+index*portsPerRouter))
		adminAddress := netip.AddrFrom4([4]byte{127, 0, 0, 1})
		if options.ExposeAdmin {
			adminAddress = host.Address
		}
		configs[index] = assignEndpoint(router, endpoint, getListenAddress(endpoint).Addr(), adminAddress)
		router.Host = host.Name
		if options.LinkAddress.IsValid() {
			emulateLinks(options.getEmulatedEndpoint(index), router, &configs[index])
		}
	}
	manifest.placeServices(spec, &options)
	manifest.Path, err = filepath.Abs(options.OutputDirectory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(manifest.Path, 0o700); err != nil {
		return nil, err
	}
	return manifest, manifest.createFiles(func() error { return manifest.generateNetwork(spec, configs) })
}

func checkHosts(options *GenerateOptions, countryCount int) error {
	for _, host := range options.Hosts {
		switch {
		case host.Country > countryCount:
			return fmt.Errorf("host %q: country is %d, but the topology has %d regions", host.Name, host.Country, countryCount)
		case host.IsUplink && !options.LinkAddress.IsValid():
			return fmt.Errorf("host %q: the level %s needs --emulate-links", host.Name, LevelUplink)
		case options.LinkAddress.IsValid() && !host.Address.Is4():
			return fmt.Errorf("host %q: --emulate-links needs an IPv4 address", host.Name)
		}
	}
	return nil
}

// placeServices adds the push gateways of each home and the tunnels, at the ports after the routers'.
func (m *Manifest) placeServices(spec *topologyfile.Spec, options *GenerateOptions) {
	countries, port := numberRegions(spec.Routers), uint16(firstHostPort+len(spec.Routers)*portsPerRouter)
	for _, homeName := range spec.ListHomes() {
		for _, host := range selectHosts(options.Hosts, countries[homeName], func(host Host) bool { return host.IsPushGateway }) {
			m.addPushGateway(homeName, host.Name, netip.AddrPortFrom(host.Address, port), true)
			port++
			if index := len(m.PushGateways) - 1; options.LinkAddress.IsValid() {
				m.PushGateways[index].EmulatedAddress = options.getEmulatedEndpoint(len(spec.Routers) + index)
			}
		}
	}
	if m.PushGateways != nil {
		m.setPushSpecs(spec)
	}
	if !options.LinkAddress.IsValid() {
		return
	}
	for _, host := range options.Hosts {
		if m.FindTunnelHost(host.Name) < 0 {
			m.TunnelHosts = append(m.TunnelHosts, TunnelHost{Name: host.Name, Address: netip.AddrPortFrom(host.Address, port)})
			port++
		}
		if host.IsUplink {
			m.TunnelHosts[m.FindTunnelHost(host.Name)].UplinkCountry = host.Country
		}
	}
}

// placeRouters returns each router's host. It spreads each group over the sites, then over the
// hosts, and otherwise balances each level and then the total. The first members of the groups, which lead them at first and
// share an emulated site, are spread too, and so are the second and the third.
func placeRouters(routers []topologyfile.RouterSpec, hosts []Host) ([]Host, error) {
	type scope struct {
		site, host   string
		level        topology.Level
		group        string
		memberNumber int
	}
	counts, placement, countries := map[scope]int{}, make([]Host, len(routers)), numberRegions(routers)
	for index, router := range routers {
		group := scope{level: router.Level, group: router.Group, memberNumber: -1}
		counts[group]++
		listScopes := func(host Host) [6]scope {
			return [...]scope{
				{host.Site, "", router.Level, router.Group, 0},
				{host.Site, host.Name, router.Level, router.Group, 0},
				{host.Site, host.Name, router.Level, "", 0},
				{host.Site, host.Name, router.Level, "", counts[group]},
				{host.Site, "", router.Level, "", 0},
				{host.Site, host.Name, 0, "", 0},
			}
		}
		regionName := router.Home
		if router.Level <= topology.Relay {
			regionName = router.Group
		}
		candidates := selectHosts(hosts, countries[regionName], func(host Host) bool { return host.acceptsLevel(router.Level) })
		if len(candidates) == 0 {
			return nil, fmt.Errorf("no host is given for the level %s that may run %s", router.Level, router.Name)
		}
		placement[index] = slices.MinFunc(candidates, func(a, b Host) int {
			scopesA, scopesB := listScopes(a), listScopes(b)
			return slices.CompareFunc(scopesA[:], scopesB[:], func(a, b scope) int { return cmp.Compare(counts[a], counts[b]) })
		})
		for _, scope := range listScopes(placement[index]) {
			counts[scope]++
		}
	}
	return placement, nil
}

// copyShare copies the routers of one host, durably, from the network in source.
func (m *Manifest) copyShare(source, host string) error {
	network, err := Open(source)
	if err != nil {
		return err
	}
	m.Source, m.Host, m.Topology, m.RouterCount = network.Path, host, network.Topology, network.RouterCount
	m.TunnelHosts = network.TunnelHosts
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
	if len(m.Routers)+len(m.PushGateways) == 0 && m.FindTunnelHost(host) < 0 {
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
