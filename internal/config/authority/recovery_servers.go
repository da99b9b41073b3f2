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
	pushSpec := *cmp.Or(network.Push, new(topologyfile.PushSpec))
	hasPush := network.Push != nil
	for _, installed := range bundles {
		if previous.Includes(installed.view) {
			continue
		}
		if directory := installed.directory; directory != nil {
			adoptPortalSettings(network, directory)
			network.TURNServers, hasPush = directory.TURNServers, directory.Push != nil
			pushSpec.Services = cmp.Or(directory.Push, new(topology.PushDirectory)).Services
		}
		if node := network.FindNode(installed.view.Self.Name); node != nil && node.Level == topology.Spine {
			node.Spec.Retiring = installed.view.IsRetiring
		}
		if view := installed.view; view.Self.Level == topology.Lighthouse {
			hasPush = view.Push != nil
			if hasPush && !slices.Equal(pushSpec.ListAddresses(), view.Push.Gateways) {
				pushSpec.Gateways = nil
				for _, address := range view.Push.Gateways {
					pushSpec.Gateways = append(pushSpec.Gateways, topologyfile.PushGatewaySpec{Address: address})
				}
			}
		}
	}
	network.Push = nil
	if hasPush {
		network.Push = &pushSpec
	}
	for _, change := range listTURNServerChanges(previous, network) {
		findings = append(findings, "the topology file needs this change: "+change)
	}
	switch {
	case reflect.DeepEqual(previous.Push, network.Push):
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
		if node := &network.Nodes[index]; node.Level == topology.Portal && !node.Revoked {
			entry, isListed := entries[node.ID]
			node.Spec.Retiring = !isListed
			if isListed {
				node.Spec.UDP, node.Spec.WebSocketURL, node.Spec.WebSocketKeepsTraces = entry.Addresses, entry.WebSocketURL, entry.WebSocketKeepsTraces
			}
		}
	}
}
