package topologyfile

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vanterra/mist/internal/protocol/topology"
)

// Every phone downloads the TURN servers.
const (
	maxTURNServerCount = 256
	maxTURNListLength  = 8
)

// TURNServerSpec is one [[turn_server]] table.
type TURNServerSpec struct {
	URLs []string `toml:"urls"`
	// RelayAddresses defaults to the IP addresses in URLs.
	RelayAddresses []netip.Addr `toml:"relay_addresses,omitempty"`
	// Host names the machine, as for a router.
	Host string `toml:"host,omitempty"`
}

func (t *TURNServerSpec) listURLHosts() (hosts []string) {
	for _, url := range t.URLs {
		if endpoint, err := topology.ParseTURNURL(url); err == nil {
			hosts = append(hosts, endpoint.Host)
		}
	}
	return hosts
}

func (t *TURNServerSpec) listHosts() []string {
	hosts := append(t.listURLHosts(), t.Host)
	for _, address := range t.RelayAddresses {
		hosts = append(hosts, address.String())
	}
	return canonicalizeHosts(hosts)
}

func (t *TURNServerSpec) getServer() topology.TURNServer {
	var addresses []netip.Addr
	for _, address := range t.RelayAddresses {
		addresses = append(addresses, address.Unmap())
	}
	for _, host := range t.listURLHosts() {
		if address, err := netip.ParseAddr(host); err == nil && len(t.RelayAddresses) == 0 {
			addresses = append(addresses, address.Unmap())
		}
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return topology.TURNServer{URLs: t.URLs, RelayAddresses: slices.Compact(addresses)}
}

func (t *TURNServerSpec) validate() error {
	if len(t.URLs) == 0 || len(t.URLs) > maxTURNListLength {
		return fmt.Errorf("urls: has %d entries, expected 1 to %d", len(t.URLs), maxTURNListLength)
	}
	for _, url := range t.URLs {
		endpoint, err := topology.ParseTURNURL(url)
		if err != nil {
			return fmt.Errorf("urls: %w", err)
		}
		if err := validateHost(endpoint.Host); err != nil {
			return fmt.Errorf("urls: %q %w", url, err)
		}
	}
	switch addresses := t.getServer().RelayAddresses; {
	case len(addresses) == 0:
		return errors.New("relay_addresses: is required, because no URL has an IP address")
	case len(addresses) > maxTURNListLength:
		return fmt.Errorf("relay_addresses: has %d entries, the limit is %d", len(addresses), maxTURNListLength)
	case slices.ContainsFunc(addresses, func(address netip.Addr) bool { return validateHost(address.String()) != nil }):
		return errors.New("relay_addresses: has an empty or wildcard address, or another that is not that of one host")
	default:
		return nil
	}
}

func (s *Spec) validateTURNServers(servers []TURNServerSpec) error {
	if len(servers) > maxTURNServerCount {
		return fmt.Errorf("turn_server: has %d tables, the limit is %d", len(servers), maxTURNServerCount)
	}
	for index := range servers {
		server := &servers[index]
		err := server.validate()
		if err == nil && !s.TestNetwork {
			err = s.checkTURNHost(server)
		}
		if err != nil {
			return fmt.Errorf("turn_server %d: %w", index+1, err)
		}
	}
	return nil
}

// checkTURNHost keeps the phones' addresses, which a TURN server sees, off the hosts that hold identities.
func (s *Spec) checkTURNHost(server *TURNServerSpec) error {
	hosts := server.listHosts()
	for index := range s.Routers {
		router := &s.Routers[index]
		if router.Level != topology.Lighthouse {
			continue
		}
		for _, host := range router.listHosts() {
			if slices.Contains(hosts, host) {
				return fmt.Errorf("shares host %s with lighthouse %q, so one seizure could link identities to locations%s", host, router.Name, sharedHostHint)
			}
		}
	}
	return nil
}
