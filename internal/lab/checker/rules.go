package checker

// Rule is one condition that every history must meet.
type Rule struct {
	Name string
	// Promise is the promise that a violation breaks.
	Promise string
	// Statement describes a violation.
	Statement string
}

// The rules. docs/histories.md gives the reasoning, and testdata/invalid has a history for each.
var (
	RuleUnreachable = defineRule("P1", "unreachable",
		"an acknowledged, powered and free identity did not ring in the roll call")
	RuleRefusedRollCall = defineRule("P1", "refused-roll-call",
		"the last roll call attempt to an acknowledged, powered and free identity was refused")
	RuleVersionRegression = defineRule("P1", "version-regression",
		"a version was acknowledged after a higher one")

	RuleVersionShared = defineRule("P2", "version-shared",
		"two incarnations used the same version")
	RuleStaleRing = defineRule("P2", "stale-ring",
		"a phone rang under a version older than an acknowledged one")
	RuleSupersededRing = defineRule("P2", "superseded-ring",
		"an incarnation rang after another one was acknowledged")
	RuleUnacknowledgedRing = defineRule("P2", "unacknowledged-ring",
		"an incarnation rang before its first acknowledgment, and is not the next process of the acknowledged device")
	RulePoweredOffRing = defineRule("P2", "powered-off-ring",
		"an incarnation rang without power, or without a process")

	RuleMissingOutcome = defineRule("P3", "missing-outcome",
		"an attempt has no outcome")
	RuleSecondOutcome = defineRule("P3", "second-outcome",
		"an attempt has more than one outcome")
	RuleSecondRing = defineRule("P3", "second-ring",
		"an attempt rang more than once")
	RuleRungAndMissed = defineRule("P3", "rung-and-missed",
		"an attempt rang and was reported as missed, or was reported by the process in which it rang")
	RuleLateRing = defineRule("P3", "late-ring",
		"an attempt rang more than "+maxRingDelay.String()+" after its outcome")
	RuleLostCall = defineRule("P3", "lost-call",
		"an attempt had a push, a ringback, callee_busy or a long timeout, and neither rang nor was reported after the callee's next fetch")
	RuleRepeatedEvent = defineRule("P3", "repeated-event",
		"a call has a second call_start, ringback, callee_connected or call_end of one side, or a report in the same process or after its committed acknowledgment")
	RuleWrongCallee = defineRule("P3", "wrong-callee",
		"an identity other than the callee rang, or got the report")
	RuleUnknownCall = defineRule("P3", "unknown-call",
		"an event of a call has no call_start before it")
	RuleRingbackWithoutRing = defineRule("P3", "ringback-without-ring",
		"the caller had a ringback without a ring within "+maxRingDelay.String()+", and no fault or early end explains that")
	RuleConnectedWithoutRing = defineRule("P3", "connected-without-ring",
		"the caller connected with no ring before it")
	RuleCalleeConnectedAlone = defineRule("P3", "callee-connected-alone",
		"the callee connected with no connected outcome before it")
	RuleConnectedAfterEnd = defineRule("P3", "connected-after-end",
		"the callee connected after its call_end")
	RuleUnexpectedEnd = defineRule("P3", "unexpected-end",
		"a call_end has no ring (callee) or connected outcome (caller) before it")
	RuleMissingEnd = defineRule("P3", "missing-end",
		"a powered phone has no call_end for a ring or a connected call")
	RuleDeclinedWithoutRejection = defineRule("P3", "declined-without-rejection",
		"an attempt that rang was reported as declined, but the callee did not reject it")
	RuleCrossedWithoutRing = defineRule("P3", "crossed-without-ring",
		"an attempt was reported as crossed, but no call of its callee rang at the caller")
	RuleDescriptionMismatch = defineRule("P3", "description-mismatch",
		"the two sides of a call ended with different session descriptions")
	RuleReportedByPhone = defineRule("P3", "reported-by-phone",
		"a phone observed a violation that no other event shows")

	RuleDroppedCall = defineRule("P5", "dropped-call",
		"a connected call ended without a hang-up, power-off or takeover")
	RuleLostHangup = defineRule("P5", "lost-hangup",
		"a hang-up did not end the call at the other phone within "+hangupTimeout.String())
	RuleLateRefusal = defineRule("P5", "late-refusal",
		"an attempt was refused for overload after its ringback")
)

// Rules lists every rule.
var Rules []*Rule

func defineRule(promise, name, statement string) *Rule {
	rule := &Rule{name, promise, statement}
	Rules = append(Rules, rule)
	return rule
}
