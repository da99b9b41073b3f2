package report_test

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/report"
)

const (
	caller history.Identity = iota
	callee
	other
)

// script is a history in which the first incarnations of caller and callee registered before time zero.
type script struct {
	symbols history.Symbols
	events  []history.Event
}

func newScript() *script {
	s := new(script)
	for _, identity := range []history.Identity{caller, callee} {
		s.add(-9000, history.Event{Kind: history.KindLogin, Identity: identity})
		s.add(-8990, history.Event{Kind: history.KindRegisterAck, Identity: identity, Version: 1})
	}
	return s
}

func (s *script) add(milliseconds int, event history.Event) {
	event.Time = time.Duration(milliseconds) * time.Millisecond
	s.events = append(s.events, event)
}

func (s *script) addNote(milliseconds int, kind history.Kind, name string, routers ...string) {
	s.add(milliseconds, history.Event{Kind: kind, Note: s.symbols.AddNote(history.Note{Name: name, Routers: routers})})
}

// addAttempt adds an attempt to callee that is rejected after a ringback, or refused if that is zero.
func (s *script) addAttempt(start, postDialDelay int, cohort string) {
	call := uint64(len(s.events))
	s.add(start, history.Event{Kind: history.KindCallStart, Call: call, Callee: callee, Cohort: s.symbols.InternCohort(cohort)})
	if postDialDelay == 0 {
		s.add(start, history.Event{Kind: history.KindOutcome, Call: call, Outcome: history.Busy, Reason: history.ReasonOverload})
		return
	}
	s.add(start+postDialDelay, history.Event{Kind: history.KindRing, Call: call, Identity: callee, Version: 1})
	s.add(start+postDialDelay, history.Event{Kind: history.KindRingback, Call: call})
	s.add(start+postDialDelay, history.Event{Kind: history.KindCallEnd, Call: call, Side: history.Callee})
	s.add(start+postDialDelay, history.Event{Kind: history.KindOutcome, Call: call, Outcome: history.Rejected})
}

func (s *script) buildReport() *report.Report {
	slices.SortStableFunc(s.events, func(a, b history.Event) int { return cmp.Compare(a.Time, b.Time) })
	builder := report.NewBuilder(&s.symbols)
	for _, event := range s.events {
		builder.Observe(&event)
	}
	return builder.Finish()
}

func TestEligibility(t *testing.T) {
	type events = map[int]history.Event
	var (
		otherRing    = history.Event{Kind: history.KindRing, Call: 2, Identity: callee}
		otherEnd     = history.Event{Kind: history.KindCallEnd, Call: 2, Side: history.Callee}
		calleeDials  = history.Event{Kind: history.KindCallStart, Call: 2, Identity: callee, Callee: other}
		calleeLogin  = history.Event{Kind: history.KindLogin, Identity: callee, Incarnation: 1}
		calleeAck    = history.Event{Kind: history.KindRegisterAck, Identity: callee, Incarnation: 1, Version: 2}
		calleeOff    = history.Event{Kind: history.KindPowerOff, Identity: callee}
		callerLogin  = history.Event{Kind: history.KindLogin, Identity: caller, Incarnation: 1}
		callerAck    = history.Event{Kind: history.KindRegisterAck, Identity: caller, Incarnation: 1, Version: 2}
		cancellation = history.Event{Kind: history.KindOutcome, Call: 1, Outcome: history.Rejected, Reason: history.ReasonCancelled}
	)
	// The attempt under test starts at zero. Keys are milliseconds.
	for name, test := range map[string]struct {
		events     events
		isEligible bool
	}{
		"nothing happens":          {nil, true},
		"it rings":                 {events{5: {Kind: history.KindRing, Call: 1, Identity: callee}}, true},
		"its ring precedes it":     {events{-5: {Kind: history.KindRing, Call: 1, Identity: callee, Shard: 1}}, true},
		"it is refused":            {events{5: {Kind: history.KindOutcome, Call: 1, Outcome: history.Busy}}, true},
		"callee roams":             {events{5: {Kind: history.KindRegisterAck, Identity: callee, Version: 2}}, true},
		"other call ended before":  {events{-500: otherRing, -1: otherEnd}, true},
		"other call ends inside":   {events{-500: otherRing, 1: otherEnd}, false},
		"other call lies inside":   {events{100: otherRing, 200: otherEnd}, false},
		"other call starts after":  {events{2001: otherRing}, true},
		"callee is dialing":        {events{-500: calleeDials}, false},
		"callee's attempt failed":  {events{-500: calleeDials, -1: {Kind: history.KindOutcome, Call: 2, Outcome: history.Busy}}, true},
		"callee's attempt is up":   {events{-500: calleeDials, -1: {Kind: history.KindOutcome, Call: 2, Outcome: history.Connected}}, false},
		"callee is off":            {events{-1: calleeOff}, false},
		"callee goes off at 2 s":   {events{2000: calleeOff}, false},
		"callee goes off after":    {events{2001: calleeOff}, true},
		"callee rebooted in call":  {events{-900: otherRing, -800: calleeOff, -500: calleeLogin, -1: calleeAck}, true},
		"login completes inside":   {events{-500: calleeLogin, 1: calleeAck}, false},
		"login starts inside":      {events{1999: calleeLogin}, false},
		"caller cancels inside":    {events{1999: cancellation}, false},
		"caller cancels after":     {events{2001: cancellation}, true},
		"caller goes off":          {events{1999: {Kind: history.KindPowerOff, Identity: caller}}, false},
		"caller superseded inside": {events{5: callerLogin, 1999: callerAck}, false},
		"caller superseded after":  {events{5: callerLogin, 2001: callerAck}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.addNote(-1000, history.KindPhase, "peak")
			s.add(0, history.Event{Kind: history.KindCallStart, Call: 1, Identity: caller, Callee: callee})
			for milliseconds, event := range test.events {
				s.add(milliseconds, event)
			}
			require.Equal(t, test.isEligible, s.buildReport().Phases[0].Eligible == 1)
		})
	}
}

