package authority

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// recoverServers adopts the portals' settings, TURN servers, push gateways and push services of the newest bundles that previous does
// not include, so that the next publication lists what an outdated topology file would undo. bundles is sorted by version.
func (a *Authority) recoverServers(previous *topologyfile.Network, bundles []InstalledBundle) (findings []string) {
	network := a.state.Network
	bundles = slices.DeleteFunc(slices.Clone(bundles), func(installed InstalledBundle) bool { return previous.Includes(installed.view) })
	for _, installed := range bundles {
		if installed.directory != nil {
			if directory := a.decryptDirectory(installed.directory, bundles); !directory.NeedsKey {
				adoptPortalSettings(network, directory)
			} else {
				findings = append(findings, fmt.Sprintf("no key decrypts the portals in the bundle of %s, so check their addresses in the topology file", installed.view.Self.Name))
			}
		}
		if node := network.FindNode(installed.view.Self.Name); node != nil && node.Level == topology.Spine {
			node.Spec.Retiring = installed.view.IsRetiring
		}
	}
	for _, id := range network.ListHomes() {
		findings = append(findings, addHomePrefix(network.GetHomeRegion(id), recoverHomeServers(id, network.GetHome(id), previous.GetHome(id), bundles))...)
	}
	return findings
}

// decryptDirectory tries the keys that the authority derives, and those of the lighthouses, which cover a key that was added after the backup.
func (a *Authority) decryptDirectory(cache *topology.DirectoryCache, bundles []InstalledBundle) *topology.Directory {
	var keys []topology.DirectoryKey
	for _, key := range a.state.Keys.Keys {
		keys = append(keys, topology.Signer{PrivateKey: key}.DeriveDirectoryKey(cache.Directory.Version))
	}
	for _, installed := range bundles {
		if installed.view.Self.Level == topology.Lighthouse {
			keys = append(keys, installed.view.DirectoryKey)
		}
	}
	for _, key := range keys {
		if decrypted, err := cache.WithKey(key); err == nil && !decrypted.Directory.NeedsKey {
			return decrypted.Directory
		}
	}
	return cache.Directory
}

func recoverHomeServers(id topology.Home, home, previous *topologyfile.HomeState, bundles []InstalledBundle) (findings []string) {
	pushSpec := *cmp.Or(home.Push, new(topologyfile.PushSpec))
	hasPush := home.Push != nil
	for _, installed := range bundles {
		if installed.directory != nil {
			entry, _ := installed.directory.Directory.GetHome(id)
			entry = cmp.Or(entry, new(topology.HomeDirectory))
			home.TURNServers, hasPush = entry.TURNServers, entry.Push != nil
			pushSpec.Services = cmp.Or(entry.Push, new(topology.PushDirectory)).Services
		}
		if view := installed.view; view.Self.Level == topology.Lighthouse && view.Self.Home == id {
			hasPush = view.Push != nil
			if hasPush && !slices.Equal(pushSpec.ListAddresses(), view.Push.Gateways) {
				pushSpec.Gateways = nil
				for _, address := range view.Push.Gateways {
					pushSpec.Gateways = append(pushSpec.Gateways, topologyfile.PushGatewaySpec{Address: address})
				}
			}
		}
	}
	home.Push = nil
	if hasPush {
		home.Push = &pushSpec
	}
	for _, change := range listTURNServerChanges(previous, home) {
		findings = append(findings, "the topology file needs this change: "+change)
	}
	switch {
	case reflect.DeepEqual(previous.Push, home.Push):
	case hasPush:
		findings = append(findings, fmt.Sprintf("[push] needs the gateways %v and the services %v", pushSpec.ListAddresses(), pushSpec.Services))
	default:
		findings = append(findings, "the topology file needs this change: remove [push]")
	}
	return findings
}

// adoptPortalSettings replaces the settings that topologyfile.Reconstruct has taken from the topology file.
func adoptPortalSettings(network *topologyfile.Network, directory *topology.Directory) {
	entries := map[topology.RouterID]topology.PortalEntry{}
	for _, region := range directory.Regions {
		for _, entry := range region.Portals {
			entries[entry.ID] = entry
		}
	}
	for index := range network.Nodes {
		if node := &network.Nodes[index]; node.Level == topology.Portal && !node.Revoked && !node.Spec.IsUnlisted() {
			entry, isListed := entries[node.ID]
			node.Spec.Retiring = !isListed
			if isListed {
				node.Spec.UDP, node.Spec.WebSocketURL, node.Spec.WebSocketKeepsTraces = entry.Addresses, entry.WebSocketURL, entry.WebSocketKeepsTraces
			}
		}
	}
}
