package report

import (
	"fmt"
	"time"

	"github.com/vanterra/mist/internal/config/safetext"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/lab/history/replay"
)

const (
	refusalDeadline = 2 * time.Second
	hangupDeadline  = 5 * time.Second
	// recoveredRingSuccess is the ring success of each window after Overload.RecoverySeconds.
	recoveredRingSuccess = 0.99
)

// Overload describes how a phase has treated the attempts that it refused, and those that it admitted. A share of nothing is 1.
type Overload struct {
	// Refusals counts the outcomes of busy that the callee did not cause, and RefusalSuccess is the share that came within 2 s of the tap.
	Refusals       int     `json:"refusals"`
	RefusalSuccess float64 `json:"refusals_within_2s"`
	// PushedAttempts counts the eligible attempts that caused a push, and PushedRingShare is the share that rang at any time.
	PushedAttempts  int     `json:"pushed_attempts"`
	PushedRingShare float64 `json:"pushed_ring_share"`
	// Hangups counts the connected calls that a user ended while the peer was undisturbed. HangupSuccess is the share that ended
	// at the peer within 5 s.
	Hangups            int         `json:"hangups"`
	HangupSuccess      float64     `json:"hangups_within_5s"`
	HangupMilliseconds Percentiles `json:"hangup_ms"`
	// RecoverySeconds is the first second of the phase from which every window of 10 s has a ring success of 99%.
	// It is nil if the last window has less.
	RecoverySeconds *int `json:"recovery_seconds"`
}

func isRefused(call *replay.Call) bool {
	return call.Outcome == history.Busy && call.Reason != history.ReasonCalleeBusy
}

// summarizeOverload takes the attempts that started in the phase at index.
func (b *Builder) summarizeOverload(index int, calls []*replay.Call) *Overload {
	figures := &Overload{RecoverySeconds: b.computeRecoverySeconds(index, calls)}
	var hangupDelays []time.Duration
	var lateRefusalCount, unrungCount, lateHangupCount int
	for _, call := range calls {
		if isRefused(call) {
			figures.Refusals++
			lateRefusalCount += int(countIf(call.Times[replay.Outcome]-call.Times[replay.Start] > refusalDeadline))
		}
		// A push is also attributed to the other attempts in progress. One that was refused and never reported has no record, and so caused none.
		mayHaveRecord := !isRefused(call) || call.Has(replay.Ring) || call.Has(replay.Missed)
		if attempt := b.candidates[call]; call.IsMarked && attempt != nil && attempt.pushCount > 0 && mayHaveRecord {
			figures.PushedAttempts++
			unrungCount += int(countIf(!call.Has(replay.Ring)))
		}
		if delay, isCounted := b.getHangupDelay(call); isCounted {
			hangupDelays = append(hangupDelays, delay)
			lateHangupCount += int(countIf(delay > hangupDeadline))
		}
	}
	figures.Hangups, figures.HangupMilliseconds = len(hangupDelays), computePercentiles(hangupDelays)
	figures.RefusalSuccess = computeSuccess(figures.Refusals, lateRefusalCount)
	figures.PushedRingShare = computeSuccess(figures.PushedAttempts, unrungCount)
	figures.HangupSuccess = computeSuccess(figures.Hangups, lateHangupCount)
	return figures
}

// getHangupDelay returns the time from the first hang-up of a connected call to its end at the peer, or to the end of the history.
// It does not count a call of which a party has lost its process or its identity since the start.
func (b *Builder) getHangupDelay(call *replay.Call) (delay time.Duration, isCounted bool) {
	side := history.Caller
	if call.Times[replay.CalleeHangup] < call.Times[replay.CallerHangup] {
		side = history.Callee
	}
	hangup := replay.GetHangupStep(side)
	if call.Outcome != history.Connected || !call.Has(hangup) {
		return 0, false
	}
	delay = max(min(call.Times[replay.GetEndStep(side.GetPeer())], b.lastTime)-call.Times[hangup], 0)
	isUndisturbed := b.state.IsUndisturbed(call.Phones[history.Caller], call.Times[replay.Start]) && b.state.IsUndisturbed(call.Phones[history.Callee], call.Times[replay.Start])
	return delay, isUndisturbed
}

func (b *Builder) computeRecoverySeconds(index int, calls []*replay.Call) *int {
	const windowSeconds = int(windowLength / time.Second)
	seconds := make([]tally, max(int((min(b.getDuration(index), maxSeriesLength)+windowTolerance)/time.Second), windowSeconds))
	for _, call := range calls {
		second := &seconds[min(max(int((call.Times[replay.Start]-b.phases[index].start)/time.Second), 0), len(seconds)-1)]
		second.eligible += int(countIf(call.IsMarked))
		second.missed += int(countIf(isMissed(call)))
	}
	var recovery *int
	for start := len(seconds) - windowSeconds; start >= 0; start-- {
		var window tally
		for _, second := range seconds[start : start+windowSeconds] {
			window.eligible, window.missed = window.eligible+second.eligible, window.missed+second.missed
		}
		if window.getRingSuccess() < recoveredRingSuccess {
			break
		}
		recovery = new(start)
	}
	return recovery
}

// buildOverloadTable has no rows unless an attempt was refused, a hang-up was late or a phase had to recover.
func (r *Report) buildOverloadTable() table {
	overload := table{Title: "Overload"}
	overload.addRow("phase\trefusals\twithin 2 s\tpushed attempts\trang\thang-ups\twithin 5 s\tslowest (s)\tat 99%% from (s)")
	isNotable := false
	for _, phase := range r.Phases {
		figures, recovery := phase.Overload, "never"
		if figures == nil {
			continue
		}
		if figures.RecoverySeconds != nil {
			recovery = fmt.Sprint(*figures.RecoverySeconds)
		}
		isNotable = isNotable || figures.Refusals > 0 || figures.HangupSuccess < 1 || recovery != "0"
		overload.addRow("%s\t%d\t%s\t%d\t%s\t%d\t%s\t%.1f\t%s", safetext.Escape(phase.Name), figures.Refusals, formatShare(figures.RefusalSuccess),
			figures.PushedAttempts, formatShare(figures.PushedRingShare), figures.Hangups, formatShare(figures.HangupSuccess), figures.HangupMilliseconds.Max/1000, recovery)
	}
	if !isNotable {
		return table{}
	}
	return overload
}
