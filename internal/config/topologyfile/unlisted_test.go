package topologyfile

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// unlistedIndex is that of the first unlisted portal of newUnlistedSpec.
const unlistedIndex = 9

func newUnlistedSpec(t *testing.T) *Spec {
	spec := newSpec(t, "minimal")
	spec.GenerateUnlistedSets(2)
	for index := unlistedIndex; index < len(spec.Routers); index++ {
		spec.Routers[index].WebSocketURL, spec.Routers[index].WebSocketIP = fmt.Sprintf("wss://WWW%d.example.org:443", index), netip.AddrFrom4([4]byte{203, 0, 113, byte(index)})
	}
	require.NoError(t, spec.Validate())
	return spec
}

func TestValidateRefusesUnlistedPortal(t *testing.T) {
	const first, otherSet = unlistedIndex, unlistedIndex + unlistedSetSize
	for expected, change := range map[string]func(routers []RouterSpec){
		"serves only WebSockets":           func(r []RouterSpec) { r[first].UDP = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1")} },
		"expected a URL without a path":    func(r []RouterSpec) { r[first].WebSocketURL += "/secret" },
		`websocket_url: is ""`:             func(r []RouterSpec) { r[first].WebSocketURL = "" },
		"needs its public IP address":      func(r []RouterSpec) { r[first].WebSocketIP = netip.Addr{} },
		"is a wildcard address":            func(r []RouterSpec) { r[first].WebSocketIP = netip.IPv4Unspecified() },
		"needs a portal with unlisted_set": func(r []RouterSpec) { r[portalIndex].WebSocketIP = r[first].WebSocketIP },
		"only a portal has it":             func(r []RouterSpec) { r[relayIndex].UnlistedSet = "a" },
		`unlisted_set: "A" must be`:        func(r []RouterSpec) { r[first].UnlistedSet = "A" },
		"is 1, expected 2 to 4":            func(r []RouterSpec) { r[first].Retiring, r[first+1].Retiring = true, true },
		"is 5, expected 2 to 4":            func(r []RouterSpec) { r[otherSet].UnlistedSet, r[otherSet+1].UnlistedSet = "set-1", "set-1" },
		"needs a listed portal":            func(r []RouterSpec) { r[portalIndex].Retiring, r[portalIndex+1].Retiring = true, true },
		"share host www9.example.org":      func(r []RouterSpec) { r[otherSet].WebSocketURL = "wss://www9.example.org/" },
		"share host 198.18.0.5":            func(r []RouterSpec) { r[first].WebSocketIP = netip.MustParseAddr("198.18.0.5") },
	} {
		spec := newUnlistedSpec(t)
		change(spec.Routers)
		require.ErrorContains(t, spec.Validate(), expected)
	}
	spec := newUnlistedSpec(t)
	spec.TURNServers = []TURNServerSpec{{URLs: []string{"turn:203.0.113.9:3478"}}}
	require.ErrorContains(t, spec.Validate(), "with a TURN server")
}

func TestOnlyItsOwnViewAndLinkHaveAnUnlistedPortal(t *testing.T) {
	spec := newUnlistedSpec(t)
	network, err := Resolve(spec, nil)
	require.NoError(t, err)
	network.DerivePortalLinks(spec, new(Network))
	require.Len(t, network.GetDirectory().Regions[0].Portals, 2)
	require.Equal(t, "www9.example.org", network.PortalLinks["set-1"].Portals[0].Host)
	for index := range network.Nodes {
		view := network.GetView(&network.Nodes[index])
		require.Equal(t, index >= unlistedIndex, view.Unlisted != nil)
		for _, neighbor := range view.Neighbors {
			require.True(t, neighbor.Level != topology.Portal || view.Self.Level == topology.Relay && neighbor.Address == "")
		}
	}

	next, err := Resolve(spec, network)
	require.NoError(t, err)
	next.Nodes[unlistedIndex].Revoked = true
	next.DerivePortalLinks(spec, network)
	require.Equal(t, network.PortalLinks["set-2"], next.PortalLinks["set-2"])
	require.Equal(t, network.PortalLinks["set-1"].Portals[1:], next.PortalLinks["set-1"].Portals)
	require.Equal(t, next.Version, next.PortalLinks["set-1"].Version)
}

func TestUnlistedSetIsPermanentAlsoAfterARemoval(t *testing.T) {
	spec := newUnlistedSpec(t)
	network, err := Resolve(spec, nil)
	require.NoError(t, err)
	moved := spec.Routers[len(spec.Routers)-1]
	spec.Routers, moved.UnlistedSet = spec.Routers[:len(spec.Routers)-1], "set-1"
	network, err = Resolve(spec, network)
	require.NoError(t, err)
	spec.Routers = append(spec.Routers, moved)
	_, err = Resolve(spec, network)
	require.ErrorContains(t, err, `unlisted_set was "set-2", and is permanent`)
}

func TestValidateRefusesUnlistedTURNServer(t *testing.T) {
	valid := UnlistedTURNSpec{Set: "set-1", URL: "turns:media.example.org:443"}
	for expected, server := range map[string]UnlistedTURNSpec{
		`set: no portal has unlisted_set = "a"`: {Set: "a", URL: valid.URL},
		"url: \"https://a\" is not a URL":       {Set: "set-2", URL: "https://a"},
		`home: "ke" has no turn_server`:         {Set: "set-2", URL: "turn:192.0.2.9", Home: "ke"},
		"repeats the set and home":              {Set: "set-1", URL: "turn:192.0.2.9"},
		"shares host media.example.org":         {Set: "set-2", URL: valid.URL},
		"shares host 192.0.2.1":                 {Set: "set-2", URL: "turn:192.0.2.1:443"},
		"shares host www9.example.org":          {Set: "set-2", URL: "turns:www9.example.org"},
	} {
		spec := newUnlistedSpec(t)
		spec.TURNServers, spec.UnlistedTURNServers = []TURNServerSpec{{URLs: []string{"turn:192.0.2.1"}}}, []UnlistedTURNSpec{valid}
		require.NoError(t, spec.Validate())
		spec.UnlistedTURNServers = append(spec.UnlistedTURNServers, server)
		require.ErrorContains(t, spec.Validate(), expected)
	}
}
