package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

func TestPlacementSpreadsGroupsOverSites(t *testing.T) {
	spec, err := topologyfile.LoadSpec("full")
	require.NoError(t, err)
	var hosts []Host
	for index := range 16 {
		hosts = append(hosts, Host{Name: fmt.Sprint("host", index), Site: fmt.Sprint("site", index/4)})
	}
	usedSites, routerCounts := map[string]bool{}, map[Host]int{}
	placement, err := placeRouters(spec.Routers, hosts)
	require.NoError(t, err)
	for index, host := range placement {
		router := spec.Routers[index]
		key := fmt.Sprint(router.Level, router.Group, host.Site)
		require.False(t, usedSites[key] && router.Level != topology.Portal, key)
		usedSites[key] = true
		routerCounts[host]++
	}
	for _, host := range hosts {
		require.InDelta(t, len(spec.Routers)/len(hosts), routerCounts[host], 2)
	}
}

func TestDisposableClustersAvoidTheBlocksOfResumableOnes(t *testing.T) {
	resumable, disposable := orderBlocks(true), orderBlocks(false)
	require.ElementsMatch(t, rand.Perm(blockCount), disposable)
	require.ElementsMatch(t, resumable[:blockCount/2], disposable[blockCount/2:])
}

func TestParseCPUList(t *testing.T) {
	cpus, err := ParseCPUList("8, 0-2,1")
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2, 8}, cpus)
	for _, list := range []string{"a", "3-1", "1,", "-1", "0-99999999"} {
		_, err := ParseCPUList(list)
		require.ErrorContains(t, err, list)
	}
	require.ErrorContains(t, validateCPUs([]int{maxCPUCount - 1}), "is not among")
}

func FuzzParseCPUList(f *testing.F) {
	f.Add("0-3,8")
	f.Fuzz(func(t *testing.T, list string) {
		if cpus, err := ParseCPUList(list); err == nil {
			require.Equal(t, len(cpus), newCPUSet(cpus).Count())
		}
	})
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte(`{"format":1,"routers":[{"name":"a","level":"spine"}]}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if manifest := (Manifest{Path: "/cluster"}); manifest.decode(contents) == nil {
			for _, router := range manifest.Routers {
				require.Equal(t, "/cluster/routers/"+router.Name, router.Directory)
			}
		}
	})
}

func TestHostWithALevelRunsNoOther(t *testing.T) {
	spec, err := topologyfile.LoadSpec("small")
	require.NoError(t, err)
	var hosts []Host
	for index, level := range topology.Levels {
		host, err := ResolveHost(t.Context(), fmt.Sprintf("127.0.0.%d@east=%s", index+1, level))
		require.NoError(t, err)
		hosts = append(hosts, host)
	}
	placement, err := placeRouters(spec.Routers, hosts)
	require.NoError(t, err)
	for index, host := range placement {
		require.Equal(t, spec.Routers[index].Level, host.Level)
	}
	_, err = Generate(GenerateOptions{Hosts: hosts[1:], OutputDirectory: t.TempDir()})
	require.ErrorContains(t, err, "no host is given for the level portal")
}

func TestHostsOfACountryRunItsRoutersAndServices(t *testing.T) {
	options := GenerateOptions{Topology: "../../../workloads/regional.topology.toml", OutputDirectory: t.TempDir(), LinkAddress: DrawLinkAddress()}
	for index, role := range []string{"", "=portal:1", "=lighthouse:1", "=push_gateway", "=push_gateway:1", "=uplink:1"} {
		host, err := ResolveHost(t.Context(), fmt.Sprintf("192.0.2.%d%s", index+1, role))
		require.NoError(t, err)
		options.Hosts = append(options.Hosts, host)
	}
	network, err := Generate(options)
	require.NoError(t, err)
	directory, _, err := network.ReadDirectory()
	require.NoError(t, err)
	largest := directory.Regions[0].ID
	for _, router := range network.Routers {
		expected := "192.0.2.1"
		if router.GetLocation() == largest {
			expected = cmp.Or(map[topology.Level]string{topology.Portal: "192.0.2.2", topology.Lighthouse: "192.0.2.3"}[router.Level], expected)
		}
		require.Equal(t, expected, router.Host, router.Name)
	}
	require.Len(t, network.PushGateways, 2)
	require.Equal(t, []string{"192.0.2.4", "192.0.2.5"}, []string{network.PushGateways[0].Host, network.PushGateways[1].Host})
	require.Equal(t, directory.Regions[0].Name, network.PushGateways[1].HomeName)
	tunnel, err := network.describeTunnel("192.0.2.2")
	require.NoError(t, err)
	require.Equal(t, "192.0.2.6", tunnel.UplinkHosts[largest].Addr().String())
	require.Equal(t, "192.0.2.1", tunnel.UplinkHosts[directory.Regions[1].ID].Addr().String())

	options.LinkAddress = netip.Addr{}
	_, err = Generate(options)
	require.ErrorContains(t, err, "the level uplink needs --emulate-links")
	options.Hosts[1].Country = 11
	_, err = Generate(options)
	require.ErrorContains(t, err, "country is 11, but the topology has 10 regions")
}

func FuzzParseHost(f *testing.F) {
	for _, text := range []string{"a", " a@east=portal:1 ", "a=uplink", "a=uplink:0", "::1=push_gateway:2", "a=:1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if host, err := parseHost(text); err == nil {
			require.True(t, host.Country > 0 || host.Country == 0 && !host.IsUplink)
		}
	})
}

func TestFirstLeadersDoNotShareAHost(t *testing.T) {
	spec, err := topologyfile.LoadSpec("small")
	require.NoError(t, err)
	placement, err := placeRouters(spec.Routers, []Host{{Name: "a"}, {Name: "b"}, {Name: "c"}})
	require.NoError(t, err)
	require.NotEqual(t, placement[0], placement[topology.LighthouseGroupSize])
}
