package topologyfile

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vanterra/mist/internal/protocol/portallink"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// UnlistedTURNSpec is one [[unlisted_turn_server]] table: a proxy to a listed TURN server, which only one set's link names. Its
// allocations have that server's relay address, so a peer learns nothing of the proxy.
type UnlistedTURNSpec struct {
	Set string `toml:"set"`
	URL string `toml:"url"`
	// Home names the region to whose TURN server the proxy leads. It is empty for the global home.
	Home string `toml:"home,omitempty"`
}

func (u *UnlistedTURNSpec) getHost() string {
	endpoint, _ := topology.ParseTURNURL(u.URL) // validateUnlistedTURNServer refuses a malformed one.
	return normalizeHost(endpoint.Host)
}

func (s *Spec) validateUnlistedTURNServers() error {
	for index := range s.UnlistedTURNServers {
		if err := s.validateUnlistedTURNServer(&s.UnlistedTURNServers[index], s.UnlistedTURNServers[:index]); err != nil {
			return fmt.Errorf("unlisted_turn_server %d: %w", index+1, err)
		}
	}
	return nil
}

func (s *Spec) validateUnlistedTURNServer(server *UnlistedTURNSpec, earlier []UnlistedTURNSpec) error {
	if _, err := topology.ParseTURNURL(server.URL); err != nil {
		return fmt.Errorf("url: %w", err)
	}
	host := server.getHost()
	switch err := validateHost(host); {
	case err != nil:
		return fmt.Errorf("url: %q %w", server.URL, err)
	case !slices.Contains(listUnlistedSets(s.Routers), server.Set):
		return fmt.Errorf("set: no portal has unlisted_set = %q", server.Set)
	case len(s.GetHome(server.Home).TURNServers) == 0:
		return fmt.Errorf("home: %q has no turn_server to which the URL could lead", cmp.Or(server.Home, topology.GlobalHomeName))
	case slices.ContainsFunc(earlier, func(other UnlistedTURNSpec) bool { return other.Set == server.Set && other.Home == server.Home }):
		return fmt.Errorf("repeats the set and home of an earlier table, %q and %q", server.Set, server.Home)
	}
	isKnownElsewhere := slices.ContainsFunc(earlier, func(other UnlistedTURNSpec) bool { return other.Set != server.Set && other.getHost() == host }) ||
		slices.ContainsFunc(s.ListTURNServers(), func(listed TURNServerSpec) bool { return slices.Contains(listed.listHosts(), host) }) ||
		slices.ContainsFunc(s.Routers, func(router RouterSpec) bool {
			return router.UnlistedSet != server.Set && slices.Contains(router.listHosts(), host)
		})
	if isKnownElsewhere && !s.TestNetwork {
		return fmt.Errorf("shares host %s with a server that is not of the set %q%s", host, server.Set, sharedHostHint)
	}
	return nil
}

// listTURNURLs returns those of the link of set, in the order of the homes.
func (n *Network) listTURNURLs(spec *Spec, set string) (urls []portallink.TURNURL) {
	for _, home := range n.ListHomes() {
		for _, server := range spec.UnlistedTURNServers {
			if server.Set == set && server.Home == n.GetHomeRegion(home) {
				urls = append(urls, portallink.TURNURL{Home: home, URL: server.URL})
			}
		}
	}
	return urls
}
