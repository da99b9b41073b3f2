package hotline

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// event is a line of the JSON output of `mist phone`, or a user's hang-up or a fault, with its time and source.
type event struct {
	Time time.Duration `json:"t"`
	// Phone is the certified name of the phone's member. It also serves as that phone's session description.
	Phone       string `json:"phone"`
	Event       string `json:"event"`
	State       string `json:"state,omitempty"`
	Position    int    `json:"position,omitempty"`
	Reason      string `json:"reason,omitempty"`
	Description string `json:"description,omitempty"`
	DisplayName string `json:"display_name,omitempty"`
	IsWithheld  bool   `json:"withheld,omitempty"`
	IsConfirmed bool   `json:"confirmed,omitempty"`
}

// The events that the test adds. IsWithheld is set on eventDial if the caller withholds its ID.
const (
	eventDial   = "dial"
	eventHangUp = "hang_up"
	eventKill   = "kill"
)

// recoveryPeriod follows a kill. The delays of its rings are reported separately.
const recoveryPeriod = time.Minute

// callRecord is what a history shows of one caller.
type callRecord struct {
	index                          int
	isWithheld                     bool
	dialTime, ringTime, hangUpTime time.Duration
	ringCount, connectionCount     int
	// operator has rung for the caller, and answerer is whose description the caller has got.
	operator, answerer string
	endCount           int
}

// summary is the result of checkHistory.
type summary struct {
	violations []string
	// maxRingDelay is the longest time for which an operator was free while the caller of its next ring waited.
	maxRingDelay, maxRecoveryRingDelay time.Duration
	// maxInversion is the longest time by which a caller rang before one that had dialed earlier.
	maxInversion, maxHangUpDelay time.Duration
}

// checker applies the rules to a history in which every operator answers, and each caller dials after the previous one is queued.
type checker struct {
	summary
	calls     map[string]*callRecord
	ringOrder []*callRecord
	// current has each operator's call, and freeTimes the end of its previous one.
	current   map[string]*callRecord
	freeTimes map[string]time.Duration
	killTime  time.Duration
}

func (c *checker) require(condition bool, rule string, subject any) {
	if !condition {
		c.violations = append(c.violations, fmt.Sprintf("%s: %+v", rule, subject))
	}
}

func checkHistory(history []event, operatorCount int) summary {
	c := &checker{calls: map[string]*callRecord{}, current: map[string]*callRecord{}, freeTimes: map[string]time.Duration{}, killTime: -time.Hour}
	for _, e := range history {
		c.applyEvent(e)
	}
	for name, call := range c.calls {
		c.require(call.ringCount == 1 && call.connectionCount == 2, "not-connected-once", name)
		c.require(call.answerer == call.operator, "wrong-answer", name)
		c.require(call.endCount == 2, "missing-end", name)
	}
	for rank, call := range c.ringOrder {
		// Only the referrals that are in flight together can ring in another order.
		c.require(rank-call.index < operatorCount && call.index-rank < operatorCount, "out-of-order", call.index)
		if index := slices.IndexFunc(c.ringOrder[:rank], func(other *callRecord) bool { return other.index > call.index }); index >= 0 {
			c.maxInversion = max(c.maxInversion, call.ringTime-c.ringOrder[index].ringTime)
		}
	}
	return c.summary
}

func (c *checker) applyEvent(e event) {
	call := cmp.Or(c.calls[e.Phone], c.current[e.Phone], new(callRecord))
	switch e.Event {
	case eventKill:
		c.killTime = e.Time
	case eventDial:
		c.calls[e.Phone] = &callRecord{index: len(c.calls), isWithheld: e.IsWithheld, dialTime: e.Time}
	case "incoming":
		c.applyRing(e)
	case "connected":
		call.connectionCount, call.answerer = call.connectionCount+1, cmp.Or(e.Description, call.answerer)
		c.require(e.DisplayName == "" || c.calls[e.Phone] == nil, "operator-revealed", e)
	case eventHangUp:
		call.hangUpTime = e.Time
	case "ended":
		call.endCount++
		c.require(call.hangUpTime != 0 && (e.Reason == "hangup" || e.Reason == "peer_hangup"), "dropped-call", e)
		c.maxHangUpDelay, c.freeTimes[e.Phone] = max(c.maxHangUpDelay, e.Time-call.hangUpTime), e.Time
		delete(c.current, e.Phone)
	case "missed", "error":
		c.require(false, "unexpected-event", e)
	}
}

func (c *checker) applyRing(e event) {
	call := cmp.Or(c.calls[e.Description], new(callRecord))
	c.require(call.dialTime != 0 && call.endCount == 0, "ring-without-caller", e)
	c.require(c.current[e.Phone] == nil, "busy-operator-rings", e)
	c.require(e.IsWithheld == call.isWithheld && (e.DisplayName == "") == e.IsWithheld && (e.IsWithheld || e.DisplayName == e.Description), "wrong-name", e)
	call.ringCount, call.ringTime, call.operator = call.ringCount+1, e.Time, e.Phone
	c.current[e.Phone], c.ringOrder = call, append(c.ringOrder, call)
	if delay := e.Time - max(c.freeTimes[e.Phone], call.dialTime); e.Time < c.killTime+recoveryPeriod {
		c.maxRecoveryRingDelay = max(c.maxRecoveryRingDelay, delay)
	} else {
		c.maxRingDelay = max(c.maxRingDelay, delay)
	}
}

func TestCheckerFindsEachViolation(t *testing.T) {
	serve := func(caller string) []event {
		return []event{
			{Phone: "operator", Event: "incoming", Description: caller, DisplayName: caller},
			{Phone: caller, Event: "connected", Description: "operator"},
			{Phone: "operator", Event: "connected"},
			{Phone: caller, Event: eventHangUp},
			{Phone: caller, Event: "ended", Reason: "hangup"},
			{Phone: "operator", Event: "ended", Reason: "peer_hangup"},
		}
	}
	dials := []event{{Phone: "a", Event: eventDial}, {Phone: "b", Event: eventDial}}
	valid := slices.Concat(dials, serve("a"), serve("b"))
	change := func(index int, edit func(*event)) []event {
		changed := slices.Clone(valid)
		edit(&changed[index])
		return changed
	}
	for rule, history := range map[string][]event{
		"":                    valid,
		"out-of-order":        slices.Concat(dials, serve("b"), serve("a")),
		"not-connected-once":  slices.Concat(dials, serve("a")),
		"ring-without-caller": slices.Concat(valid, serve("b")),
		"busy-operator-rings": slices.Concat(dials, serve("a")[:5], serve("b")),
		"missing-end":         valid[:len(valid)-1],
		"wrong-name":          change(0, func(e *event) { e.IsWithheld = true }),
		"wrong-answer":        change(3, func(e *event) { e.Description = "other" }),
		"operator-revealed":   change(3, func(e *event) { e.DisplayName = "operator" }),
		"dropped-call":        change(7, func(e *event) { e.Reason = "gone" }),
	} {
		for index := range history {
			history[index].Time = time.Duration(index + 1)
		}
		if violations := checkHistory(history, 1).violations; rule == "" {
			require.Empty(t, violations)
		} else {
			require.Contains(t, fmt.Sprint(violations), rule)
		}
	}
}
