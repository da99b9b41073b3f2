package probe

import (
	"net/netip"
	"slices"

	"github.com/vanterra/mist/client"
	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/app/turnclient"
)

// listEndpoints returns the endpoints that a connected call does not test: phones use only one transport, and test
// calls have no media.
func (p *Prober) listEndpoints() (endpoints []reachability.Endpoint) {
	for _, region := range p.directory.Regions {
		for _, portal := range region.Portals {
			endpoints = append(endpoints, reachability.ListPortalEndpoints(&portal)...)
		}
	}
	var relays []netip.Addr
	for _, server := range p.directory.TURNServers {
		relays = append(relays, server.RelayAddresses...)
	}
	relays = slices.DeleteFunc(relays, netip.Addr.Is6) // The allocations are for IPv4.
	var credential client.ICEServer
	if latest := p.turnCredential.Swap(nil); latest != nil {
		credential = *latest
	}
	for _, server := range p.directory.TURNServers {
		for _, credential.URL = range server.URLs {
			endpoints = append(endpoints, turnclient.NewEndpoint(credential, relays))
		}
	}
	return endpoints
}