// buildSampleReport has a phase of 25 s, whose windows are 10 s and 15 s long.
func buildSampleReport(phaseName string) *report.Report {
	s := newScript()
	s.addNote(0, history.KindPhase, phaseName)
	s.addAttempt(0, 10, "near")
	s.addAttempt(5000, 2000, "near")
	s.addAttempt(10000, 20, "near")
	s.addAttempt(15000, 2001, "far")
	s.addAttempt(21000, 0, "far")
	s.add(3000, history.Event{Kind: history.KindRegisterAck, Identity: caller, Version: 2, Delay: 7 * time.Millisecond})
	s.addNote(14000, history.KindFault, "kill", "spine-1")
	s.addNote(16000, history.KindFault, history.ActionRecover, "spine-1")
	s.addNote(25000, history.KindPhase, history.PhaseDrain)
	s.addNote(26000, history.KindPhase, history.PhaseRollCall)
	s.addAttempt(26000, 1, "")
	return s.buildReport()
}

func TestPhaseFigures(t *testing.T) {
	summary := buildSampleReport("peak")
	require.Len(t, summary.Phases, 1)
	phase := summary.Phases[0]
	require.Equal(t, report.Outcomes{Rejected: 4, Busy: 1}, phase.Outcomes)
	require.Equal(t, map[string]int{"rejected": 4, "busy/overload": 1}, phase.Reasons)
	require.InDelta(t, 3.0/5, phase.RingSuccess, 1e-9)
	require.InDelta(t, 1.0/3, phase.WorstWindowRingSuccess, 1e-9)
	require.Equal(t, report.Percentiles{P50: 20, P99: 2001, Max: 2001}, phase.PostDialMilliseconds)
	require.Equal(t, report.Percentiles{P50: 7, P99: 7, Max: 7}, phase.RegisterMilliseconds)
	require.Equal(t, report.Percentiles{P50: 10, P99: 10, Max: 10}, summary.Setup.RegisterMilliseconds)
	require.InDelta(t, 1, phase.Cohorts["near"].RingSuccess, 0)
	require.Zero(t, phase.Cohorts["far"].RingSuccess)
	require.Len(t, phase.Misses, 2)
	require.Equal(t, "busy/overload", phase.Misses[1].Result)
	require.Equal(t, 1, summary.RollCall.Attempts)
	require.Equal(t, 1, summary.Series[15].Missed)
	require.Equal(t, 1, summary.Series[3].Registrations)
}

func TestShardsShareTheirPhases(t *testing.T) {
	s := newScript()
	for index, name := range []string{"steady", "steady"} {
		for shard := range 3 {
			note := s.symbols.AddNote(history.Note{Name: name})
			s.add(1000*index+shard, history.Event{Kind: history.KindPhase, Note: note, Shard: uint16(shard)})
		}
	}
	require.Len(t, s.buildReport().Phases, 2)
}

