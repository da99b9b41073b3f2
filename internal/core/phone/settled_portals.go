package phone

import "github.com/vanterra/mist/internal/protocol/topology"

// GetSettledPortals returns the portals of the attachments. isSettled is false while the phone may await a packet of another portal.
func (p *Phone) GetSettledPortals() (portals [2]topology.RouterID, isSettled bool) {
	for index := range p.visit.attachments {
		if portal := p.visit.attachments[index].portal; portal != nil {
			portals[index] = portal.ID
		}
	}
	return portals, p.visit.getWorking() != 0 && p.visit.outage == nil
}
