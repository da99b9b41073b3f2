package replay

import (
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

// CrossesBorder reports whether the path of call had points both in region and outside it, at any time from its start to
// endTime. Those points are the two phones and their homes.
func (s *State) CrossesBorder(call *Call, region history.Region, endTime time.Duration) bool {
	points := slices.Concat(call.Regions[:], call.Homes[:])
	for _, moved := range slices.Concat(s.travels[call.Phones[history.Caller].Identity], s.travels[call.Callee]) {
		if call.Times[Start] <= moved.time && moved.time <= endTime {
			points = append(points, moved.region)
		}
	}
	return slices.Contains(points, region) && slices.ContainsFunc(points, func(point history.Region) bool { return point != region })
}

// IsCutOffFromCalleeHome reports whether one cut has separated the caller of call, or the caller's home, from the callee's home for all
// of the time from startTime to endTime.
func (s *State) IsCutOffFromCalleeHome(call *Call, startTime, endTime time.Duration) bool {
	hasTraveled := slices.ContainsFunc(s.travels[call.Phones[history.Caller].Identity], func(moved travel) bool {
		return startTime <= moved.time && moved.time <= endTime
	})
	return slices.ContainsFunc(s.Cuts, func(cut Cut) bool {
		isSeparated := func(point history.Region) bool {
			return (point == cut.Region) != (call.Homes[history.Callee] == cut.Region)
		}
		return cut.StartTime < startTime && endTime < cut.EndTime &&
			(isSeparated(call.Homes[history.Caller]) || !hasTraveled && isSeparated(call.Regions[history.Caller]))
	})
}

// IsRegionalCall reports whether both parties of an attempt have one regional home and are in its region.
func IsRegionalCall(regions, homes [2]history.Region) bool {
	return homes[history.Caller] != 0 && homes[history.Caller] == homes[history.Callee] && regions == homes
}