func TestJSONHasDocumentedKeys(t *testing.T) {
	var output strings.Builder
	require.NoError(t, buildSampleReport("peak").WriteJSON(&output))
	var decoded struct{ Phases []map[string]any }
	require.NoError(t, json.Unmarshal([]byte(output.String()), &decoded))
	for key := range strings.FieldsSeq(`name attempts skipped outcomes ring_success worst_window_ring_success
		post_dial_ms register_ms router_cpu_seconds router_rss_bytes`) {
		require.Contains(t, decoded.Phases[0], key)
	}
}

func TestPhaseNameStaysText(t *testing.T) {
	summary := buildSampleReport("<script>\x1b[2J")
	var text, page strings.Builder
	summary.Print(&text)
	require.Contains(t, text.String(), `<script>\u001b[2J`)
	require.Contains(t, text.String(), "33.333%")

	require.NoError(t, summary.WriteHTML(&page))
	require.NotContains(t, page.String(), "<script")
	require.NotContains(t, page.String(), "NaN")
	require.Contains(t, page.String(), `<rect class="fault" x="560" width="80"`)
}

func TestRegionsHaveTheirOwnWorstWindows(t *testing.T) {
	s := newScript()
	s.addNote(0, history.KindPhase, "peak")
	for index, attempt := range []struct {
		regions       [2]history.Region
		postDialDelay int
	}{{[2]history.Region{1, 1}, 10}, {[2]history.Region{1, 2}, 10}, {[2]history.Region{2, 3}, 10}, {[2]history.Region{3, 1}, 0}} {
		first := len(s.events)
		s.addAttempt(4000*index, attempt.postDialDelay, "")
		s.events[first].Regions = attempt.regions
	}
	s.addNote(20000, history.KindPhase, history.PhaseDrain)
	summary := s.buildReport()
	largest := report.RingFigures{Eligible: 3, RingSuccess: 2.0 / 3, SlowRingSuccess: 2.0 / 3, LateRingSuccess: 2.0 / 3}
	require.Equal(t, &report.Regions{
		Largest: largest, Others: report.RingFigures{Eligible: 1, RingSuccess: 1, WorstWindowRingSuccess: 1, SlowRingSuccess: 1, LateRingSuccess: 1},
		Each: map[history.Region]report.RingFigures{1: largest, 2: {Eligible: 2, RingSuccess: 1, WorstWindowRingSuccess: 1, SlowRingSuccess: 1, LateRingSuccess: 1}, 3: {Eligible: 2, RingSuccess: 0.5, SlowRingSuccess: 0.5, LateRingSuccess: 0.5}},
	}, summary.Phases[0].Regions)
	var text strings.Builder
	summary.Print(&text)
	require.Regexp(t, `largest +3 +66.666% +0.000% +66.666%\n.* only others +1 +100.000% +100.000%`, text.String())
	require.Nil(t, buildSampleReport("peak").Phases[0].Regions)
}

func TestSlowestLoginBelongsToThePhaseOfItsStart(t *testing.T) {
	// The login starts at 1 s, the next event is at 8 s, and the history ends at 30 s.
	for event, expected := range map[history.Event]float64{
		{Kind: history.KindRegisterAck, Identity: other, Version: 1}:                 7000,
		{Kind: history.KindPowerOff, Identity: other}:                                7000,
		{Kind: history.KindLogin, Identity: other, Incarnation: 1}:                   7000,
		{Kind: history.KindRegisterAck, Identity: other, Incarnation: 1, Version: 1}: 29000,
	} {
		s := newScript()
		s.addNote(0, history.KindPhase, "storm")
		s.add(1000, history.Event{Kind: history.KindLogin, Identity: other})
		s.addNote(5000, history.KindPhase, history.PhaseDrain)
		s.add(8000, event)
		s.addNote(30000, history.KindPhase, history.PhaseRollCall)
		require.InDelta(t, expected, s.buildReport().Phases[0].SlowestLoginMilliseconds, 0, event)
	}
}

