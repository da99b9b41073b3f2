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

// addGroup gives each router its own host.
func addGroup(spec *Spec, level topology.Level, group, home string) {
	for index := range topology.LighthouseGroupSize {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, byte(len(spec.Routers) + 1)}), 7400)
		router := RouterSpec{Name: fmt.Sprintf("%s-%s-%d", level, group, index+1), Level: level, Group: group, Home: home, Address: address.String()}
		if level == topology.Portal {
			router.Address, router.UDP = "", []netip.AddrPort{address}
		}
		spec.Routers = append(spec.Routers, router)
	}
}

// newSpecWithHomes has the regions de, ke and sd, and a home in each of homes.
func newSpecWithHomes(homes ...string) *Spec {
	spec := &Spec{Source: "test", HandleEpoch: tomlfile.Duration{Duration: DefaultHandleEpoch}}
	addGroup(spec, topology.Lighthouse, "a", "")
	addGroup(spec, topology.Lighthouse, "b", "")
	addGroup(spec, topology.Spine, "a", "")
	for _, region := range []string{"de", "ke", "sd"} {
		addGroup(spec, topology.Relay, region, "")
		addGroup(spec, topology.Portal, region, "")
	}
	for _, home := range homes {
		addGroup(spec, topology.Spine, home, home)
		addGroup(spec, topology.Lighthouse, home, home)
	}
	return spec
}

func changeGroup(spec *Spec, level topology.Level, group string, change func(*RouterSpec)) {
	for index := range spec.Routers {
		if router := &spec.Routers[index]; router.Level == level && router.Group == group {
			change(router)
		}
	}
}

func removeGroup(spec *Spec, level topology.Level, group string) {
	spec.Routers = slices.DeleteFunc(spec.Routers, func(router RouterSpec) bool { return router.Level == level && router.Group == group })
}

func resolveSpec(t *testing.T, spec *Spec, previous *Network) *Network {
	t.Helper()
	network, err := Resolve(spec, previous)
	require.NoError(t, err)
	return network
}

func TestRegionalRoutersKnowOnlyTheirNeighbors(t *testing.T) {
	network := resolveSpec(t, newSpecWithHomes("ke", "sd"), nil)
	for name, expected := range map[string]string{
		"relay-de-1":      "portal-de relay-de spine-a",
		"relay-ke-1":      "portal-ke relay-ke spine-a spine-ke",
		"spine-ke-1":      "lighthouse-ke relay-ke spine-ke",
		"spine-a-1":       "lighthouse-a lighthouse-b lighthouse-ke lighthouse-sd relay-de relay-ke relay-sd spine-a",
		"lighthouse-ke-1": "lighthouse-a lighthouse-b lighthouse-ke spine-a spine-ke",
		"lighthouse-a-1":  "lighthouse-a lighthouse-b lighthouse-ke lighthouse-sd spine-a",
	} {
		var groups []string
		for _, neighbor := range network.GetView(network.FindNode(name)).Neighbors {
			groups = append(groups, neighbor.Name[:len(neighbor.Name)-len("-1")])
		}
		slices.Sort(groups)
		require.Equal(t, expected, strings.Join(slices.Compact(groups), " "), name)
	}
}

func TestEachHomeHasItsOwnSlots(t *testing.T) {
	spec := newSpecWithHomes()
	core := resolveSpec(t, spec, nil)
	spec = newSpecWithHomes("ke")
	network := resolveSpec(t, spec, core)
	node := network.FindNode("lighthouse-ke-1")
	require.Equal(t, topology.Home(network.FindGroup(topology.Relay, "ke").Key.ID), node.Home)
	require.Equal(t, topology.NewSlotMap([]topology.GroupID{node.Group}), network.GetView(node).Slots)
	directory := network.GetDirectory()
	require.Equal(t, []topology.HomeDirectory{{
		ID: node.Home, Name: "ke", Spines: []topology.GroupKey{{ID: 2}}, Lighthouses: []topology.GroupKey{{ID: node.Group}}, Slots: network.GetView(node).Slots,
	}}, directory.Homes)
	directory.Homes = nil
	require.Equal(t, core.GetDirectory(), directory, "a new home changes nothing for global members")

	addGroup(spec, topology.Lighthouse, "ke2", "ke")
	network = resolveSpec(t, spec, network)
	require.Equal(t, core.HomeState, network.HomeState)
	require.Equal(t, network.Version, network.GetView(network.FindNode("lighthouse-ke-1")).Move)
	require.Len(t, slices.Compact(slices.Clone(network.GetHome(node.Home).Slots)), 2)

	changeGroup(spec, topology.Lighthouse, "ke", func(router *RouterSpec) { router.Retiring = true })
	network = resolveSpec(t, spec, network)
	removeGroup(spec, topology.Lighthouse, "ke")
	spec.FinishedMove = network.Version
	_, err := Resolve(spec, network)
	require.ErrorContains(t, err, "may still have bindings")
	spec.SetHome("ke", HomeSpec{FinishedMove: network.Version})
	resolveSpec(t, spec, network)
}

