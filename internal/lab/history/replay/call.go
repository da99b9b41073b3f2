package replay

import (
	"iter"
	"time"

	"github.com/vanterra/mist/internal/lab/history"
)

// Step is an event that a call has at most once.
type Step uint8

// The steps. The steps of the two sides are adjacent, in the order of history.Side.
const (
	Start Step = iota
	Ring
	CallerHangup
	CalleeHangup
	CallerEnd
	CalleeEnd
	Ringback
	Outcome
	CalleeConnected
	Reject
	Missed
	stepCount
)

var stepKinds = [stepCount]history.Kind{
	history.KindCallStart, history.KindRing, history.KindHangup, history.KindHangup, history.KindCallEnd,
	history.KindCallEnd, history.KindRingback, history.KindOutcome, history.KindCalleeConnected, history.KindReject,
	history.KindMissed,
}

// GetEntryStep returns the step by which side enters a call.
func GetEntryStep(side history.Side) Step { return Start + Step(side) }

// GetHangupStep returns the hang-up of side.
func GetHangupStep(side history.Side) Step { return CallerHangup + Step(side) }

// GetEndStep returns the call_end of side.
func GetEndStep(side history.Side) Step { return CallerEnd + Step(side) }

// GetStep returns the step that an event of a call records.
func GetStep(event *history.Event) Step {
	step := Start
	for stepKinds[step] != event.Kind {
		step++
	}
	if step == CallerHangup || step == CallerEnd {
		step += Step(event.Side)
	}
	return step
}

// Call is the first occurrence of each step of one call attempt.
type Call struct {
	ID uint64
	// Times holds Never for a step that has not happened.
	Times [stepCount]time.Duration
	// Phones holds, by side, the caller and the phone that rang.
	Phones      [2]PhoneID
	RingVersion uint64
	// PushDelay is set by the report, to the delay of the first push to a callee that was asleep.
	PushDelay time.Duration
	// Callee is the identity that the caller dialed.
	Callee history.Identity
	// MissedIdentity is the identity that got the report.
	MissedIdentity history.Identity
	Shards         [stepCount]uint16
	EndReasons     [2]history.Reason
	Descriptions   [2]uint32
	Reason         history.Reason
	Cohort         history.Cohort
	Regions, Homes [2]history.Region
	Outcome        history.Outcome
	// ReportState is that of the first report, which is the step Missed.
	ReportState history.ReportState
	// IsMarked is free for the owner of the State to use.
	IsMarked bool
}

var newCall = Call{Times: [stepCount]time.Duration{Never, Never, Never, Never, Never, Never, Never, Never, Never, Never, Never}}

// Has reports whether step has happened.
func (c *Call) Has(step Step) bool { return c.Times[step] != Never }

// IsActive reports whether side has entered the call and not left it.
func (c *Call) IsActive(side history.Side) bool {
	if side == history.Caller && c.Has(Outcome) && c.Outcome != history.Connected {
		return false
	}
	return c.Has(GetEntryStep(side)) && !c.Has(GetEndStep(side))
}

// GetEvent rebuilds the event that recorded step.
func (c *Call) GetEvent(step Step) history.Event {
	event := history.Event{Time: c.Times[step], Kind: stepKinds[step], Call: c.ID, Shard: c.Shards[step]}
	switch step {
	case Start, Ring:
		event.Identity, event.Incarnation = c.Phones[step-Start].Identity, c.Phones[step-Start].Incarnation
		event.Callee, event.Version = c.Callee, c.RingVersion
	case Missed:
		event.Identity, event.State = c.MissedIdentity, c.ReportState
	case Outcome:
		event.Outcome, event.Reason = c.Outcome, c.Reason
	case CallerHangup, CalleeHangup:
		event.Side = history.Side(step - CallerHangup)
	case CallerEnd, CalleeEnd:
		event.Side, event.Reason = history.Side(step-CallerEnd), c.EndReasons[step-CallerEnd]
		event.Descriptions = c.Descriptions[event.Side]
	default:
	}
	return event
}

// IterateCalls yields every call, in the order of its first event.
func (s *State) IterateCalls() iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		for index := range s.calls.length {
			if !yield(s.calls.get(index)) {
				return
			}
		}
	}
}

// FindCall returns nil if no event has named id.
func (s *State) FindCall(id uint64) *Call {
	if index, exists := s.callIndexes[id]; exists {
		return s.calls.get(index)
	}
	return nil
}

func (s *State) applyCall(event *history.Event) (call *Call, isRepeated bool) {
	call, step := getOrAdd(&s.callIndexes, &s.calls, event.Call, &newCall), GetStep(event)
	if call.Has(step) {
		return call, true
	}
	wasActive := [...]bool{call.IsActive(history.Caller), call.IsActive(history.Callee)}
	call.ID, call.Times[step], call.Shards[step] = event.Call, event.Time, event.Shard
	switch step {
	case Start:
		call.Phones[history.Caller], call.Callee = PhoneID{event.Identity, event.Incarnation}, event.Callee
		call.Cohort, call.Regions, call.Homes = event.Cohort, event.Regions, event.Homes
	case Ring:
		call.Phones[history.Callee], call.RingVersion = PhoneID{event.Identity, event.Incarnation}, event.Version
	case Missed:
		call.MissedIdentity, call.ReportState = event.Identity, event.State
	case Outcome:
		call.Outcome, call.Reason = event.Outcome, event.Reason
	case CallerEnd, CalleeEnd:
		call.EndReasons[event.Side], call.Descriptions[event.Side] = event.Reason, event.Descriptions
	default:
	}
	for side, wasActive := range wasActive {
		if isActive := call.IsActive(history.Side(side)); isActive != wasActive {
			s.GetPhone(call.Phones[side]).countCall(isActive, event.Time)
		}
	}
	return call, false
}

func (p *Phone) countCall(isActive bool, now time.Duration) {
	if isActive {
		p.ActiveCalls++
		p.TotalCalls++
		return
	}
	// A power-off has already cleared the count.
	p.ActiveCalls, p.LastCallEndTime = max(p.ActiveCalls, 1)-1, now
}
