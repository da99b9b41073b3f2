package report

import (
	"time"

	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

// Homes holds the delays to the ringback of a phase's eligible attempts, less the push service's delay.
type Homes struct {
	// Regional covers two members of one regional home who are both in its region, Global two members of the
	// global home, and Mixed all others.
	Regional Percentiles `json:"regional_post_dial_less_push_ms"`
	Global   Percentiles `json:"global_post_dial_less_push_ms"`
	Mixed    Percentiles `json:"mixed_post_dial_less_push_ms"`
	// RingbackRatio is the median of Regional over that of Global, or zero if either has no ringback.
	RingbackRatio float64 `json:"ringback_ratio"`
}

// summarizeHomes returns nil if no party has a regional home.
func summarizeHomes(calls []*replay.Call) *Homes {
	var regional, global, mixed []time.Duration
	for _, call := range calls {
		if !call.IsMarked || !call.Has(replay.Ringback) {
			continue
		}
		delays := &mixed
		if replay.IsRegionalCall(call.Regions, call.Homes) {
			delays = &regional
		} else if call.Homes == [2]history.Region{} {
			delays = &global
		}
		*delays = append(*delays, call.Times[replay.Ringback]-call.Times[replay.Start]-call.PushDelay)
	}
	if len(regional)+len(mixed) == 0 {
		return nil
	}
	homes := &Homes{Regional: computePercentiles(regional), Global: computePercentiles(global), Mixed: computePercentiles(mixed)}
	if homes.Global.P50 > 0 {
		homes.RingbackRatio = homes.Regional.P50 / homes.Global.P50
	}
	return homes
}

func (r *Report) buildHomeTable() table {
	homes := table{Title: "Homes (post-dial delays in ms, less the push's)"}
	homes.addRow("phase\tregional p50\tp99\tmax\tglobal p50\tp99\tmax\tmixed p50\tp99\tmax\tregional / global")
	for _, phase := range r.Phases {
		if figures := phase.Homes; figures != nil {
			homes.addRow("%s\t%s\t%s\t%s\t%.3f", safetext.Escape(phase.Name), formatPercentiles(figures.Regional), formatPercentiles(figures.Global),
				formatPercentiles(figures.Mixed), figures.RingbackRatio)
		}
	}
	return homes
}
