package simnet

import "github.com/vanterra/mist/internal/protocol/location/access"

// GetLease returns what the portal r retains of the lease of p, or zero if it has no attachment at the address of p.
func (r *Router) GetLease(p *Phone) access.Lease {
	return r.process.portal.GetLease(access.NewEndpoint(p.address, access.TransportUDP))
}

// CountAttachments returns the number of attachments that the portal r has at the IP address of p, and of the registered ones among them.
func (r *Router) CountAttachments(p *Phone) (count, registeredCount int) {
	for endpoint, isRegistered := range r.process.portal.VisitEndpoints {
		if endpoint.GetAddress().Addr() != p.address.Addr() {
			continue
		}
		count++
		if isRegistered {
			registeredCount++
		}
	}
	return count, registeredCount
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

// GetRepairCount returns the number of attachments for which the portal r has a repair.
func (r *Router) GetRepairCount() int { return r.process.portal.GetRepairCount() }
