package cluster

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/config/topologyfile"
	"github.com/vanterra/mist/internal/lab/backbone"
	"github.com/vanterra/mist/internal/lab/workload"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// TunnelHost is one machine of a network on several machines whose links are emulated. Such a network's routers
// reach each other and the push gateways at loopback addresses, on which each machine's proxy listens.
type TunnelHost struct {
	Name    string         `json:"name"`
	Address netip.AddrPort `json:"address"`
	// UplinkCountry, unless it is zero, is the country whose uplink passes through the machine.
	UplinkCountry int `json:"uplink_country,omitempty"`
}

// DrawLinkAddress returns a GenerateOptions.LinkAddress below the blocks of the clusters on one machine. It is random,
// because an audit would find a constant in every router.
func DrawLinkAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 0, byte(32 + rand.IntN(128)), byte(1 + rand.IntN(254))})
}

// getEmulatedEndpoint returns the endpoint of the router with index. The push gateways are numbered after the routers.
func (o *GenerateOptions) getEmulatedEndpoint(index int) netip.AddrPort {
	address := binary.BigEndian.Uint32(o.LinkAddress.AsSlice()) + uint32(index)
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, address))), localBasePort)
}

// emulateLinks moves a router's links to its loopback endpoint.
func emulateLinks(endpoint netip.AddrPort, router *topologyfile.RouterSpec, config *bundle.Config) {
	config.SourceAddress = endpoint.Addr()
	if router.Level != topology.Portal {
		router.Address, config.Listen.Link = endpoint.String(), addPortOffset(endpoint, proxiedPortOffset)
	}
}

// FindTunnelHost returns the index in TunnelHosts of the host with the name, or -1.
func (m *Manifest) FindTunnelHost(name string) int {
	return slices.IndexFunc(m.TunnelHosts, func(host TunnelHost) bool { return host.Name == name })
}

// getTunnelAddress returns zero for the empty host of a cluster on one machine.
func (m *Manifest) getTunnelAddress(hostName string) netip.AddrPort {
	if index := m.FindTunnelHost(hostName); index >= 0 {
		return m.TunnelHosts[index].Address
	}
	return netip.AddrPort{}
}

// startProxy does nothing if the routers reach each other directly.
func (c *Cluster) startProxy(ctx context.Context) (err error) {
	network, tunnel := c.Manifest, backbone.Tunnel{}
	if c.TunnelHosts != nil {
		network, err = Open(c.Source)
		if err != nil {
			return err
		}
		tunnel, err = network.describeTunnel(c.Host)
		if err != nil {
			return err
		}
		if err := c.startGatewayForwarders(network.PushGateways); err != nil {
			return err
		}
	} else if !c.options.needsProxy(topology.Lighthouse) {
		return nil
	}
	var ends []backbone.Router
	for _, router := range network.Routers {
		end := backbone.Router{
			ID: router.ID, Level: router.Level, Group: router.Group, Home: router.Home, Address: router.Address,
			Site: network.getSite(router), Host: network.getTunnelAddress(router.Host),
		}
		if router.SourceAddress.IsValid() {
			end.Address = netip.AddrPortFrom(router.SourceAddress, localBasePort)
		}
		if c.options.needsProxy(router.Level) || c.TunnelHosts != nil && router.Level != topology.Portal {
			end.ListenAddress = addPortOffset(router.Address, proxiedPortOffset)
		}
		ends = append(ends, end)
	}
	c.proxy, err = backbone.Start(ctx, ends, c.options.Backbone, tunnel)
	if err == nil {
		c.resources = append(c.resources, c.proxy)
	}
	return err
}

// describeTunnel passes each region's uplink through its own host, if it has one, and otherwise through that of one of its relays.
func (m *Manifest) describeTunnel(hostName string) (backbone.Tunnel, error) {
	directory, _, err := m.ReadDirectory()
	if err != nil {
		return backbone.Tunnel{}, err
	}
	address := m.getTunnelAddress(hostName)
	tunnel := backbone.Tunnel{Address: address, ListenAddress: getListenAddress(address), UplinkHosts: map[topology.GroupID]netip.AddrPort{}}
	for _, relay := range m.ListRouters(topology.Relay) {
		tunnel.UplinkHosts[relay.Group] = m.getTunnelAddress(relay.Host)
	}
	for _, host := range m.TunnelHosts {
		if 0 < host.UplinkCountry && host.UplinkCountry <= len(directory.Regions) {
			tunnel.UplinkHosts[directory.Regions[host.UplinkCountry-1].ID] = host.Address
		}
	}
	return tunnel, nil
}

// getSite returns the index of a router's core site. The members of a group take the sites in turn.
func (m *Manifest) getSite(router *Router) int {
	members := slices.DeleteFunc(m.ListRouters(router.Level), func(other *Router) bool { return other.Group != router.Group })
	return slices.Index(members, router) % workload.SiteCount
}
