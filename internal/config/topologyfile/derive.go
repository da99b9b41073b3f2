package topologyfile

import (
	"crypto/ed25519"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// GetView returns what node may know: itself and its neighbors.
func (n *Network) GetView(node *Node) *topology.View {
	view := &topology.View{Version: n.Version, Self: node.Router, Authorities: n.Authorities, HandleEpoch: n.HandleEpoch}
	for index := range n.Nodes {
		view.IsAdded = view.IsAdded || !n.Nodes[index].Revoked && n.Nodes[index].AddedVersion < node.AddedVersion
		if other := &n.Nodes[index].Router; node.IsNeighbor(other) {
			view.Neighbors = append(view.Neighbors, *other)
		}
	}
	group := n.FindGroup(getGroupLevel(node.Level), node.Spec.Group)
	view.Lineage, view.GroupName, view.IsRetiring = group.Lineage, group.Name, n.isRetiring(node)
	view.KeyHistory.RevokedRouters, view.Unlisted = n.RevokedRouters, node.Spec.getUnlistedView()
	if node.Level != topology.Portal {
		view.KeyGeneration = group.Key.Generation
	}
	if node.Level == topology.Portal && node.IsListed() {
		view.Portal = new(node.getPortalEntry())
	}
	if node.Level == topology.Portal {
		for _, pass := range n.MemberPasses {
			view.MemberPasses = append(view.MemberPasses, pass.DeriveNext().DeriveNext())
		}
	}
	if node.Level == topology.Spine {
		view.MemberPasses = n.MemberPasses
	}
	if node.Level == topology.Lighthouse {
		view.DirectoryKey = n.DirectoryKey
		home := n.GetHome(node.Home)
		view.Slots, view.Move, view.InitialSlots, view.IntermediateSlots = home.Slots, home.Move, home.InitialSlots, home.IntermediateSlots
		view.TURNSecret, view.Push, view.ChannelGeneration = home.TURNSecret, home.getPushView(), home.ChannelGeneration
		view.RevokedMembers, view.Revocations, view.KeyHistory = n.RevokedMembers, n.Revocations, *n.getKeyHistory(node.Home)
		switch {
		case n.Issuer.View == nil:
		case node.Home == topology.GlobalHome:
			view.Issuer, view.IssuerHasRoster = n.Issuer.View, new(n.Issuer.HasRoster)
		default:
			view.IssuerKeys = n.Issuer.View.SigningKeys
		}
	}
	return view
}

func (n *Network) getKeyHistory(home topology.Home) *topology.KeyHistory {
	secret := &n.GetHome(home).PushSecret
	return &topology.KeyHistory{
		RevokedRouters: n.RevokedRouters, IssuerGeneration: n.Issuer.KeyGeneration, OldestIssuerGeneration: n.Issuer.OldestKeyGeneration,
		PushGeneration: secret.Generation, PushSalt: secret.Salt,
	}
}

// isRetiring includes the relays of a region whose portals all retire.
func (n *Network) isRetiring(node *Node) bool {
	return node.Spec.Retiring || node.Level == topology.Relay && !slices.ContainsFunc(n.Nodes, func(other Node) bool {
		return other.Level == topology.Portal && other.Group == node.Group && !other.Spec.Retiring
	})
}

// SignDirectory signs the directory that follows the signed one previous, which may be nil, and records it in the network.
// Spines accept the pass of each of the private keys authorities, because phones keep theirs while they sleep.
func (n *Network) SignDirectory(signer topology.Signer, authorities []ed25519.PrivateKey, previous []byte) (*topology.DirectoryCache, error) {
	n.DirectoryVersion = n.Version
	cache, err := signer.SignDirectory(n.GetDirectory(), previous)
	if err != nil {
		return nil, err
	}
	n.DirectoryVersion, n.SignedDirectory, n.DirectoryKey, n.MemberPasses = cache.Directory.Version, cache.GetSigned(), cache.Directory.Key, nil
	for _, authority := range authorities {
		n.MemberPasses = append(n.MemberPasses, topology.DeriveMemberPass(authority))
	}
	return cache, nil
}

// GetDirectory returns what members may know.
func (n *Network) GetDirectory() *topology.Directory {
	global := n.getHomeDirectory(topology.GlobalHome)
	directory := &topology.Directory{
		Version: n.DirectoryVersion, Authorities: n.Authorities, HandleEpoch: n.HandleEpoch, Issuer: n.Issuer.Directory,
		Spines: global.Spines, Lighthouses: global.Lighthouses, Slots: global.Slots,
		TURNServers: global.TURNServers, TURNGeneration: global.TURNGeneration, Push: global.Push, RevokedPortals: n.RevokedPortals,
		Revocations: n.DirectoryRevocations, RetiredSigners: n.RetiredSigners,
	}
	for _, id := range n.ListRegionalHomes() {
		directory.Homes = append(directory.Homes, n.getHomeDirectory(id))
	}
	for _, group := range n.Groups {
		if group.Level != topology.Relay {
			continue
		}
		region := topology.Region{ID: group.Key.ID, Name: group.Name, KeyGeneration: group.Key.Generation}
		for index := range n.Nodes {
			if node := &n.Nodes[index]; node.Level == topology.Portal && node.Group == region.ID && node.IsListed() {
				region.Portals = append(region.Portals, node.getPortalEntry())
			}
		}
		if len(region.Portals) > 0 {
			directory.Regions = append(directory.Regions, region)
		}
	}
	return directory
}

func (n *Node) getPortalEntry() topology.PortalEntry {
	return topology.PortalEntry{
		ID: n.ID, Addresses: n.Spec.UDP, PublicKey: n.StaticKey, WebSocketURL: n.Spec.WebSocketURL, WebSocketKeepsTraces: n.Spec.WebSocketKeepsTraces,
	}
}

func (n *Network) getHomeDirectory(id topology.Home) topology.HomeDirectory {
	home := n.GetHome(id)
	spines := slices.DeleteFunc(n.listGroupKeys(topology.Spine, id), func(key topology.GroupKey) bool {
		return !slices.ContainsFunc(n.Nodes, func(node Node) bool { return node.Level == topology.Spine && node.Group == key.ID && node.IsListed() })
	})
	return topology.HomeDirectory{
		ID: id, Name: n.GetHomeRegion(id), Spines: spines, Lighthouses: n.listGroupKeys(topology.Lighthouse, id), Slots: home.Slots,
		TURNServers: home.TURNServers, TURNGeneration: home.TURNSecret.Generation, Push: home.getPushDirectory(),
	}
}

// IsListed reports whether the directory offers the router to phones.
func (n *Node) IsListed() bool { return !n.Revoked && !n.Spec.Retiring && !n.Spec.IsUnlisted() }
