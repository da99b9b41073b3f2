package authority

import (
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// PortalLinksFile has a row with the name and the link of each set of unlisted portals. It is secret.
const PortalLinksFile = "portal-links.txt"

// maxRevokedPortalCount bounds what the revocations add to the directory.
const maxRevokedPortalCount = 64

// findPortalDigest returns the digest of the static key of the router with name, or zero if that cannot be an unlisted portal. A router
// that the network does not know may have been one between a backup and its recovery.
func (a *Authority) findPortalDigest(name string) topology.PortalKeyDigest {
	network := a.getPublishedNetwork()
	switch request, node := a.state.Routers[name], network.FindNode(name); {
	case !network.MayBeUnlisted(name):
		return topology.PortalKeyDigest{}
	case request != nil:
		return topology.HashPortalKey(request.StaticKey)
	case node != nil:
		return node.StaticKeyDigest
	default:
		return a.state.AbsentPortalDigests[name]
	}
}

// addRevokedPortals makes the holders of older links avoid the portals with digests. It ignores a digest that is zero.
func (a *Authority) addRevokedPortals(digests ...topology.PortalKeyDigest) {
	for _, digest := range digests {
		if digest != (topology.PortalKeyDigest{}) && !slices.Contains(a.state.RevokedPortals, digest) {
			a.state.RevokedPortals = append(a.state.RevokedPortals, digest)
		}
	}
	a.state.RevokedPortals = a.state.RevokedPortals[max(len(a.state.RevokedPortals)-maxRevokedPortalCount, 0):]
}

// recoverRevokedPortals adopts the revocations in the directories of bundles that previous does not include. bundles is sorted by version.
func (a *Authority) recoverRevokedPortals(previous *topologyfile.Network, bundles []InstalledBundle) {
	var digests []topology.PortalKeyDigest
	for _, installed := range bundles {
		if installed.directory != nil && !previous.Includes(installed.view) {
			digests = append(digests, installed.directory.Directory.RevokedPortals...)
		}
	}
	a.addRevokedPortals(digests...)
}

// addPortalLinks signs the links of network. After the removal of the last set it empties the file.
func (a *Authority) addPortalLinks(documents map[string][]byte, network *topologyfile.Network, hadLinks bool) error {
	if len(network.PortalLinks) == 0 && !hadLinks {
		return nil
	}
	var contents []byte
	for _, name := range slices.Sorted(maps.Keys(network.PortalLinks)) {
		link, err := portallink.Sign(a.getSigner(), network.PortalLinks[name], network.Authorities...)
		if err != nil {
			return fmt.Errorf("unlisted set %q: %w", name, err)
		}
		contents = fmt.Appendf(contents, "%s\t%s\n", name, link.Format())
	}
	documents[PortalLinksFile] = contents
	return nil
}

func listPortalLinkChanges(previous, next *topologyfile.Network) (changes []string) {
	for _, name := range slices.Sorted(maps.Keys(previous.PortalLinks)) {
		if next.PortalLinks[name] == nil {
			changes = append(changes, fmt.Sprintf("unlisted set %s has no portal left: its members need another link", name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(next.PortalLinks)) {
		if next.PortalLinks[name].Version == next.Version {
			changes = append(changes, fmt.Sprintf("unlisted set %s has a new link in %s", name, PortalLinksFile))
		}
	}
	return changes
}
