package authority

import (
	"cmp"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// HomesDirectory holds one directory for each regional home, with the files of its TURN servers and push gateways.
const HomesDirectory = "homes"

// GetHomeFile returns the path of a home's service file, relative to the output directory. region is empty for the global home.
func GetHomeFile(region, name string) string {
	if region == "" {
		return name
	}
	return filepath.Join(HomesDirectory, region, name)
}

// exposeChannelKeys makes the next publication replace the keys that the lighthouses of home share with services.
func (s *state) exposeChannelKeys(home topology.Home) {
	if home == topology.GlobalHome {
		s.HasExposedChannelKeys = true
	} else if !slices.Contains(s.ExposedHomes, home) {
		s.ExposedHomes = append(s.ExposedHomes, home)
	}
}

// findGroupHome returns the home of the current or former group with path.
func (a *Authority) findGroupHome(path string) topology.Home {
	network := a.getPublishedNetwork()
	for _, group := range slices.Concat(network.Groups, network.FormerGroups) {
		if getGroupPath(group.Level, group.Name) == path {
			return group.Home
		}
	}
	return topology.GlobalHome
}

// assignHomeSecrets gives each home its own keys, so that a seized regional router or service yields none of another home.
func (a *Authority) assignHomeSecrets(network *topologyfile.Network, spec *topologyfile.Spec) error {
	for _, id := range network.ListHomes() {
		home, previous, region := network.GetHome(id), a.getPublishedNetwork().GetHome(id), network.GetHomeRegion(id)
		if id == topology.GlobalHome && a.state.HasExposedChannelKeys || slices.Contains(a.state.ExposedHomes, id) {
			home.ChannelGeneration++
		}
		if err := cmp.Or(a.assignPushSecret(home, previous), assignTURNSecret(home, previous, spec.GetHome(region).TURNSecretGeneration)); err != nil {
			return fmt.Errorf("%s%w", topologyfile.GetKeyPrefix(region), err)
		}
	}
	a.state.HasExposedChannelKeys, a.state.ExposedHomes = false, nil
	return nil
}

func addHomeFiles(documents map[string][]byte, network *topologyfile.Network) error {
	for _, id := range network.ListHomes() {
		home, region := network.GetHome(id), network.GetHomeRegion(id)
		if len(home.TURNServers) > 0 {
			documents[GetHomeFile(region, TURNSecretFile)] = []byte(home.TURNSecret.Text + "\n")
		}
		if err := addPushFile(documents, home, region); err != nil {
			return err
		}
	}
	return nil
}

// getCertificateExtension returns how much longer the certificate of node lasts than those of the core. No renewal reaches a
// region that is cut off, and a cut may begin just before one is due.
func getCertificateExtension(network *topologyfile.Network, node *topologyfile.Node) time.Duration {
	if node.Home.IsRegional() || node.Level <= topology.Relay && network.HasHome(topology.Home(node.Group)) {
		return timing.MaxCutDuration
	}
	return 0
}

// addHomePrefix marks each of lines as one about the home of region.
func addHomePrefix(region string, lines []string) []string {
	for index := 0; index < len(lines) && region != ""; index++ {
		lines[index] = fmt.Sprintf("home %s: %s", region, lines[index])
	}
	return lines
}

func listHomeChanges(previous, next *topologyfile.Network) (changes []string) {
	for _, id := range next.ListHomes() {
		home, region := next.GetHome(id), next.GetHomeRegion(id)
		switch {
		case id.IsRegional() && next.HasHome(id) && !previous.HasHome(id):
			changes = append(changes, fmt.Sprintf("add home %s: invitations can offer it once its routers are ready", region))
			if len(home.TURNServers) == 0 {
				changes = append(changes, fmt.Sprintf("home %s has no TURN server of its own: its members have only direct media", region))
			}
			if home.Push == nil {
				changes = append(changes, fmt.Sprintf("home %s has no push gateway of its own: no call wakes its members", region))
			}
			for index := range next.Nodes {
				node := &next.Nodes[index]
				if _, err := netip.ParseAddrPort(node.Address); err != nil && (node.Home == id || node.Level == topology.Relay && node.Group == id.GetRegion()) {
					changes = append(changes, fmt.Sprintf("home %s: the address of %s is a host name, which must resolve inside the region during a cut", region, node.Name))
				}
			}
		case !next.HasHome(id) && previous.HasHome(id):
			changes = append(changes, fmt.Sprintf("remove home %s: its members can no longer call or be called, and need new identities", region))
		case home.Move != previous.GetHome(id).Move:
			changes = append(changes, addHomePrefix(region, []string{"move slots between lighthouse groups; start all lighthouses before you submit the update"})...)
		}
	}
	return changes
}

// listHomeServiceChanges describes the changes to the TURN servers and push gateways of all homes.
func listHomeServiceChanges(previous, next *topologyfile.Network) (changes []string) {
	for _, id := range next.ListHomes() {
		old, home, region := previous.GetHome(id), next.GetHome(id), next.GetHomeRegion(id)
		changes = append(changes, addHomePrefix(region, slices.Concat(listTURNChanges(old, home, region), listPushChanges(old, home, region)))...)
	}
	return changes
}
