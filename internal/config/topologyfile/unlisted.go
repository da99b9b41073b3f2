package topologyfile

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// unlistedSetSize is the number of portals in a generated set.
const unlistedSetSize = 3

// IsUnlisted reports whether the router is an unlisted portal.
func (r *RouterSpec) IsUnlisted() bool { return r.UnlistedSet != "" }

// GetWebSocketIP returns WebSocketIP, or else the host of WebSocketURL if that is an IP address.
func (r *RouterSpec) GetWebSocketIP() netip.Addr {
	if parsed, err := url.Parse(r.WebSocketURL); err == nil && !r.WebSocketIP.IsValid() {
		ip, _ := netip.ParseAddr(parsed.Hostname())
		return ip.Unmap()
	}
	return r.WebSocketIP.Unmap()
}

// getWebSocketHost returns the host of a valid WebSocketURL, with its port unless that is 443.
func (r *RouterSpec) getWebSocketHost() string {
	parsed, err := url.Parse(r.WebSocketURL)
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(strings.ToLower(parsed.Host), ":443")
}

func (r *RouterSpec) getUnlistedView() *topology.UnlistedView {
	if !r.IsUnlisted() {
		return nil
	}
	return &topology.UnlistedView{Set: r.UnlistedSet, WebSocketURL: r.WebSocketURL, WebSocketIP: r.GetWebSocketIP(), WebSocketKeepsTraces: r.WebSocketKeepsTraces}
}

// validateUnlisted checks the keys of an unlisted portal.
func (r *RouterSpec) validateUnlisted() error {
	if !r.IsUnlisted() {
		if r.WebSocketIP.IsValid() {
			return errors.New("websocket_ip: needs a portal with unlisted_set")
		}
		return nil
	}
	if err := topology.ValidateName(r.UnlistedSet); err != nil {
		return fmt.Errorf("unlisted_set: %w", err)
	}
	switch parsed, err := url.Parse(r.WebSocketURL); {
	case r.Level != topology.Portal:
		return fmt.Errorf("unlisted_set: only a portal has it, and this is a %s", r.Level)
	case len(r.UDP) > 0:
		return errors.New("udp: an unlisted portal serves only WebSockets")
	case err != nil || parsed.Host == "" || !strings.EqualFold(strings.TrimSuffix(r.WebSocketURL, "/"), "wss://"+parsed.Host):
		return fmt.Errorf(`websocket_url: is %q, expected a URL without a path, such as "wss://www.example.org/"; the portal's key determines its secret path`, r.WebSocketURL)
	case !r.GetWebSocketIP().IsValid() && !r.WebSocketKeepsTraces:
		return errors.New("websocket_ip: an unlisted portal needs its public IP address, so that phones reach it without DNS")
	case r.WebSocketIP.IsValid():
		if err := validateHost(r.WebSocketIP.String()); err != nil {
			return fmt.Errorf("websocket_ip: %s %w", r.WebSocketIP, err)
		}
	}
	return nil
}

