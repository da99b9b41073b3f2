package client

import (
	"slices"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// retiredRegion is the region of Options.Region after the directory has dropped it. The phone may use no other, so it stays
// at those portals until its calls have ended.
type retiredRegion struct {
	topology.Region
	startTime clock.Time
	// shutdownDeadline is zero until the calls have ended.
	shutdownDeadline clock.Time
}

// retainRegion must follow each new directory. previous is the chosen region in the one before, or nil.
func (p *Phone) retainRegion(now clock.Time, previous *topology.Region) {
	if _, err := p.findRegion(p.options.Region); err != nil && previous != nil && p.retiredRegion == nil {
		p.retiredRegion = &retiredRegion{Region: *previous, startTime: now}
		p.core.RecordRegionRetirement(now)
	}
}

// findUsableRegion is findRegion for Options.Region, and includes the retired one.
func (p *Phone) findUsableRegion() (*topology.Region, error) {
	if p.isRegionRetained() {
		return p.getRetainedRegion(), nil
	}
	return p.findRegion(p.options.Region)
}

// getRetainedRegion returns the retired region without its revoked portals.
func (p *Phone) getRetainedRegion() *topology.Region {
	return &p.store.listRevocations().FilterPortals([]topology.Region{p.retiredRegion.Region})[0]
}

// isRegionRetained turns false if the user chooses another region, or the directory lists its name or ID again.
func (p *Phone) isRegionRetained() bool {
	if p.retiredRegion == nil || p.options.Region == "" {
		return false
	}
	_, err := p.findRegion(p.options.Region)
	return err != nil && !slices.ContainsFunc(p.store.directory.Regions, func(region topology.Region) bool { return region.ID == p.retiredRegion.ID })
}

// advanceRetirement takes the phone offline after its last call in a retired region. Like Close, it first repeats
// the ends that no peer has confirmed.
func (p *Phone) advanceRetirement(now clock.Time) {
	retired := p.retiredRegion
	if retired == nil {
		return
	}
	isRegistered := p.getState().IsRegistered()
	if p.sockets != nil && p.isRegionRetained() {
		if retired.shutdownDeadline == 0 {
			// An invite that has woken the phone arrives after the directory.
			if !p.core.IsIdle() || now.Sub(retired.startTime) < timing.RouteTrialPeriod+2*p.roundTrip {
				return
			}
			retired.shutdownDeadline = now.Add(timing.ShutdownTimeout)
			p.core.EndCalls(now, phone.ReasonPowerOff)
			p.core.StartShutdown(now)
		}
		if p.core.IsShuttingDown() && now < retired.shutdownDeadline {
			return
		}
		_, err := p.findRegion(p.options.Region)
		p.lifecycle.GoOffline(now, err)
		isRegistered = false
	}
	p.retiredRegion = nil
	p.host.SetDirectory(p.getPermittedDirectory())
	if isRegistered && retired.shutdownDeadline != 0 { // The core accepts no invite after StartShutdown.
		p.lifecycle.RestartLogin(now)
		driver{p}.Connect()
	}
}
