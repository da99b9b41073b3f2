package report_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
)

// path holds the regions and the homes of the two parties.
type path struct{ regions, homes [2]history.Region }

var (
	domesticPath     = path{[2]history.Region{1, 1}, [2]history.Region{1, 1}}
	foreignPath      = path{regions: [2]history.Region{2, 3}}
	globalInsidePath = path{regions: [2]history.Region{1, 1}}
	abroadPath       = path{[2]history.Region{2, 2}, [2]history.Region{1, 0}}
)

func (s *script) addAttemptOnPath(start, postDialDelay int, p path) {
	index := len(s.events)
	s.addAttempt(start, postDialDelay, "")
	s.events[index].Regions, s.events[index].Homes = p.regions, p.homes
}

func (s *script) addBorderFault(milliseconds int, action string) {
	s.addNote(milliseconds, history.KindFault, action)
	s.events[len(s.events)-1].Region = 1
}

func TestCutDividesAttemptsByTheirPath(t *testing.T) {
	s := newScript()
	s.addNote(0, history.KindPhase, "all")
	s.addAttemptOnPath(0, 0, domesticPath)
	s.addBorderFault(3000, history.ActionCut)
	for index, attempt := range []struct {
		path
		postDialDelay int
	}{{domesticPath, 300}, {domesticPath, 0}, {foreignPath, 500}, {globalInsidePath, 0}, {abroadPath, 0}} {
		s.addAttemptOnPath(6000+3000*index, attempt.postDialDelay, attempt.path)
	}
	s.addBorderFault(23_000, history.ActionRecover)
	s.addAttemptOnPath(27_500, 0, abroadPath)
	s.addAttemptOnPath(30_000, 700, globalInsidePath)
	s.addAttemptOnPath(33_000, 0, foreignPath)
	s.addNote(40_000, history.KindPhase, history.PhaseDrain)
	built := s.buildReport()

	require.Len(t, built.Cuts, 1)
	cut := built.Cuts[0]
	require.Equal(t, []int{2, 1, 2}, []int{cut.Inside.Eligible, cut.Outside.Eligible, cut.CrossingAttempts})
	require.Equal(t, []float64{3, 20, 0.5, 1}, []float64{cut.AtSeconds, cut.DurationSeconds, cut.Inside.RingSuccess, cut.Outside.RingSuccess})
	require.Equal(t, new(5), cut.RecoverySeconds, "the last miss across the border is in second 4")
	require.Equal(t, 9, built.Phases[0].Eligible, "a cut makes no attempt ineligible")
	require.Equal(t, &report.Homes{
		Regional: report.Percentiles{P50: 300, P99: 300, Max: 300}, Global: report.Percentiles{P50: 500, P99: 700, Max: 700}, RingbackRatio: 0.6,
	}, built.Phases[0].Homes)
}
