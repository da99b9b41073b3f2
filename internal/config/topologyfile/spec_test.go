package topologyfile

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/tomlfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// newSpec returns a preset in which every router has a host of its own. Nothing dials them.
func newSpec(tb testing.TB, preset string) *Spec {
	tb.Helper()
	spec, err := LoadSpec(preset)
	require.NoError(tb, err)
	for index := range spec.Routers {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}), 7400)
		if router := &spec.Routers[index]; router.Level == topology.Portal {
			router.UDP, router.WebSocketURL = []netip.AddrPort{address}, fmt.Sprintf("wss://%s/", address.Addr())
		} else {
			router.Address = address.String()
		}
	}
	return spec
}

func TestPresetSizes(t *testing.T) {
	for preset, expected := range map[string]int{"minimal": 9, "small": 30, "medium": 118, "full": 1219} {
		spec := newSpec(t, preset)
		require.Len(t, spec.Routers, expected)
		require.NoError(t, spec.Validate())
		require.NotEqual(t, spec.Routers[0].Name, newSpec(t, preset).Routers[0].Name)
	}
}

// The indexes of the first router of each level in the minimal preset.
const lighthouseIndex, spineIndex, relayIndex, portalIndex = 0, 3, 5, 7

func TestValidateRefuses(t *testing.T) {
	for expected, change := range map[string]func(routers []RouterSpec){
		"name: \"Big\" must be":            func(r []RouterSpec) { r[0].Name = "Big" },
		"name: \"../x\" must be":           func(r []RouterSpec) { r[0].Name = "../x" },
		"is already used by router 1":      func(r []RouterSpec) { r[1].Name = r[0].Name },
		"address: 198.18.0.0:7400 is":      func(r []RouterSpec) { r[1].Address = r[0].Address },
		"level: must be":                   func(r []RouterSpec) { r[0].Level = 0 },
		"is not a host and port":           func(r []RouterSpec) { r[0].Address = "example.org" },
		"has no port from 1 to 65535":      func(r []RouterSpec) { r[0].Address = "example.org:70000" },
		"wildcard address":                 func(r []RouterSpec) { r[0].Address = "0.0.0.0:7400" },
		"a portal needs a public endpoint": func(r []RouterSpec) { r[portalIndex].UDP = nil },
		"a portal accepts no links":        func(r []RouterSpec) { r[portalIndex].Address = "example.org:1" },
		"websocket_url: \"ws://a/\"":       func(r []RouterSpec) { r[portalIndex].WebSocketURL = "ws://a/" },
		"only a portal has them":           func(r []RouterSpec) { r[spineIndex].WebSocketURL = "wss://a/" },
		"lighthouse count is 1, expected":  func(r []RouterSpec) { r[lighthouseIndex].Group = "other" },
		"spine count is 1":                 func(r []RouterSpec) { r[spineIndex].Group = "other" },
		"portal count is 0":                func(r []RouterSpec) { r[portalIndex].Group, r[portalIndex+1].Group = "other", "other" },
	} {
		spec := newSpec(t, "minimal")
		change(spec.Routers)
		require.ErrorContains(t, spec.Validate(), expected)
	}
}

func TestSharedHosts(t *testing.T) {
	const linkage, crash = "could link identities to locations", "one crash would stop both"
	for name, test := range map[string]struct {
		change   func(routers []RouterSpec)
		expected string
	}{
		"lighthouse and portal by address": {func(r []RouterSpec) { r[lighthouseIndex].Address = r[portalIndex].UDP[0].Addr().String() + ":1" }, linkage},
		"lighthouse and spine by label":    {func(r []RouterSpec) { r[lighthouseIndex].Host, r[spineIndex].Host = "rack1", "Rack1" }, linkage},
		"mapped IPv4 address":              {func(r []RouterSpec) { r[relayIndex].Address = "[::ffff:198.18.0.0]:1" }, linkage},
		"loopback addresses":               {func(r []RouterSpec) { r[0].Address, r[relayIndex].Address = "127.0.0.2:1", "localhost:2" }, linkage},
		"members by host name":             {func(r []RouterSpec) { r[0].Address, r[1].Address = "A.example.:1", "a.example:2" }, crash},
		"portals of a region":              {func(r []RouterSpec) { r[portalIndex].Host, r[portalIndex+1].Host = "a", "a" }, crash},
		"WebSocket URL":                    {func(r []RouterSpec) { r[0].Address, r[portalIndex].WebSocketURL = "a.example:1", "wss://A.example:2/" }, linkage},
		"admin addresses":                  {func(r []RouterSpec) { r[0].AdminAddress, r[portalIndex].AdminAddress = "10.8.0.5:1", "10.8.0.5:2" }, linkage},
		"members by admin address":         {func(r []RouterSpec) { r[0].AdminAddress, r[1].AdminAddress = "10.8.0.5:1", "10.8.0.5:2" }, crash},
		"loopback admin addresses":         {func(r []RouterSpec) { r[0].AdminAddress, r[portalIndex].AdminAddress = "127.0.0.1:1", "localhost:2" }, ""},
		"proxy of a region's portals": {func(r []RouterSpec) {
			r[portalIndex].WebSocketURL, r[portalIndex+1].WebSocketURL = "wss://a/1", "wss://a/2"
		}, ""},
		"portal, relay and spine": {func(r []RouterSpec) { r[portalIndex].Host, r[relayIndex].Host, r[spineIndex].Host = "a", "a", "a" }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			spec := newSpec(t, "minimal")
			test.change(spec.Routers)
			if test.expected == "" {
				require.NoError(t, spec.Validate())
			} else {
				require.ErrorContains(t, spec.Validate(), test.expected)
			}
			spec.TestNetwork = true
			require.NoError(t, spec.Validate())
		})
	}
}

func TestLoadSpecNamesFileKeyAndCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology.toml")
	for contents, expected := range map[string]string{
		"[[router]]\nendpoint = 'a:1'": ":2:1: router.endpoint: unknown key",
		"[[router]]\nlevel = 'tower'":  `router.level: level "tower" is not portal`,
		"[[router]]\nlevel = 3":        "router.level",
		"[[router]]\nudp = ['a:1']":    "router.udp",
		"[[router]]\nudp = 'a:1'":      "router.udp: is a string, expected an array",
		"test_network = 'yes'":         "test_network: is a string, expected true or false",
		"handle_epoch = 24":            "handle_epoch",
		"handle_epoch = '1 day'":       `handle_epoch: "1 day" is not a duration`,
		"[generate]\nregions = 1":      "generate.lighthouse_groups: is 0",
		"[generate]\n[[router]]":       "cannot be combined",
		"[[router]\nname = 'unclosed'": ":1:",
	} {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		_, err := LoadSpec(path)
		require.ErrorContains(t, err, path, contents)
		require.ErrorContains(t, err, expected, contents)
	}
	_, err := LoadSpec("smal")
	require.ErrorContains(t, err, "neither a file nor one of the presets")
}

func TestSpecSurvivesWriteAndLoad(t *testing.T) {
	spec := newSpec(t, "small")
	spec.Source = filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, tomlfile.Write(spec.Source, spec))
	loaded, err := LoadSpec(spec.Source)
	require.NoError(t, err)
	require.Equal(t, spec, loaded)
}

func TestResolveKeepsIDsAndSlots(t *testing.T) {
	spec := newSpec(t, "small")
	first, err := Resolve(spec, nil)
	require.NoError(t, err)
	removed := spec.Routers[len(spec.Routers)-1]
	spec.Routers = spec.Routers[:len(spec.Routers)-1]
	slices.Reverse(spec.Routers)
	second, err := Resolve(spec, first)
	require.NoError(t, err)
	require.Equal(t, first.Slots, second.Slots)
	for _, node := range second.Nodes {
		require.Equal(t, first.FindNode(node.Name).Router, node.Router)
	}
	added := RouterSpec{Name: "added", Level: topology.Relay, Group: removed.Group, Address: "added.example:1"}
	spec.Routers = append(spec.Routers, added, removed)
	third, err := Resolve(spec, second)
	require.NoError(t, err)
	require.EqualValues(t, 3, third.Version)
	require.Greater(t, third.FindNode(added.Name).ID, first.LastRouterID, "an ID is never given to another router")
	require.Equal(t, first.FindNode(removed.Name).Router, third.FindNode(removed.Name).Router)
}

func TestResolveRefusesUnsafeChanges(t *testing.T) {
	for expected, change := range map[string]func(*Spec){
		"set retiring = true":                  func(s *Spec) { s.Routers = s.Routers[topology.LighthouseGroupSize:] },
		"a replacement machine keeps the name": func(s *Spec) { s.Routers[0].Name = "renamed" },
		"needs a new name and key":             func(s *Spec) { s.Routers[0].Group, s.Routers[3].Group = s.Routers[3].Group, s.Routers[0].Group },
		"handle_epoch: is 48h":                 func(s *Spec) { s.HandleEpoch.Duration *= 2 },
	} {
		spec := newSpec(t, "small")
		first, err := Resolve(spec, nil)
		require.NoError(t, err)
		change(spec)
		_, err = Resolve(spec, first)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzSpec(f *testing.F) {
	path := filepath.Join(f.TempDir(), "topology.toml")
	require.NoError(f, tomlfile.Write(path, newSpec(f, "minimal")))
	seed, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(string(seed))
	f.Add("[generate]\nlighthouse_groups=1\nspine_groups=1\nspines_per_group=2\nregions=1\nrelays_per_region=2\nportals_per_region=2")
	f.Fuzz(func(t *testing.T, contents string) {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		spec, err := LoadSpec(path)
		if err == nil {
			_, err = Resolve(spec, nil)
		}
		if err != nil {
			require.True(t, strings.HasPrefix(err.Error(), path), err)
		}
	})
}
