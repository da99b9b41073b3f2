// Package topologyfile reads and validates the operator's topology file, assigns IDs, and derives what
// each router and the phones may know of the result.
package topologyfile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// DefaultHandleEpoch is the rotation period of handle keys if a topology file sets none.
const DefaultHandleEpoch = 24 * time.Hour

// Spec is the operator's topology file.
type Spec struct {
	// Source names the file or preset in errors.
	Source string `toml:"-"`
	// TestNetwork lifts the rules against shared hosts. Such a network does not keep P1 or P4 against
	// the loss of a host.
	TestNetwork bool              `toml:"test_network,omitempty"`
	HandleEpoch tomlfile.Duration `toml:"handle_epoch"`
	// Generate replaces Routers in the file of a test cluster.
	Generate *Shape       `toml:"generate,omitempty"`
	Routers  []RouterSpec `toml:"router"`
	HomeSpec
	Issuer              *IssuerSpec        `toml:"issuer,omitempty"`
	UnlistedTURNServers []UnlistedTURNSpec `toml:"unlisted_turn_server,omitempty"`
	// Homes holds the settings of regional homes, by region.
	Homes map[string]RegionalHomeSpec `toml:"home,omitempty"`
}

// RouterSpec is one [[router]] table.
type RouterSpec struct {
	Name  string         `toml:"name"`
	Level topology.Level `toml:"level"`
	// Group names the router's group. The group of a portal or a relay is its region.
	Group string `toml:"group"`
	// Home names the region whose home a spine or lighthouse serves. It is empty for the core.
	Home string `toml:"home,omitempty" json:",omitempty"`
	// Address is the host:port of the link listener. Portals have none.
	Address string `toml:"address,omitempty"`
	// Host names the machine, so that validation can tell when different addresses share one.
	Host string `toml:"host,omitempty"`
	// UDP lists the public endpoints of a portal.
	UDP []netip.AddrPort `toml:"udp,omitempty"`
	// WebSocketURL is the public fallback endpoint of a portal.
	WebSocketURL string `toml:"websocket_url,omitempty"`
	// WebSocketKeepsTraces lets a portal serve WebSocket without its capabilities, or behind a proxy, and tells its phones.
	// It is off because a seized machine then shows for minutes which phone was called. Turn it on only if phones
	// could not otherwise reach a portal. See journal/socket-renewal.md.
	WebSocketKeepsTraces bool `toml:"websocket_keeps_traces,omitempty"`
	// UnlistedSet makes a portal an unlisted one, and names the portals that share its link. It is permanent.
	UnlistedSet string `toml:"unlisted_set,omitempty" json:",omitempty"`
	// WebSocketIP is the address of the host of an unlisted portal's WebSocketURL.
	WebSocketIP netip.Addr `toml:"websocket_ip,omitempty" json:",omitzero"`
	// Retiring takes a portal out of the directory, or a spine or lighthouse group if all its members have it.
	// The routers keep working while their phones move elsewhere.
	Retiring bool `toml:"retiring,omitempty"`
	// AdminAddress is the host:port at which `mist status` reaches the router. No bundle holds it.
	AdminAddress string `toml:"admin_address,omitempty"`
}

// Shape is the size of a generated topology.
type Shape struct {
	LighthouseGroups int `toml:"lighthouse_groups"`
	SpineGroups      int `toml:"spine_groups"`
	SpinesPerGroup   int `toml:"spines_per_group"`
	Regions          int `toml:"regions"`
	RelaysPerRegion  int `toml:"relays_per_region"`
	PortalsPerRegion int `toml:"portals_per_region"`
	// LargestRegionPortals replaces PortalsPerRegion in the first region, unless it is zero.
	LargestRegionPortals int `toml:"largest_region_portals,omitempty"`
	// LargestRegionRelays does the same for RelaysPerRegion.
	LargestRegionRelays int `toml:"largest_region_relays,omitempty"`
	// RegionalSpineGroups and RegionalLighthouseGroups count the first region's own groups.
	RegionalSpineGroups      int `toml:"regional_spine_groups,omitempty"`
	RegionalLighthouseGroups int `toml:"regional_lighthouse_groups,omitempty"`
	// UnlistedSets counts the sets of unlisted portals, which belong to the regions in turn.
	UnlistedSets int `toml:"unlisted_sets,omitempty"`
}

var presets = map[string]Shape{
	"minimal": {LighthouseGroups: 1, SpineGroups: 1, SpinesPerGroup: 2, Regions: 1, RelaysPerRegion: 2, PortalsPerRegion: 2},
	"small":   {LighthouseGroups: 2, SpineGroups: 2, SpinesPerGroup: 2, Regions: 4, RelaysPerRegion: 2, PortalsPerRegion: 3},
	"medium":  {LighthouseGroups: 4, SpineGroups: 2, SpinesPerGroup: 3, Regions: 10, RelaysPerRegion: 3, PortalsPerRegion: 7},
	"full":    {LighthouseGroups: 25, SpineGroups: 8, SpinesPerGroup: 3, Regions: 40, RelaysPerRegion: 3, PortalsPerRegion: 25},
}

