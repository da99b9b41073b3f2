package replay

import (
	"cmp"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
)

// Cut is a fault that stops all traffic across the border of Region. EndTime is Never until the repair.
type Cut struct {
	Region             history.Region
	StartTime, EndTime time.Duration
}

type travel struct {
	time   time.Duration
	region history.Region
}

// ApplyCut takes a fault event and its action, which Apply cannot read.
func (s *State) ApplyCut(event *history.Event, action string) {
	switch {
	case event.Region == 0:
	case action == history.ActionCut:
		s.Cuts = append(s.Cuts, Cut{event.Region, event.Time, Never})
	case action == history.ActionRecover:
		if index := slices.IndexFunc(s.Cuts, func(cut Cut) bool { return cut.Region == event.Region && cut.EndTime == Never }); index >= 0 {
			s.Cuts[index].EndTime = event.Time
		}
	}
}

func (s *State) applyTravel(event *history.Event) {
	if s.travels == nil {
		s.travels = make(map[history.Identity][]travel)
	}
	s.travels[event.Identity] = append(s.travels[event.Identity], travel{event.Time, event.Region})
}

// getRegion returns the region of the phone at side. If the history omits it, a regional member is in the region of its home.
func (c *Call) getRegion(side history.Side) history.Region {
	return cmp.Or(c.Regions[side], c.Homes[side])
}

// CrossesBorder reports whether the path of call had points both in region and outside it, at any time from its start to
// endTime. Those points are the two phones and their homes.
func (s *State) CrossesBorder(call *Call, region history.Region, endTime time.Duration) bool {
	points := append([]history.Region{call.getRegion(history.Caller), call.getRegion(history.Callee)}, call.Homes[:]...)
	for _, moved := range slices.Concat(s.travels[call.Phones[history.Caller].Identity], s.travels[call.Callee]) {
		if call.Times[Start] <= moved.time && moved.time <= endTime {
			points = append(points, moved.region)
		}
	}
	return slices.Contains(points, region) && slices.ContainsFunc(points, func(point history.Region) bool { return point != region })
}

// IsCutOffFromPeerHome reports whether one cut has separated the phone at side of call, or its home, from the other party's home for all
// of the time from startTime to endTime.
func (s *State) IsCutOffFromPeerHome(call *Call, side history.Side, startTime, endTime time.Duration) bool {
	sender, peerHome := call.Phones[history.Caller].Identity, call.Homes[history.Callee]
	if side == history.Callee {
		sender, peerHome = call.Callee, call.Homes[history.Caller]
	}
	hasTraveled := slices.ContainsFunc(s.travels[sender], func(moved travel) bool {
		return min(startTime, call.Times[Start]) <= moved.time && moved.time <= endTime
	})
	return slices.ContainsFunc(s.Cuts, func(cut Cut) bool {
		isSeparated := func(point history.Region) bool { return (point == cut.Region) != (peerHome == cut.Region) }
		return cut.StartTime < startTime && endTime < cut.EndTime &&
			(isSeparated(call.Homes[side]) || !hasTraveled && isSeparated(call.getRegion(side)))
	})
}

// IsRegionalCall reports whether both parties of an attempt have one regional home and are in its region.
func IsRegionalCall(regions, homes [2]history.Region) bool {
	return homes[history.Caller] != 0 && homes[history.Caller] == homes[history.Callee] && regions == homes
}
