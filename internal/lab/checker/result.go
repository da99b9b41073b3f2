package checker

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// Violation is one breach of a rule.
type Violation struct {
	Rule *Rule
	// Time is the time of the last of Events.
	Time time.Duration
	// Call is the attempt of the first of Events, or zero.
	Call uint64
	// Events is the evidence, as lines of the history.
	Events []string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s %s: %s\n    %s", v.Rule.Promise, v.Rule.Name, v.Rule.Statement, strings.Join(v.Events, "\n    "))
}

// Result is the verdict on a history, with the amount of evidence behind it.
type Result struct {
	// Count is the number of violations.
	Count       int
	CountByRule map[*Rule]int
	// Violations holds the first few violations of each rule, in time order.
	Violations []Violation

	EventCount, CallCount int
	// RollCallRingCount of the RollCallAttemptCount attempts of the roll call rang.
	RollCallAttemptCount, RollCallRingCount int
	// RollCallIdentityCount counts the identities that rang. One whose attempt rang and was also refused
	// is called again, and rings twice.
	RollCallIdentityCount int
}

// Print writes the violations and the verdict on each promise.
func (r Result) Print(output io.Writer) {
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "VIOLATION %s\n", violation)
	}
	fmt.Fprintf(output, "Checked %d events and %d calls.\n", r.EventCount, r.CallCount)
	rollCall := "; the history has no roll call, so reachability is not checked"
	if r.RollCallAttemptCount > 0 {
		rollCall = fmt.Sprintf("; %d of %d roll call attempts rang", r.RollCallRingCount, r.RollCallAttemptCount)
	}
	fmt.Fprintf(output, "  P1 durability   %s%s\n", r.formatVerdict("P1"), rollCall)
	fmt.Fprintf(output, "  P2 freshness    %s\n", r.formatVerdict("P2"))
	fmt.Fprintf(output, "  P3 one outcome  %s\n", r.formatVerdict("P3"))
	fmt.Fprintf(output, "  P5 overload     %s\n", r.formatVerdict("P5"))
	fmt.Fprintf(output, "Violations: %d\n", r.Count)
}

func (r Result) formatVerdict(promise string) string {
	var counts []string
	for _, rule := range Rules {
		if count := r.CountByRule[rule]; count > 0 && rule.Promise == promise {
			counts = append(counts, fmt.Sprintf("%d %s", count, rule.Name))
		}
	}
	if len(counts) == 0 {
		return "ok"
	}
	return "FAILED (" + strings.Join(counts, ", ") + ")"
}
