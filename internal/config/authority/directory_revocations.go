package authority

import (
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// assignDirectoryRevocations adds the revocations of network to those of the last publication. It must follow assignGroupKeys.
// A revocation whose scope is unknown concerns all members.
func (a *Authority) assignDirectoryRevocations(network *topologyfile.Network) {
	previous := a.getPublishedNetwork()
	revocations := previous.DirectoryRevocations
	// An earlier release has recorded none, so any of its directories may have followed a revocation.
	isRecorded := revocations.OldestVersion != 0
	revocations.OldestVersion = cmp.Or(revocations.OldestVersion, previous.DirectoryVersion, previous.Version, 1)
	concernsAll := retiresAuthorityKey(previous, network) || revokesIssuerKey(previous, network)
	revokeHome := func(home topology.Home) {
		revocations = revocations.Merge(topology.Revocations{Homes: []topology.HomeRevocation{{Home: home, Version: network.Version}}})
	}
	revokeGroup := func(level topology.Level, id topology.GroupID, home topology.Home) {
		switch {
		case level == topology.Relay && previous.HasHome(topology.Home(id)):
			revokeHome(topology.Home(id))
		case level == topology.Relay: // Such a region serves no phone without the core, which refuses a revoked relay.
		case home.IsRegional():
			revokeHome(home)
		default:
			concernsAll = true
		}
	}
	for _, digest := range network.RevokedRouters[len(previous.RevokedRouters):] {
		switch node := findNodeByKeyDigest(previous, digest); {
		case node != nil && node.Level != topology.Portal:
			revokeGroup(node.Level, node.Group, node.Home)
		case node != nil && node.Spec.IsUnlisted(): // It is in network.RevokedPortals.
		case node != nil && node.StaticKey != [32]byte{}:
			revocations = revocations.Merge(topology.Revocations{Portals: []topology.PortalKeyDigest{topology.HashPortalKey(node.StaticKey)}})
		default:
			concernsAll = true
		}
	}
	for _, group := range network.Groups {
		// A staged rotation replaces an exposed key in a later version than that of the revocation.
		secrets := a.state.Secrets[getGroupPath(group.Level, group.Name)]
		if isPending := secrets.getNextStage() == StageActivate; isPending && !isRecorded {
			secrets.IsExposed = true
		} else if !isPending && secrets.IsExposed {
			secrets.IsExposed = false
			revokeGroup(group.Level, group.Key.ID, group.Home)
		}
	}
	for _, id := range previous.ListHomes() {
		old, next := previous.GetHome(id), network.GetHome(id)
		if old.Slots != nil && (next.Slots == nil || next.TURNSecret.Generation != old.TURNSecret.Generation || next.PushSecret.Generation != old.PushSecret.Generation) {
			revokeHome(id)
		}
	}
	if len(revocations.Portals) > maxRevokedPortalCount {
		concernsAll, revocations.Portals = true, revocations.Portals[len(revocations.Portals)-maxRevokedPortalCount/2:]
	}
	if concernsAll {
		revocations.OldestVersion = network.Version
	}
	network.DirectoryRevocations = revocations
}

func findNodeByKeyDigest(network *topologyfile.Network, digest topology.RouterKeyDigest) *topologyfile.Node {
	if index := slices.IndexFunc(network.Nodes, func(node topologyfile.Node) bool { return topology.HashRouterKey(node.PublicKey) == digest }); index >= 0 {
		return &network.Nodes[index]
	}
	return nil
}

// recoverDirectoryRevocations adopts those in the directories of bundles. Each version that no such directory covers counts as a revocation.
func (a *Authority) recoverDirectoryRevocations(previous *topologyfile.Network, bundles []InstalledBundle) {
	network, revocations := a.state.Network, previous.DirectoryRevocations
	oldestVersion := network.Version
	for _, installed := range bundles {
		if installed.directory == nil {
			continue
		}
		directory := installed.directory.Directory
		revocations = revocations.Merge(directory.Revocations)
		if installed.view.Version == network.Version {
			oldestVersion = cmp.Or(directory.Revocations.OldestVersion, directory.Version)
		}
	}
	network.DirectoryRevocations = revocations.Merge(topology.Revocations{OldestVersion: oldestVersion})
}
