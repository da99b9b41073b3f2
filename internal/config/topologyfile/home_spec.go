package topologyfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// MaxRegionalHomes bounds the homes, which every phone downloads.
const MaxRegionalHomes = 64

// HomeSpec holds the settings that each home has for itself. Those of the global home are at the top level of the file.
type HomeSpec struct {
	// TURNSecretGeneration replaces the secret of the TURN servers when it changes.
	TURNSecretGeneration uint8 `toml:"turn_secret_generation,omitempty"`
	// FinishedMove states that `mist status` has reported this move as finished, which permits the removal of
	// the lighthouse groups that it has emptied.
	FinishedMove uint64           `toml:"finished_move,omitempty"`
	TURNServers  []TURNServerSpec `toml:"turn_server,omitempty"`
	Push         *PushSpec        `toml:"push,omitempty"`
}

// RegionalHomeSpec is the [home.REGION] table. A home without services needs none.
type RegionalHomeSpec struct {
	// IsRemoved confirms that the home's members lose their addresses.
	IsRemoved bool `toml:"removed,omitempty"`
	HomeSpec
}

// ListHomes returns "", which stands for the global home, and then the regions that have spines or lighthouses, in order.
func (s *Spec) ListHomes() []string {
	regions := map[string]bool{"": true}
	for index := range s.Routers {
		regions[s.Routers[index].Home] = true
	}
	return slices.Sorted(maps.Keys(regions))
}

// GetHome returns the settings of an element of ListHomes. Use SetHome to change them.
func (s *Spec) GetHome(region string) HomeSpec {
	if region == "" {
		return s.HomeSpec
	}
	return s.Homes[region].HomeSpec
}

// SetHome replaces the settings of an element of ListHomes.
func (s *Spec) SetHome(region string, home HomeSpec) {
	if region == "" {
		s.HomeSpec = home
		return
	}
	if s.Homes == nil {
		s.Homes = map[string]RegionalHomeSpec{}
	}
	s.Homes[region] = RegionalHomeSpec{HomeSpec: home}
}

// GetKeyPrefix returns what precedes the keys of a HomeSpec in the file.
func GetKeyPrefix(region string) string {
	if region == "" {
		return ""
	}
	return "home." + region + "."
}

func (r *RouterSpec) validateHome() error {
	switch {
	case r.Home == "":
		return nil
	case r.Level < topology.Spine:
		return fmt.Errorf("only a spine or a lighthouse has one, and this is a %s, which serves all homes", r.Level)
	case r.Home == topology.GlobalHomeName:
		return errors.New("omit the key for the global home; a region with a home needs another name")
	}
	return topology.ValidateName(r.Home)
}

// validateHomes checks that each regional home is complete, and that the core can carry calls between homes.
func (s *Spec) validateHomes() error {
	homes, regions := map[groupName]string{}, map[string]bool{}
	// servingGroups holds, by level and home, the groups that are not retiring.
	servingGroups := map[groupName]map[string]bool{}
	for index := range s.Routers {
		router := &s.Routers[index]
		group, scope := groupName{router.Level, router.Group}, groupName{router.Level, router.Home}
		if home, isKnown := homes[group]; isKnown && home != router.Home {
			return fmt.Errorf("group %q: its %ss have the homes %q and %q, expected the same for all", router.Group, router.Level, home, router.Home)
		}
		homes[group], regions[router.Group] = router.Home, regions[router.Group] || router.Level == topology.Relay
		if servingGroups[scope] == nil {
			servingGroups[scope] = map[string]bool{}
		}
		if !router.Retiring {
			servingGroups[scope][router.Group] = true
		}
	}
	regional := s.ListHomes()[1:]
	for _, region := range regional {
		if !regions[region] {
			return fmt.Errorf("home %q: is not the group of any relay; a home is named after its region", region)
		}
	}
	for _, region := range s.ListHomes() {
		for _, level := range []topology.Level{topology.Spine, topology.Lighthouse} {
			if servingGroups[groupName{level, region}] == nil {
				return fmt.Errorf("home %q: has no %s group, and needs both spines and lighthouses", cmp.Or(region, topology.GlobalHomeName), level)
			}
		}
	}
	switch count := len(servingGroups[groupName{topology.Lighthouse, ""}]); {
	case len(regional) > MaxRegionalHomes:
		return fmt.Errorf("home: %d regions have one, the limit is %d", len(regional), MaxRegionalHomes)
	case len(regional) > 0 && count < topology.MinTransitGroups:
		return fmt.Errorf("home %q: needs %d global lighthouse groups that are not retiring, and there are %d; a call between homes passes through one that is neither party's",
			regional[0], topology.MinTransitGroups, count)
	}
	for _, region := range slices.Sorted(maps.Keys(s.Homes)) {
		switch hasRouters := slices.Contains(regional, region); {
		case hasRouters && s.Homes[region].IsRemoved:
			return fmt.Errorf("home.%s.removed: is true, but routers still have home = %[1]q", region)
		case !hasRouters && !s.Homes[region].IsRemoved:
			return fmt.Errorf("home.%s: no router has home = %[1]q; %s", region, describeHomeRemoval(region))
		}
	}
	return nil
}

func describeHomeRemoval(region string) string {
	return fmt.Sprintf("removing a home ends the memberships of all its members, because an address names its home and cannot move. "+
		"Give them new identities first, and then confirm with removed = true in [home.%s]", region)
}

// validateServices checks the TURN servers and push gateways of every home.
func (s *Spec) validateServices() error {
	gatewayNames := map[string]string{}
	if s.Issuer != nil && s.Issuer.Address.IsValid() {
		gatewayNames[normalizeAddress(s.Issuer.Address.String())] = "the issuer"
	}
	for _, region := range s.ListHomes() {
		home := s.GetHome(region)
		if err := cmp.Or(s.validateTURNServers(home.TURNServers), s.validatePush(home.Push, GetKeyPrefix(region), gatewayNames)); err != nil {
			return fmt.Errorf("%s%w", GetKeyPrefix(region), err)
		}
	}
	return nil
}

// ListTURNServers returns those of all homes.
func (s *Spec) ListTURNServers() (servers []TURNServerSpec) {
	for _, region := range s.ListHomes() {
		servers = append(servers, s.GetHome(region).TURNServers...)
	}
	return servers
}