func TestSleepingCallee(t *testing.T) {
	type events = map[int]history.Event
	const noPush = -1
	var (
		suspend   = history.Event{Kind: history.KindSuspend, Identity: callee}
		killed    = history.Event{Kind: history.KindKilled, Identity: callee}
		wake      = history.Event{Kind: history.KindWake, Identity: callee}
		ack       = history.Event{Kind: history.KindRegisterAck, Identity: callee, Version: 3}
		ring      = history.Event{Kind: history.KindRing, Call: 1, Identity: callee}
		ringback  = history.Event{Kind: history.KindRingback, Call: 1}
		missed    = history.Event{Kind: history.KindMissed, Call: 1, Identity: callee}
		otherRing = history.Event{Kind: history.KindRing, Call: 2, Identity: callee}
	)
	type killedCounts struct{ attempts, inTime, rung, missed, lost int }
	// The attempt starts at zero. Its first push is delivered at pushTime, after a delay of 3 s.
	for name, test := range map[string]struct {
		events                    events
		pushTime, eligible, rings int
		killed                    killedCounts
	}{
		"ringback at the limit":     {events{-1: suspend, 4999: ring, 5000: ringback}, 3200, 1, 1, killedCounts{}},
		"ringback after the limit":  {events{-1: suspend, 5000: ring, 5001: ringback}, 3200, 1, 0, killedCounts{}},
		"push after the limit":      {events{-1: suspend, 5500: otherRing, 9499: ring, 9500: ringback}, 9000, 1, 0, killedCounts{}},
		"callee wakes by itself":    {events{-1: suspend, 1800: wake, 2400: ack, 2500: ring, 2600: ringback}, 3200, 1, 1, killedCounts{}},
		"callee suspends and wakes": {events{100: suspend, 1800: wake, 2400: ack, 2500: ring, 2600: ringback}, 3200, 1, 1, killedCounts{}},
		"no push":                   {events{-1: suspend, 2000: ring, 2001: ringback}, noPush, 1, 0, killedCounts{}},
		"callee stays awake":        {events{3999: ring, 4000: ringback}, 3200, 1, 0, killedCounts{}},
		"callee suspends meanwhile": {events{100: suspend, 3999: ring, 4000: ringback}, 3200, 1, 1, killedCounts{}},
		"wake is pending":           {events{-500: suspend, -1: wake, 2500: ack, 2599: ring, 2600: ringback}, noPush, 1, 0, killedCounts{}},
		"other call inside":         {events{-1: suspend, 4999: otherRing}, 3200, 0, 0, killedCounts{}},
		"other call after":          {events{-1: suspend, 5001: otherRing}, 3200, 1, 0, killedCounts{}},
		"killed and rung":           {events{-1: killed, 3300: wake, 3400: ack, 3500: ring}, 3200, 0, 0, killedCounts{attempts: 1, rung: 1}},
		"ring after the limit":      {events{-1: suspend, 4000: ringback, 5001: ring}, 3200, 1, 0, killedCounts{}},
		"ringback without a ring":   {events{-1: suspend, 4000: ringback}, 3200, 1, 0, killedCounts{}},
		"killed after the ring":     {events{-1: suspend, 3500: ring, 3600: ringback, 4900: killed}, 3200, 1, 1, killedCounts{}},
		"killed, at the limit":      {events{-1: killed, 6999: ringback, 7000: ring}, 3200, 0, 0, killedCounts{attempts: 1, inTime: 1, rung: 1}},
		"killed, after the limit":   {events{-1: killed, 6999: ringback, 7001: ring}, 3200, 0, 0, killedCounts{attempts: 1, rung: 1}},
		"killed after the start":    {events{100: killed, 3900: ring, 4000: ringback}, noPush, 0, 0, killedCounts{attempts: 1, inTime: 1, rung: 1}},
		"killed, other call inside": {events{-1: killed, 6999: otherRing}, 3200, 0, 0, killedCounts{}},
		"killed and missed":         {events{-1: killed, 3300: wake, 3400: ack, 9000: missed}, 3200, 0, 0, killedCounts{attempts: 1, missed: 1}},
		"killed and busy":           {events{-1: killed, 9000: {Kind: history.KindOutcome, Call: 1, Outcome: history.Busy, Reason: history.ReasonCalleeBusy}}, 3200, 0, 0, killedCounts{attempts: 1}},
		"killed and lost":           {events{-1: killed}, noPush, 0, 0, killedCounts{attempts: 1, lost: 1}},
		"killed and still waking":   {events{-500: killed, -400: wake, 1: ack}, noPush, 0, 0, killedCounts{attempts: 1, lost: 1}},
		"killed and awake again":    {events{-500: killed, -400: wake, -1: ack}, noPush, 1, 0, killedCounts{}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.addNote(-1000, history.KindPhase, "peak")
			s.add(0, history.Event{Kind: history.KindCallStart, Call: 1, Identity: caller, Callee: callee})
			if test.pushTime != noPush {
				s.add(test.pushTime, history.Event{Kind: history.KindPush, Identity: callee, Calls: s.symbols.AddCalls([]uint64{1}), Delay: 3 * time.Second})
				s.add(test.pushTime+1, history.Event{Kind: history.KindPush, Identity: callee, Calls: s.symbols.AddCalls([]uint64{1}), Delay: time.Minute})
			}
			for milliseconds, event := range test.events {
				s.add(milliseconds, event)
			}
			phase := s.buildReport().Phases[0]
			require.Equal(t, test.eligible, phase.Eligible)
			require.Len(t, phase.Misses, test.eligible-test.rings)
			figures := cmp.Or(phase.Handsets, new(report.Handsets)).Killed
			actual := killedCounts{figures.Attempts, int(figures.RingSuccess * float64(figures.Attempts)), figures.Rung, figures.Missed, figures.Lost}
			require.Equal(t, test.killed, actual)
		})
	}
}

