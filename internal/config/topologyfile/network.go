package topologyfile

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// Network is one version of the whole topology, with its IDs and public keys. Only the authority
// holds it. It is stored as JSON, so its field names are a format.
type Network struct {
	Version uint64
	// DirectoryVersion is the Version at which the directory last changed.
	DirectoryVersion uint64
	// OldestDirectoryVersion is topology.Bootstrap.OldestVersion.
	OldestDirectoryVersion uint64 `json:",omitempty"`
	// OldestRegionalVersion is that of topology.Bootstrap. A publication without a regional home leaves it zero.
	OldestRegionalVersion uint64 `json:",omitempty"`
	// SignedDirectory is what portals serve, and DirectoryKey and MemberPasses belong to it. A version that had cleartext portals has none of them.
	SignedDirectory []byte                `json:",omitempty"`
	DirectoryKey    topology.DirectoryKey `json:",omitzero"`
	MemberPasses    []topology.MemberPass `json:",omitempty"`
	Authorities     []ed25519.PublicKey
	HandleEpoch     time.Duration
	// Groups holds the lighthouse groups, the spine groups and, at level Relay, the regions.
	Groups []Group
	Nodes  []Node
	// HomeState is that of the global home, and Homes has the regional ones, removed ones included.
	HomeState
	Homes          map[topology.Home]*HomeState `json:",omitempty"`
	RevokedMembers [][32]byte
	Revocations    topology.RevocationView
	// RevokedRouters is topology.KeyHistory.RevokedRouters.
	RevokedRouters []topology.RouterKeyDigest `json:",omitempty"`
	Issuer         Issuer                     `json:",omitzero"`
	// RevokedPortals is topology.Directory.RevokedPortals.
	RevokedPortals []topology.PortalKeyDigest `json:",omitempty"`
	// DirectoryRevocations is topology.Directory.Revocations.
	DirectoryRevocations topology.Revocations `json:",omitzero"`
	// RetiredSigners is topology.Directory.RetiredSigners.
	RetiredSigners []ed25519.PublicKey `json:",omitempty"`
	// PortalLinks holds the link of each set of unlisted portals, by the set's name.
	PortalLinks map[string]*portallink.Contents `json:",omitempty"`
	// FormerGroups and FormerNodes were in an earlier version. They keep their IDs in case they return.
	FormerGroups []Group
	FormerNodes  []Node
	// LastRouterID and LastGroupID are the highest IDs ever assigned.
	LastRouterID topology.RouterID
	LastGroupID  map[topology.Level]topology.GroupID
}

// Group is a set of routers that share a secret.
type Group struct {
	Level topology.Level
	Name  string
	Key   topology.GroupKey
	Home  topology.Home `json:",omitempty"`
	// Lineage is kept for each group, because a restored authority recovers each group's state separately.
	Lineage topology.Lineage
}

// getGroupLevel returns the level of a router's Group: a portal belongs to its region's.
func getGroupLevel(level topology.Level) topology.Level { return max(level, topology.Relay) }

func (g *Group) hasMember(router *topology.Router) bool {
	return g.Level == getGroupLevel(router.Level) && g.Key.ID == router.Group
}

// Node is one router of a Network.
type Node struct {
	topology.Router
	Spec RouterSpec
	// StaticKey is the public X25519 key of a portal.
	StaticKey [32]byte
	// Revoked marks a router that awaits a new key. It has none meanwhile, and phones do not see it.
	Revoked bool
}

// getFormerEntry omits the addresses, which the authority has no reason to keep.
func (n *Node) getFormerEntry() Node {
	return Node{
		Router: topology.Router{ID: n.ID, Name: n.Name, Level: n.Level, Group: n.Group, Home: n.Home},
		Spec:   RouterSpec{Name: n.Name, Level: n.Level, Group: n.Spec.Group, Home: n.Spec.Home, UnlistedSet: n.Spec.UnlistedSet},
	}
}

