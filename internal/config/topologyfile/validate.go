package topologyfile

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

const (
	// MaxRouters bounds a topology.
	MaxRouters = 8000

	// minGroupSize lets a group survive the crash of one member.
	minGroupSize = 2

	sharedHostHint = "; only a network with test_network = true may do that"
)

// Validate checks the spec by itself. [Resolve] also checks it against the previous version.
func (s *Spec) Validate() error {
	for _, check := range []func() error{
		s.validateLimits, s.validateRouters, s.validateGroups, s.validateHomes, s.validateRetiringLighthouses, s.validateHosts, s.validateServices,
		s.validateIssuer, s.validateUnlistedSets,
	} {
		if err := check(); err != nil {
			return fmt.Errorf("%s: %w", s.Source, err)
		}
	}
	return nil
}

func (s *Spec) validateLimits() error {
	if s.HandleEpoch.Duration < timing.MinHandleEpoch {
		return fmt.Errorf("handle_epoch: is %s, the minimum is %s", s.HandleEpoch, timing.MinHandleEpoch)
	}
	if len(s.Routers) > MaxRouters {
		return fmt.Errorf("router: has %d tables, the limit is %d", len(s.Routers), MaxRouters)
	}
	return nil
}

func (s *Spec) validateRouters() error {
	owners := map[string]int{}
	for index := range s.Routers {
		router := &s.Routers[index]
		if err := router.validate(); err != nil {
			return fmt.Errorf("router %d (%q): %w", index+1, router.Name, err)
		}
		for _, value := range router.listUniqueValues() {
			if owner, found := owners[value]; found {
				return fmt.Errorf("router %d (%q): %s is already used by router %d", index+1, router.Name, value, owner+1)
			}
			owners[value] = index
		}
	}
	return nil
}

// listUniqueValues returns the name and the sockets, which no other key may repeat. A link listener has both a TCP and a UDP socket.
func (r *RouterSpec) listUniqueValues() []string {
	values := []string{"name: " + r.Name}
	if r.Address != "" {
		values = append(values, "UDP address: "+normalizeAddress(r.Address), "TCP address: "+normalizeAddress(r.Address))
	}
	for _, address := range r.UDP {
		values = append(values, "UDP address: "+normalizeAddress(address.String()))
	}
	if r.getAdminHost() != "" {
		values = append(values, "TCP address: "+normalizeAddress(r.AdminAddress))
	}
	return values
}

// getAdminHost returns "" for a loopback address, which is the end of a tunnel.
func (r *RouterSpec) getAdminHost() string {
	host, _, _ := net.SplitHostPort(r.AdminAddress)
	if slices.Contains(canonicalizeHosts([]string{host}), "localhost") {
		return ""
	}
	return host
}