func TestLimitUsesTheDelayOfTheFirstAcceptedPush(t *testing.T) {
	type push struct {
		kind              history.Kind
		acceptTime, delay int
	}
	for name, test := range map[string]struct {
		pushes               []push
		ringTime             int
		success, lateSuccess float64
	}{
		"first is lost":           {[]push{{history.KindPushLost, 500, 300}, {history.KindPush, 4500, 9000}}, 10000, 0, 1},
		"slow first is lost":      {[]push{{history.KindPushLost, 500, 5000}, {history.KindPush, 4500, 300}}, 6000, 1, 1},
		"second overtakes first":  {[]push{{history.KindPush, 500, 8000}, {history.KindPush, 4500, 300}}, 6000, 1, 1},
		"ring comes after 20 s":   {[]push{{history.KindPushLost, 500, 300}, {history.KindPush, 19000, 300}}, 20001, 0, 0},
		"first takes beyond 20 s": {[]push{{history.KindPush, 500, 19000}}, 20001, 1, 0},
	} {
		s := newScript()
		s.addNote(-1000, history.KindPhase, "peak")
		s.add(-1, history.Event{Kind: history.KindSuspend, Identity: callee})
		s.add(0, history.Event{Kind: history.KindCallStart, Call: 1, Identity: caller, Callee: callee})
		for _, push := range test.pushes {
			s.add(push.acceptTime+push.delay, history.Event{Kind: push.kind, Identity: callee, Calls: s.symbols.AddCalls([]uint64{1}), Delay: time.Duration(push.delay) * time.Millisecond})
		}
		s.add(test.ringTime-100, history.Event{Kind: history.KindRingback, Call: 1})
		s.add(test.ringTime, history.Event{Kind: history.KindRing, Call: 1, Identity: callee})
		phase := s.buildReport().Phases[0]
		require.Equal(t, report.RingFigures{Eligible: 1, RingSuccess: test.success, WorstWindowRingSuccess: test.success, SlowRingSuccess: test.success, LateRingSuccess: test.lateSuccess}, phase.RingFigures, name)
		require.InDelta(t, test.ringTime, phase.RingMilliseconds.P50, 0, name)
		require.InDelta(t, test.ringTime-test.pushes[0].delay, phase.Handsets.RingMilliseconds.P50, 0, name)
	}
}

func TestWakeCountsAsLoginAndLaterPushesFindThePhoneAwake(t *testing.T) {
	s := newScript()
	s.addNote(0, history.KindPhase, "peak")
	for index, kind := range []history.Kind{history.KindSuspend, history.KindPush, history.KindWake, history.KindPush, history.KindRegisterAck} {
		s.add(1000*index, history.Event{Kind: kind, Identity: callee, Version: 3})
	}
	phase := s.buildReport().Phases[0]
	require.InDelta(t, 2000, phase.SlowestLoginMilliseconds, 0)
	require.Equal(t, &report.Handsets{Pushes: 2, AwakePushes: 1, Killed: report.KilledAttempts{RingSuccess: 1, LateRingSuccess: 1}}, phase.Handsets)
}
