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
	for _, home := range p.directory.ListHomes() {
		for _, server := range home.TURNServers {
			relays = append(relays, server.RelayAddresses...)
		}
	}
	relays = slices.DeleteFunc(relays, netip.Addr.Is6) // The allocations are for IPv4.
	for _, home := range p.directory.ListHomes() {
		latest, _ := p.turnCredentials.LoadAndDelete(home.ID)
		credential, _ := latest.(client.ICEServer)
		for _, server := range home.TURNServers {
			for _, credential.URL = range server.URLs {
				endpoints = append(endpoints, turnclient.NewEndpoint(credential, relays))
			}
		}
	}
	return endpoints
}