func TestRemovalOfHomeNeedsConfirmation(t *testing.T) {
	network := resolveSpec(t, newSpecWithHomes("ke"), nil)
	spec := newSpecWithHomes()
	_, err := Resolve(spec, network)
	require.ErrorContains(t, err, "confirm with removed = true in [home.ke]")
	spec.Homes = map[string]RegionalHomeSpec{"ke": {IsRemoved: true}}
	network = resolveSpec(t, spec, network)
	require.Empty(t, network.GetDirectory().Homes)
	network = resolveSpec(t, newSpecWithHomes(), network)
	_, err = Resolve(newSpecWithHomes("ke"), network)
	require.ErrorContains(t, err, `group "ke": has been removed`)
}

func TestHomeErrorsNameKeyAndCause(t *testing.T) {
	setHome := func(level topology.Level, group, home string) func(*Spec) {
		return func(s *Spec) { changeGroup(s, level, group, func(router *RouterSpec) { router.Home = home }) }
	}
	previous := resolveSpec(t, newSpecWithHomes("ke"), nil)
	for expected, change := range map[string]func(*Spec){
		"home: only a spine or a lighthouse has one":  setHome(topology.Relay, "ke", "ke"),
		"omit the key for the global home":            setHome(topology.Spine, "a", "global"),
		`home "kenya": is not the group of any relay`: setHome(topology.Spine, "ke", "kenya"),
		`home "global": has no spine group`:           setHome(topology.Spine, "a", "ke"),
		"needs 2 global lighthouse groups":            setHome(topology.Lighthouse, "b", "ke"),
		`home "ke": has no spine group`:               func(s *Spec) { removeGroup(s, topology.Spine, "ke") },
		`group "ke": its lighthouses have the homes`:  func(s *Spec) { s.Routers[len(s.Routers)-1].Home = "" },
		`home.de: no router has home = "de"`:          func(s *Spec) { s.SetHome("de", HomeSpec{}) },
		"home.ke.removed: is true, but routers still": func(s *Spec) { s.Homes = map[string]RegionalHomeSpec{"ke": {IsRemoved: true}} },
		"have different homes and share host":         func(s *Spec) { s.Routers[0].Host, s.Routers[len(s.Routers)-1].Host = "h", "h" },
		"home.ke.turn_server 1: urls: has 0 entries":  func(s *Spec) { s.SetHome("ke", HomeSpec{TURNServers: make([]TURNServerSpec, 1)}) },
		`one lighthouse group of home "ke" must remain`: func(s *Spec) {
			changeGroup(s, topology.Lighthouse, "ke", func(router *RouterSpec) { router.Retiring = true })
		},
		"home.ke.push.gateway 1: address: 192.0.2.9:7400 is already used": func(s *Spec) {
			s.Push = newPushSpec("https://example.org")
			s.SetHome("ke", s.HomeSpec)
		},
		`group "ke": has had another home`: func(s *Spec) {
			setHome(topology.Spine, "ke", "de")(s)
			setHome(topology.Lighthouse, "ke", "de")(s)
		},
	} {
		spec := newSpecWithHomes("ke")
		change(spec)
		_, err := Resolve(spec, previous)
		require.ErrorContains(t, err, expected)
	}
}

func TestHomeTablesSurviveWritingAndHaveTypes(t *testing.T) {
	spec, path := newSpecWithHomes("ke"), filepath.Join(t.TempDir(), "topology.toml")
	spec.TURNSecretGeneration, spec.Source = 2, path
	spec.SetHome("ke", HomeSpec{TURNSecretGeneration: 3, TURNServers: []TURNServerSpec{{URLs: []string{"turn:192.0.2.1"}}}, Push: newPushSpec("https://example.org")})
	require.NoError(t, tomlfile.Write(path, spec))
	loaded, err := LoadSpec(path)
	require.NoError(t, err)
	require.Equal(t, spec, loaded)
	for text, expected := range map[string]string{
		"[home.ke]\nfinished_move = \"7\"": "home.ke.finished_move: is a string, expected an integer",
		"[home.ke]\nhandle_epoch = \"1h\"": "home.ke.handle_epoch: unknown key",
		"[[home]]\nregion = \"ke\"":        "home: is an array, expected a table",
	} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := LoadSpec(path)
		require.ErrorContains(t, err, expected)
	}
}
