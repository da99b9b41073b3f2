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

// recordRevokedPortal makes the holders of older links avoid the router with name, if it is an unlisted portal.
func (a *Authority) recordRevokedPortal(name string) {
	if request := a.state.Routers[name]; request != nil && a.getPublishedNetwork().IsUnlisted(name) {
		a.state.RevokedPortals = append(a.state.RevokedPortals, topology.HashPortalKey(request.StaticKey))
		a.state.RevokedPortals = a.state.RevokedPortals[max(len(a.state.RevokedPortals)-maxRevokedPortalCount, 0):]
	}
}

// addPortalLinks signs the links of network. After the removal of the last set it empties the file.
func (a *Authority) addPortalLinks(documents map[string][]byte, network *topologyfile.Network, hadLinks bool) error {
	if len(network.PortalLinks) == 0 && !hadLinks {
		return nil
	}
	var contents []byte
	for _, name := range slices.Sorted(maps.Keys(network.PortalLinks)) {
		link, err := portallink.Sign(a.getSigner(), network.PortalLinks[name])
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
