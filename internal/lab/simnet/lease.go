package simnet

import "github.com/vanterra/mist/internal/protocol/location/access"

// GetLease returns what the portal r retains of the lease of p, or zero if it has no attachment at the address of p.
func (r *Router) GetLease(p *Phone) access.Lease {
	return r.process.portal.GetLease(access.NewEndpoint(p.address, access.TransportUDP))
}

// HasRegisteredAttachment reports whether the portal r protects an attachment at the address of p from eviction.
func (r *Router) HasRegisteredAttachment(p *Phone) bool {
	for endpoint, isRegistered := range r.process.portal.VisitEndpoints {
		if isRegistered && endpoint.GetAddress() == p.address {
			return true
		}
	}
	return false
}
