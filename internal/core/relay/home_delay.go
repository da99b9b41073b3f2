package relay

import (
	"time"

	"github.com/vanterra/mist/internal/core/admission"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
)

// homeDelays separates the overload of a region's home from that of the core. A portal decides before it knows a phone's home, and
// throttles all its phones alike. It is therefore told only the delay that both homes have, and the relay refuses for the rest.
type homeDelays struct {
	// spineHomes is nil in a region without a home.
	spineHomes       map[topology.GroupID]topology.Home
	global, regional homeDelay
}

type homeDelay struct {
	admission.ReportedDelay
	// limiter refuses by the part of the delay that the portals are not told.
	limiter *admission.Limiter
}

func (d *homeDelays) setView(view *topology.View) {
	spineHomes, hasHome := map[topology.GroupID]topology.Home{}, false
	for index := range view.Neighbors {
		if spine := &view.Neighbors[index]; spine.Level == topology.Spine {
			spineHomes[spine.Group], hasHome = spine.Home, hasHome || spine.Home.IsRegional()
		}
	}
	d.spineHomes = nil
	if d.global.limiter == nil {
		d.global.limiter, d.regional.limiter = admission.NewLimiter(timing.HomeAdmissionTarget), admission.NewLimiter(timing.HomeAdmissionTarget)
	}
	if hasHome {
		d.spineHomes = spineHomes
	}
}

func (d *homeDelays) selectDelay(spineGroup topology.GroupID) *homeDelay {
	if d.spineHomes[spineGroup].IsRegional() {
		return &d.regional
	}
	return &d.global
}

func (d *homeDelays) getCommonDelay(now clock.Time) time.Duration {
	return min(d.global.Get(now), d.regional.Get(now))
}

// recordReport takes the wire.Down.Delay of a spine of spineGroup, and returns the one for the portal.
func (d *homeDelays) recordReport(now clock.Time, spineGroup topology.GroupID, delay time.Duration) time.Duration {
	if d.spineHomes == nil {
		return delay
	}
	d.selectDelay(spineGroup).Record(now, delay)
	return d.getCommonDelay(now)
}

// admit decides on a request for spineGroup.
func (d *homeDelays) admit(now clock.Time, spineGroup topology.GroupID, request admission.Request) (wire.Refusal, bool) {
	home := d.selectDelay(spineGroup)
	if d.spineHomes == nil || home.limiter.Admit(now, home.Get(now)-d.getCommonDelay(now), request) {
		return wire.Refusal{}, true
	}
	return home.limiter.NewRefusal(now, request), false
}

func (d *homeDelays) advance(now clock.Time) clock.Time {
	return min(d.global.Advance(now), d.regional.Advance(now), d.global.limiter.Advance(now), d.regional.limiter.Advance(now))
}
