package report_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
)

func TestRecoveryStartsAfterTheLastWindowWithMisses(t *testing.T) {
	for lastRefusal, expected := range map[int]*int{-1: new(0), 6: new(7), 27: nil} {
		s := newScript()
		s.addNote(0, history.KindPhase, "recovery")
		for second := 0; second < 30; second += 3 {
			postDialDelay := 100
			if second <= lastRefusal {
				postDialDelay = 0
			}
			s.addAttempt(1000*second+500, postDialDelay, "")
		}
		s.addNote(30_000, history.KindPhase, history.PhaseDrain)
		require.Equal(t, expected, s.buildReport().Phases[0].Overload.RecoverySeconds, "refusals until second %d", lastRefusal)
	}
}

func TestOverloadCountsLateRefusalsLateHangupsAndPushesWithoutARing(t *testing.T) {
	s := newScript()
	s.addNote(0, history.KindPhase, "overload")
	for index, hangupDelay := range []int{5000, 5001} {
		call, start := uint64(100+index), 10_000*index
		s.add(start, history.Event{Kind: history.KindCallStart, Call: call, Callee: callee})
		s.add(start+50, history.Event{Kind: history.KindPush, Identity: callee, Calls: s.symbols.AddCalls([]uint64{call})})
		s.add(start+100, history.Event{Kind: history.KindRing, Call: call, Identity: callee, Version: 1})
		s.add(start+200, history.Event{Kind: history.KindOutcome, Call: call, Outcome: history.Connected})
		s.add(start+300, history.Event{Kind: history.KindHangup, Call: call, Side: history.Callee})
		s.add(start+300, history.Event{Kind: history.KindCallEnd, Call: call, Side: history.Callee})
		s.add(start+300+hangupDelay, history.Event{Kind: history.KindCallEnd, Call: call, Side: history.Caller})
	}
	s.addAttempt(20_000, 0, "")
	s.add(30_000, history.Event{Kind: history.KindCallStart, Call: 200, Callee: callee})
	s.add(30_050, history.Event{Kind: history.KindPush, Identity: callee, Calls: s.symbols.AddCalls([]uint64{200})})
	s.add(32_001, history.Event{Kind: history.KindOutcome, Call: 200, Outcome: history.Busy, Reason: history.ReasonOverload})
	s.add(33_000, history.Event{Kind: history.KindMissed, Call: 200, Identity: callee})
	s.addNote(40_000, history.KindPhase, history.PhaseDrain)

	result := s.buildReport()
	require.Equal(t, &report.Overload{
		Refusals: 2, RefusalSuccess: 0.5, PushedAttempts: 3, PushedRingShare: 2.0 / 3,
		Hangups: 2, HangupSuccess: 0.5, HangupMilliseconds: report.Percentiles{P50: 5000, P99: 5001, Max: 5001},
	}, result.Phases[0].Overload)
	var summary strings.Builder
	result.Print(&summary)
	require.Regexp(t, `overload +2 +50.000% +3 +66.666% +2 +50.000% +5.0 +never`, summary.String())
}