// listUnlistedSets returns the names of the sets, sorted.
func listUnlistedSets(routers []RouterSpec) (names []string) {
	for index := range routers {
		if routers[index].IsUnlisted() {
			names = append(names, routers[index].UnlistedSet)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Spec) validateUnlistedSets() error {
	namesByID := map[portallink.SetID]string{}
	for _, name := range listUnlistedSets(s.Routers) {
		id := portallink.DeriveSetID(name)
		if other, isUsed := namesByID[id]; isUsed {
			return fmt.Errorf("unlisted sets %q and %q: their names have the same hash, so rename the new one", other, name)
		}
		namesByID[id] = name
		if err := s.validateUnlistedSet(name); err != nil {
			return fmt.Errorf("unlisted set %q: %w", name, err)
		}
	}
	return cmp.Or(s.validateUnlistedHosts(), s.validateUnlistedTURNServers())
}

func (s *Spec) validateUnlistedSet(name string) error {
	var region string
	activeCount := 0
	for index := range s.Routers {
		router := &s.Routers[index]
		if router.UnlistedSet != name {
			continue
		}
		if region = cmp.Or(region, router.Group); router.Group != region {
			return fmt.Errorf("has portals of the groups %q and %q, but a phone's two portals need the same relays", region, router.Group)
		}
		if !router.Retiring {
			activeCount++
		}
	}
	isListed := func(router RouterSpec) bool {
		return router.Level == topology.Portal && router.Group == region && !router.IsUnlisted() && !router.Retiring
	}
	switch {
	case activeCount == 0:
		return nil
	case activeCount < portallink.MinPortalCount || activeCount > portallink.MaxPortalCount:
		return fmt.Errorf("its count of portals that are not retiring is %d, expected %d to %d", activeCount, portallink.MinPortalCount, portallink.MaxPortalCount)
	case !slices.ContainsFunc(s.Routers, isListed):
		return fmt.Errorf("its region %q needs a listed portal that is not retiring, or the directory lacks the region's keys", region)
	}
	return nil
}

// validateUnlistedHosts refuses an address or name that someone without the set's link can learn.
func (s *Spec) validateUnlistedHosts() error {
	if s.TestNetwork {
		return nil
	}
	owners := map[string]*RouterSpec{}
	for index := range s.Routers {
		router := &s.Routers[index]
		for _, host := range router.listHosts() {
			if other := owners[host]; other != nil && other.UnlistedSet != router.UnlistedSet {
				return fmt.Errorf("routers %q and %q share host %s, which reveals an unlisted portal%s", other.Name, router.Name, host, sharedHostHint)
			}
			owners[host] = router
		}
	}
	for _, server := range s.ListTURNServers() {
		for _, host := range server.listHosts() {
			if router := owners[host]; router != nil && router.IsUnlisted() {
				return fmt.Errorf("unlisted portal %q shares host %s with a TURN server, which the directory lists%s", router.Name, host, sharedHostHint)
			}
		}
	}
	return nil
}

// MayBeUnlisted reports whether the router with name is an unlisted portal, was one in an earlier version, or is unknown.
func (n *Network) MayBeUnlisted(name string) bool {
	node := n.findKnownNode(name)
	return node == nil || node.Spec.IsUnlisted()
}

// checkUnlistedSets refuses a change of a portal's set. Those who knew the portal before would still know its secret.
func (n *Network) checkUnlistedSets(previous *Network) error {
	for index := range n.Nodes {
		node := &n.Nodes[index]
		if old := previous.findKnownNode(node.Name); old != nil && old.Spec.UnlistedSet != node.Spec.UnlistedSet {
			return fmt.Errorf("router %q: unlisted_set was %q, and is permanent; the portal needs a new name, key and address", node.Name, old.Spec.UnlistedSet)
		}
	}
	return nil
}

// DerivePortalLinks sets PortalLinks, and requires the routers' keys and OldestDirectoryVersion. A set that is unchanged
// since previous keeps its link.
func (n *Network) DerivePortalLinks(spec *Spec, previous *Network) {
	var homes []portallink.RegionName
	for _, id := range n.ListRegionalHomes() {
		homes = append(homes, portallink.RegionName{ID: id.GetRegion(), Name: n.GetHomeRegion(id)})
	}
	n.PortalLinks = map[string]*portallink.Contents{}
	for index := range n.Nodes {
		node := &n.Nodes[index]
		if !node.Spec.IsUnlisted() || node.Revoked || node.Spec.Retiring {
			continue
		}
		name := node.Spec.UnlistedSet
		if n.PortalLinks[name] == nil {
			n.PortalLinks[name] = &portallink.Contents{Set: portallink.DeriveSetID(name), Region: portallink.RegionName{ID: node.Group, Name: node.Spec.Group}, Homes: homes}
		}
		n.PortalLinks[name].Portals = append(n.PortalLinks[name].Portals, portallink.Portal{
			ID: node.ID, Host: node.Spec.getWebSocketHost(), IP: node.Spec.GetWebSocketIP(), PublicKey: node.StaticKey, KeepsTraces: node.Spec.WebSocketKeepsTraces,
		})
	}
	for name, link := range n.PortalLinks {
		slices.SortFunc(link.Portals, func(a, b portallink.Portal) int { return cmp.Compare(a.ID, b.ID) })
		link.TURNURLs = n.listTURNURLs(spec, name)
		old := cmp.Or(previous.PortalLinks[name], new(portallink.Contents))
		if link.Version, link.OldestDirectoryVersion = old.Version, old.OldestDirectoryVersion; !reflect.DeepEqual(link, old) {
			link.Version, link.OldestDirectoryVersion = n.Version, n.OldestDirectoryVersion
		}
	}
}

// GenerateUnlistedSets adds setCount sets without addresses, to the regions in turn.
func (s *Spec) GenerateUnlistedSets(setCount int) {
	var regions []string
	for index := range s.Routers {
		if s.Routers[index].Level == topology.Relay {
			regions = append(regions, s.Routers[index].Group)
		}
	}
	regions = slices.Compact(regions)
	if len(regions) == 0 {
		return // Validate refuses the spec.
	}
	firstIndex := len(listUnlistedSets(s.Routers))
	for setIndex := firstIndex; setIndex < firstIndex+setCount; setIndex++ {
		for memberIndex := range unlistedSetSize {
			s.Routers = append(s.Routers, RouterSpec{
				Name: generateName(fmt.Sprintf("unlisted-%d-%d", setIndex+1, memberIndex+1)), Level: topology.Portal,
				Group: regions[setIndex%len(regions)], UnlistedSet: fmt.Sprint("set-", setIndex+1),
			})
		}
	}
}
