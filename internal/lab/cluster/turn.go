package cluster

import (
	"net/netip"
	"os"
	"strings"

	"github.com/pion/turn/v5"

	"github.com/vanterra/mist/internal/config/authority"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/turnserver"
)

// assignTURNAddresses replaces the TURN servers of each home in spec with one on that home's service address.
func (m *Manifest) assignTURNAddresses(spec *topologyfile.Spec) {
	m.RegionalTURNAddresses = map[string]netip.AddrPort{}
	for index, homeName := range spec.ListHomes() {
		address, home := netip.AddrPortFrom(m.getServiceAddress(index), localBasePort+turnPortOffset), spec.GetHome(homeName)
		home.TURNServers = []topologyfile.TURNServerSpec{{URLs: turnserver.ListURLs(address)}}
		spec.SetHome(homeName, home)
		if homeName == "" {
			m.TURNAddress = address
		} else {
			m.RegionalTURNAddresses[homeName] = address
		}
	}
}

// ReadTURNSecret returns the secret with which a TURN server of the global home verifies the members' credentials.
func (m *Manifest) ReadTURNSecret() (string, error) { return m.ReadHomeTURNSecret("") }

// ReadHomeTURNSecret is ReadTURNSecret for the home of a region.
func (m *Manifest) ReadHomeTURNSecret(homeName string) (string, error) {
	contents, err := os.ReadFile(m.getSharedPath(authority.GetHomeFile(homeName, authority.TURNSecretFile)))
	return strings.TrimSpace(string(contents)), err
}

func (c *Cluster) startTURNServers() (err error) {
	for homeName, address := range c.RegionalTURNAddresses {
		if _, err := c.startTURNServer(homeName, address); err != nil {
			return err
		}
	}
	if c.TURNAddress.IsValid() {
		c.turnServer, err = c.startTURNServer("", c.TURNAddress)
	}
	return err
}

func (c *Cluster) startTURNServer(homeName string, address netip.AddrPort) (*turn.Server, error) {
	secret, err := c.ReadHomeTURNSecret(homeName)
	if err != nil {
		return nil, err
	}
	server, err := turnserver.Start(address, secret)
	if err == nil {
		c.resources = append(c.resources, server)
	}
	return server, err
}

// CountTURNAllocations requires a valid TURNAddress.
func (c *Cluster) CountTURNAllocations() int { return c.turnServer.AllocationCount() }
