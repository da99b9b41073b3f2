package authority

import (
	"cmp"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// assignDirectoryRevocations adds the revocations of network to those of the last publication. It must follow assignGroupKeys.
// A revocation whose scope is unknown concerns all members.
func (a *Authority) assignDirectoryRevocations(network *topologyfile.Network, spec *topologyfile.Spec) {
	previous := a.getPublishedNetwork()
	revocations := previous.DirectoryRevocations
	// An earlier release has recorded none, so any of its directories may have followed a revocation.
	isRecorded := revocations.OldestVersion != 0
	revocations.OldestVersion = cmp.Or(revocations.OldestVersion, previous.DirectoryVersion, previous.Version, 1)
	oldestPortalVersion, oldestRegionalVersion := revocations.GetOldestPortalVersion(), revocations.GetOldestRegionalVersion()
	if !isRecorded && len(previous.RevokedRouters) == 0 {
		oldestPortalVersion = 1
	}
	// mayOmitPortal is set if an older directory may list a portal that phones must avoid, and that revocations does not name.
	concernsAll, mayOmitPortal := revokesIssuerKey(previous, network), retiresAuthorityKey(previous, network)
	concernsCore := false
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
			concernsCore = true
		}
	}
	for _, digest := range network.RevokedRouters[len(previous.RevokedRouters):] {
		switch node := findNodeByKeyDigest(previous, digest); {
		case node != nil && node.Level != topology.Portal:
			revokeGroup(node.Level, node.Group, node.Home)
		case node != nil && node.Spec.IsUnlisted(): // It is in network.RevokedPortals.
		case node != nil && node.StaticKey != [32]byte{}:
			revocations = revocations.Merge(topology.Revocations{Portals: []topology.PortalKeyDigest{topology.HashPortalKey(node.StaticKey)}})
		case slices.Contains(a.state.RevokedFormerRouters, digest):
			concernsAll = true
		default:
			mayOmitPortal = true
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
		// The removal of the last TURN server or push gateway also raises a generation, but only the operator's own change is a revocation.
		revokesTURNSecret := next.TURNSecret.Generation != old.TURNSecret.Generation && spec.GetHome(network.GetHomeRegion(id)).TURNSecretGeneration > old.TURNSecret.Generation
		revokesPushSecret := next.PushSecret.Generation != old.PushSecret.Generation && next.Push != nil
		if old.Slots != nil && (next.Slots == nil || revokesTURNSecret || revokesPushSecret) {
			revokeHome(id)
		}
	}
	if len(revocations.Portals) > maxRevokedPortalCount {
		mayOmitPortal, revocations.Portals = true, revocations.Portals[len(revocations.Portals)-maxRevokedPortalCount/2:]
	}
	if concernsAll || mayOmitPortal {
		revocations.OldestVersion, oldestRegionalVersion = network.Version, network.Version
	} else if concernsCore {
		revocations.OldestVersion = network.Version
	}
	revocations.SetOldestRegionalVersion(oldestRegionalVersion)
	if mayOmitPortal {
		oldestPortalVersion = network.Version
	}
	revocations.SetOldestPortalVersion(oldestPortalVersion)
	network.DirectoryRevocations = revocations
}

// revokeFormerRouter records the revocation of key, if the router with name has left the topology. The next publication names
// a listed portal, because older files still list it.
func (a *Authority) revokeFormerRouter(name string, key [32]byte) {
	network, request := a.getPublishedNetwork(), a.state.Routers[name]
	index := slices.IndexFunc(network.FormerNodes, func(node topologyfile.Node) bool { return node.Name == name })
	// A recovered authority must publish the same revocation of an unlisted portal, although it may not know that one's level.
	if index < 0 || network.FormerNodes[index].Spec.IsUnlisted() {
		return
	}
	if network.FormerNodes[index].Level == topology.Portal {
		if request == nil {
			return
		}
		revoked := topology.Revocations{Portals: []topology.PortalKeyDigest{topology.HashPortalKey(request.StaticKey)}}
		network.DirectoryRevocations = network.DirectoryRevocations.Merge(revoked)
	}
	a.state.RevokedFormerRouters = append(a.state.RevokedFormerRouters, topology.HashRouterKey(key))
}

// recoverStaticKeys gives the recovered portals the keys by which a revocation names them. No view has those.
func (a *Authority) recoverStaticKeys(previous *topologyfile.Network, bundles []InstalledBundle, sourceVersions topologyfile.SourceVersions) {
	type portalVersion struct {
		id      topology.RouterID
		version uint64
	}
	keys := map[portalVersion][32]byte{}
	for _, installed := range bundles {
		if installed.directory == nil || previous.Includes(installed.view) {
			continue
		}
		for _, region := range a.decryptDirectory(installed.directory, bundles).Regions {
			for _, portal := range region.Portals {
				keys[portalVersion{portal.ID, installed.view.Version}] = portal.PublicKey
			}
		}
	}
	for index := range a.state.Network.Nodes {
		node := &a.state.Network.Nodes[index]
		if old := previous.FindNode(node.Name); old != nil && old.PublicKey == node.PublicKey {
			node.StaticKey = old.StaticKey
		}
		node.StaticKey = cmp.Or(node.StaticKey, keys[portalVersion{node.ID, sourceVersions[node.Name]}])
	}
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
			oldestVersion = directory.Version
			if directory.Revocations.OldestVersion != 0 { // It states all revocations up to that version.
				oldestVersion = 0
			}
		}
	}
	network.DirectoryRevocations = revocations.Merge(topology.Revocations{OldestVersion: oldestVersion})
}
