package cluster

import (
	"os"
	"strings"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/protocol/portallink"
)

// GetPortalLinksPath returns the path of the authority's file of portal links.
func (m *Manifest) GetPortalLinksPath() string { return m.getSharedPath(authority.PortalLinksFile) }

// ListPortalLinks returns the link of each set of unlisted portals, by the set's name in ascending order.
func (m *Manifest) ListPortalLinks() (links []*portallink.Link) {
	contents, _ := os.ReadFile(m.GetPortalLinksPath()) // A cluster without unlisted portals has no such file.
	for line := range strings.Lines(string(contents)) {
		if link, _, err := portallink.Parse(line); err == nil {
			links = append(links, link)
		}
	}
	return links
}