// Resolve validates spec and returns the version that follows previous, which is nil for the first.
// Routers and groups keep their IDs by name, also while a version omits them, and as few slots as
// possible move. The caller fills in Authorities, RevokedMembers, the lineages and the keys, and then calls SignDirectory.
func Resolve(spec *Spec, previous *Network) (*Network, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	if previous == nil {
		previous = &Network{HandleEpoch: spec.HandleEpoch.Duration}
	}
	network := &Network{
		Version: previous.Version + 1, HandleEpoch: spec.HandleEpoch.Duration,
		LastRouterID: previous.LastRouterID, LastGroupID: map[topology.Level]topology.GroupID{}, RevokedRouters: slices.Clone(previous.RevokedRouters),
	}
	maps.Copy(network.LastGroupID, previous.LastGroupID)
	for _, router := range spec.Routers {
		if err := network.addNode(router, previous); err != nil {
			return nil, fmt.Errorf("%s: %w", spec.Source, err)
		}
	}
	network.keepConsistentIDs(previous)
	err := network.assignGroupHomes(previous)
	if err == nil { // The other steps need the home of every node.
		err = cmp.Or(network.checkSuccession(previous), network.checkUnlistedSets(previous), network.resolveHomes(spec, previous))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", spec.Source, err)
	}
	return network, nil
}

// findDistinctSpineID returns the lowest ID from first on that shares no element of a topology.GroupSet with a spine group of groups,
// or first if there is none. Phones could not leave a failed group for one that a health report does not tell apart from it.
func findDistinctSpineID(first topology.GroupID, groups []Group) topology.GroupID {
	var used topology.GroupSet
	for _, group := range groups {
		if group.Level == topology.Spine {
			used.Add(group.Key.ID)
		}
	}
	for id := first; id >= first && used != math.MaxUint32; id++ {
		if !used.Contains(id) {
			return id
		}
	}
	return first
}

// listAlternativeSpineGroups returns the groups that a relay may have beside a new spine group of home. No relay has those of two regional homes.
func (n *Network) listAlternativeSpineGroups(home string, previous *Network) (groups []Group) {
	for _, network := range []*Network{n, previous} {
		for index := range network.Nodes {
			if node := &network.Nodes[index]; node.Level == topology.Spine && (home == "" || node.Spec.Home == "" || node.Spec.Home == home) {
				groups = append(groups, Group{Level: topology.Spine, Key: topology.GroupKey{ID: node.Group}})
			}
		}
	}
	return groups
}

func (n *Network) addNode(spec RouterSpec, previous *Network) error {
	groupLevel := getGroupLevel(spec.Level)
	group := n.FindGroup(groupLevel, spec.Group)
	if group == nil {
		group = previous.findKnownGroup(groupLevel, spec.Group)
		if group == nil {
			if n.LastGroupID[groupLevel] == math.MaxUint16 {
				return errors.New("group: every group ID has been used")
			}
			n.LastGroupID[groupLevel]++
			if groupLevel == topology.Spine {
				n.LastGroupID[groupLevel] = findDistinctSpineID(n.LastGroupID[groupLevel], n.listAlternativeSpineGroups(spec.Home, previous))
			}
			group = &Group{Level: groupLevel, Name: spec.Group, Key: topology.GroupKey{ID: n.LastGroupID[groupLevel]}}
		}
		n.Groups = append(n.Groups, *group)
	}
	router := topology.Router{Name: spec.Name, Level: spec.Level, Group: group.Key.ID, Address: spec.Address}
	if spec.IsUnlisted() {
		router.UnlistedSet = uint32(portallink.DeriveSetID(spec.UnlistedSet))
	}
	switch old := previous.findKnownNode(spec.Name); {
	case old == nil:
		n.LastRouterID++
		router.ID = n.LastRouterID
	case old.Level != spec.Level || old.Group != router.Group:
		return fmt.Errorf("router %q: is a %s of group %q and holds what that role may know; its new role needs a new name and key",
			spec.Name, old.Level, old.Spec.Group)
	default:
		router.ID = old.ID
	}
	n.Nodes = append(n.Nodes, Node{Router: router, Spec: spec})
	return nil
}