// LoadSpec returns the preset minimal, small, medium or full, or else reads a topology file.
// Generated routers have no addresses yet. [Resolve] validates the result.
func LoadSpec(nameOrPath string) (*Spec, error) {
	spec := &Spec{Source: nameOrPath, HandleEpoch: tomlfile.Duration{Duration: DefaultHandleEpoch}}
	if shape, found := presets[nameOrPath]; found {
		spec.Generate = &shape
	} else if err := tomlfile.Read(nameOrPath, spec); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("topology %q is neither a file nor one of the presets minimal, small, medium and full", nameOrPath)
	} else if err != nil {
		return nil, err
	}
	if spec.Generate != nil {
		if err := spec.generateRouters(); err != nil {
			return nil, fmt.Errorf("%s: %w", nameOrPath, err)
		}
	}
	return spec, nil
}

func (s *Spec) generateRouters() error {
	if len(s.Routers) > 0 {
		return errors.New("generate: cannot be combined with [[router]] tables")
	}
	shape := *s.Generate
	if err := shape.validate(); err != nil {
		return err
	}
	addMembers := func(level topology.Level, group, home string, groupIndex, memberCount int) {
		for memberIndex := range memberCount {
			name := generateName(fmt.Sprintf("%s-%d-%d", level, groupIndex+1, memberIndex+1))
			s.Routers = append(s.Routers, RouterSpec{Name: name, Level: level, Group: group, Home: home})
		}
	}
	largestRegion := generateName("region-1")
	addGroups := func(level topology.Level, globalCount, regionalCount, memberCount int) {
		for index, home := range slices.Concat(make([]string, globalCount), slices.Repeat([]string{largestRegion}, regionalCount)) {
			addMembers(level, generateName(fmt.Sprintf("%ss-%d", level, index+1)), home, index, memberCount)
		}
	}
	addGroups(topology.Lighthouse, shape.LighthouseGroups, shape.RegionalLighthouseGroups, topology.LighthouseGroupSize)
	addGroups(topology.Spine, shape.SpineGroups, shape.RegionalSpineGroups, shape.SpinesPerGroup)
	for index := range shape.Regions {
		region := largestRegion
		if index > 0 {
			region = generateName(fmt.Sprint("region-", index+1))
		}
		addMembers(topology.Relay, region, "", index, shape.getRelayCount(index))
		addMembers(topology.Portal, region, "", index, shape.getPortalCount(index))
	}
	s.GenerateUnlistedSets(shape.UnlistedSets)
	s.Generate = nil
	return nil
}

func (s Shape) getPortalCount(regionIndex int) int {
	if regionIndex == 0 {
		return cmp.Or(s.LargestRegionPortals, s.PortalsPerRegion)
	}
	return s.PortalsPerRegion
}

func (s Shape) getRelayCount(regionIndex int) int {
	if regionIndex == 0 {
		return cmp.Or(s.LargestRegionRelays, s.RelaysPerRegion)
	}
	return s.RelaysPerRegion
}

func (s Shape) validate() error {
	for _, field := range []struct {
		key            string
		value, minimum int
	}{
		{"lighthouse_groups", s.LighthouseGroups, 1},
		{"spine_groups", s.SpineGroups, 1},
		{"spines_per_group", s.SpinesPerGroup, minGroupSize},
		{"regions", s.Regions, 1},
		{"relays_per_region", s.RelaysPerRegion, minGroupSize},
		{"portals_per_region", s.PortalsPerRegion, minGroupSize},
		{"largest_region_portals", s.getPortalCount(0), minGroupSize},
		{"largest_region_relays", s.getRelayCount(0), minGroupSize},
		{"regional_spine_groups", s.RegionalSpineGroups, 0},
		{"regional_lighthouse_groups", s.RegionalLighthouseGroups, 0},
		{"unlisted_sets", s.UnlistedSets, 0},
	} {
		if field.value < field.minimum || field.value > MaxRouters {
			return fmt.Errorf("generate.%s: is %d, expected %d to %d", field.key, field.value, field.minimum, MaxRouters)
		}
	}
	switch {
	case (s.RegionalSpineGroups == 0) != (s.RegionalLighthouseGroups == 0):
		return fmt.Errorf("generate: regional_spine_groups is %d and regional_lighthouse_groups is %d, expected both or neither to be 0", s.RegionalSpineGroups, s.RegionalLighthouseGroups)
	case s.RegionalSpineGroups > 0 && s.LighthouseGroups < topology.MinTransitGroups:
		return fmt.Errorf("generate.lighthouse_groups: is %d, expected at least %d with regional groups", s.LighthouseGroups, topology.MinTransitGroups)
	}
	routerCount := (s.LighthouseGroups+s.RegionalLighthouseGroups)*topology.LighthouseGroupSize + (s.SpineGroups+s.RegionalSpineGroups)*s.SpinesPerGroup +
		(s.Regions-1)*(s.RelaysPerRegion+s.PortalsPerRegion) + s.getRelayCount(0) + s.getPortalCount(0)
	if routerCount += s.UnlistedSets * unlistedSetSize; routerCount > MaxRouters {
		return fmt.Errorf("generate: describes %d routers, the limit is %d", routerCount, MaxRouters)
	}
	return nil
}

// generateName appends 40 random bits, so that an audit finds the name neither in the binary nor by
// chance.
func generateName(prefix string) string { return prefix + "-" + strings.ToLower(rand.Text()[:8]) }