func (r *RouterSpec) validate() error {
	if err := topology.ValidateName(r.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if !slices.Contains(topology.Levels[:], r.Level) {
		return errors.New(`level: must be "portal", "relay", "spine" or "lighthouse"`)
	}
	if err := topology.ValidateName(r.Group); err != nil {
		return fmt.Errorf("group: %w", err)
	}
	if err := r.validateHome(); err != nil {
		return fmt.Errorf("home: %w", err)
	}
	if r.AdminAddress != "" {
		if err := ValidateAddress(r.AdminAddress); err != nil {
			return fmt.Errorf("admin_address: %w", err)
		}
	}
	if r.Retiring && r.Level == topology.Relay {
		return fmt.Errorf("retiring: only portals, spine groups and lighthouse groups retire, and this is a %s", r.Level)
	}
	if r.WebSocketKeepsTraces && r.WebSocketURL == "" {
		return errors.New("websocket_keeps_traces: needs a portal with websocket_url")
	}
	if r.Level == topology.Portal {
		return cmp.Or(r.validatePortal(), r.validateUnlisted())
	}
	if err := r.validateUnlisted(); err != nil {
		return err
	}
	if len(r.UDP) > 0 || r.WebSocketURL != "" {
		return fmt.Errorf("udp, websocket_url: only a portal has them, and this is a %s", r.Level)
	}
	if err := ValidateAddress(r.Address); err != nil {
		return fmt.Errorf("address: %w", err)
	}
	return nil
}

func (r *RouterSpec) validatePortal() error {
	if r.Address != "" {
		return errors.New("address: a portal accepts no links; list its public endpoints in udp")
	}
	if len(r.UDP) == 0 && !r.IsUnlisted() {
		return errors.New(`udp: a portal needs a public endpoint, such as ["192.0.2.1:7400"]`)
	}
	for _, address := range r.UDP {
		if err := ValidateAddress(address.String()); err != nil {
			return fmt.Errorf("udp: %w", err)
		}
	}
	if r.WebSocketURL == "" {
		return nil
	}
	if parsed, err := url.Parse(r.WebSocketURL); err != nil || parsed.Scheme != "wss" || parsed.Hostname() == "" || strings.ContainsAny(r.WebSocketURL, " *#") {
		return fmt.Errorf(`websocket_url: %q is not a URL such as "wss://portal.example.org/"`, r.WebSocketURL)
	}
	if err := validateURLEndpoint(r.WebSocketURL); err != nil {
		return fmt.Errorf("websocket_url: %w", err)
	}
	return nil
}

// groupName identifies a group of a spec.
type groupName struct {
	level topology.Level
	name  string
}

func (s *Spec) validateGroups() error {
	memberCounts, levels := map[groupName]int{}, map[topology.Level]bool{}
	for _, router := range s.Routers {
		memberCounts[groupName{router.Level, router.Group}]++
		levels[router.Level] = true
	}
	for _, level := range topology.Levels {
		if !levels[level] {
			return fmt.Errorf("router: no table has level = %q", level)
		}
	}
	for _, router := range s.Routers {
		requiredLevels := []topology.Level{router.Level}
		if router.Level <= topology.Relay {
			requiredLevels = []topology.Level{topology.Portal, topology.Relay}
		}
		for _, level := range requiredLevels {
			count := memberCounts[groupName{level, router.Group}]
			if level == topology.Lighthouse && count != topology.LighthouseGroupSize {
				return fmt.Errorf("group %q: its lighthouse count is %d, expected %d", router.Group, count, topology.LighthouseGroupSize)
			}
			if count < minGroupSize {
				return fmt.Errorf("group %q: its %s count is %d; it needs %d to survive a crash", router.Group, level, count, minGroupSize)
			}
		}
	}
	return nil
}

func (s *Spec) validateHosts() error {
	if s.TestNetwork {
		return nil
	}
	routersByHost := map[string][]*RouterSpec{}
	for index := range s.Routers {
		router := &s.Routers[index]
		for _, host := range router.listHosts() {
			for _, other := range routersByHost[host] {
				if (router.Level == topology.Lighthouse) != (other.Level == topology.Lighthouse) {
					return fmt.Errorf("%s %q and %s %q share host %s, so one seizure could link identities to locations%s",
						other.Level, other.Name, router.Level, router.Name, host, sharedHostHint)
				}
				if router.Level >= topology.Spine && other.Level >= topology.Spine && router.Home != other.Home {
					return fmt.Errorf("%ss %q and %q have different homes and share host %s, so one seizure or cut would take both%s",
						router.Level, other.Name, router.Name, host, sharedHostHint)
				}
				isSharedMachine := slices.Contains(router.listMachineHosts(), host) && slices.Contains(other.listMachineHosts(), host)
				if router.Level == other.Level && router.Group == other.Group && isSharedMachine {
					return fmt.Errorf("%ss %q and %q of group %q share host %s, so one crash would stop both%s",
						router.Level, other.Name, router.Name, router.Group, host, sharedHostHint)
				}
			}
			routersByHost[host] = append(routersByHost[host], router)
		}
	}
	return nil
}

// listHosts is listMachineHosts and the host of WebSocketURL. That may be a proxy, which sees phones' addresses too.
func (r *RouterSpec) listHosts() []string {
	hosts := r.listMachineHosts()
	if parsed, err := url.Parse(r.WebSocketURL); err == nil {
		hosts = append(hosts, parsed.Hostname())
	}
	if r.WebSocketIP.IsValid() {
		hosts = append(hosts, r.WebSocketIP.String())
	}
	return canonicalizeHosts(hosts)
}

// listMachineHosts returns every name of the router's machine that the spec shows, in canonical form.
func (r *RouterSpec) listMachineHosts() []string {
	linkHost, _, _ := net.SplitHostPort(r.Address) // A portal has no address, and yields "".
	hosts := []string{r.Host, linkHost, r.getAdminHost()}
	for _, address := range r.UDP {
		hosts = append(hosts, address.Addr().String())
	}
	if ip := r.GetWebSocketIP(); r.IsUnlisted() && ip.IsValid() && !r.WebSocketKeepsTraces {
		hosts = append(hosts, ip.String())
	}
	return canonicalizeHosts(hosts)
}