// contradicts reports whether two groups have the same name or the same ID, but not both.
func (g *Group) contradicts(other Group) bool {
	return g.Level == other.Level && (g.Name == other.Name) != (g.Key.ID == other.Key.ID)
}

// keepConsistentIDs records the other routers and groups of previous as former ones, unless n has given
// their IDs to others.
func (n *Network) keepConsistentIDs(previous *Network) {
	for _, old := range slices.Concat(previous.Groups, previous.FormerGroups) {
		if group := n.FindGroup(old.Level, old.Name); group != nil {
			group.Lineage = old.Lineage
		} else if !slices.ContainsFunc(n.Groups, old.contradicts) {
			n.FormerGroups = append(n.FormerGroups, old)
		}
	}
	for _, old := range slices.Concat(previous.Nodes, previous.FormerNodes) {
		group := n.findKnownGroup(getGroupLevel(old.Level), old.Spec.Group)
		if group != nil && group.hasMember(&old.Router) && !n.hasIDOrName(&old) {
			n.FormerNodes = append(n.FormerNodes, old.getFormerEntry())
		}
	}
}

func (n *Network) hasIDOrName(other *Node) bool {
	return slices.ContainsFunc(n.Nodes, func(node Node) bool { return node.ID == other.ID || node.Name == other.Name })
}

// checkSuccession refuses the changes that would lose bindings or invalidate every handle.
func (n *Network) checkSuccession(previous *Network) error {
	if n.HandleEpoch != previous.HandleEpoch {
		return fmt.Errorf("handle_epoch: is %s, but the network's key chains count epochs of %s", n.HandleEpoch, previous.HandleEpoch)
	}
	for _, pair := range [][2]*Network{{n, previous}, {previous, n}} {
		for _, node := range pair[0].Nodes {
			if node.Level != topology.Lighthouse || pair[1].FindNode(node.Name) != nil || pair[1].FindGroup(topology.Lighthouse, node.Spec.Group) == nil {
				continue
			}
			return fmt.Errorf("router %q: the members of lighthouse group %q are fixed; a replacement machine keeps the name, with a new address and key",
				node.Name, node.Spec.Group)
		}
	}
	return nil
}

// AddRevokedRouters adds the digests that RevokedRouters lacks.
func (n *Network) AddRevokedRouters(digests ...topology.RouterKeyDigest) {
	for _, digest := range digests {
		if !slices.Contains(n.RevokedRouters, digest) {
			n.RevokedRouters = append(n.RevokedRouters, digest)
		}
	}
}

// FindNode returns the router with the name, or nil.
func (n *Network) FindNode(name string) *Node { return findNode(n.Nodes, name) }

func (n *Network) findKnownNode(name string) *Node {
	return cmp.Or(n.FindNode(name), findNode(n.FormerNodes, name))
}

func findNode(nodes []Node, name string) *Node {
	if index := slices.IndexFunc(nodes, func(node Node) bool { return node.Name == name }); index >= 0 {
		return &nodes[index]
	}
	return nil
}

// FindGroup returns the group with the level and name, or nil.
func (n *Network) FindGroup(level topology.Level, name string) *Group {
	return findGroup(n.Groups, level, name)
}

func (n *Network) findKnownGroup(level topology.Level, name string) *Group {
	return cmp.Or(n.FindGroup(level, name), findGroup(n.FormerGroups, level, name))
}

func findGroup(groups []Group, level topology.Level, name string) *Group {
	if index := slices.IndexFunc(groups, func(group Group) bool { return group.Level == level && group.Name == name }); index >= 0 {
		return &groups[index]
	}
	return nil
}

func (n *Network) listGroupKeys(level topology.Level, home topology.Home) []topology.GroupKey {
	var keys []topology.GroupKey
	for _, group := range n.Groups {
		if group.Level == level && group.Home == home {
			keys = append(keys, group.Key)
		}
	}
	return keys
}
