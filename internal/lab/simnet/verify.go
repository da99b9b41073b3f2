package simnet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vanterra/mist/internal/core/phone"
	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// The rules that need more than a history. A Violation may also name a rule of package checker.
const (
	RuleRouterFailed    = "router-failed"
	RuleOversizedPacket = "oversized-packet"
	RuleCorruptCall     = "corrupt-call"
	RuleNoRecovery      = "no-recovery"
)

// RecoveryTimeout bounds each step of the recovery after all faults have ended.
const RecoveryTimeout = 3 * time.Minute

// Violation is one breach of a promise or an invariant.
type Violation struct {
	Rule   string
	Time   time.Duration
	Detail string
}

func (v Violation) String() string {
	return fmt.Sprintf("%.6f %s: %s", v.Time.Seconds(), v.Rule, v.Detail)
}

// AddViolation records a violation of rule at the current time.
func (n *Network) AddViolation(rule, format string, arguments ...any) {
	violation := Violation{rule, n.now, fmt.Sprintf(format, arguments...)}
	n.Logf(nil, "VIOLATION %s: %s", rule, violation.Detail)
	n.violations = append(n.violations, violation)
}

// GetViolations returns the violations so far. Those that only the history shows are found by Finish.
func (n *Network) GetViolations() []Violation { return n.violations }

// Observer watches a network with more knowledge than any of its machines has.
type Observer interface {
	// ObserveSend is called when a core sends message, before any rule applies.
	ObserveSend(message *Message)
	// ObserveDelivery is called before a core handles a packet or a signaling frame.
	ObserveDelivery(message *Message)
	ObserveEvent(event *Event)
	// Finish is called after the roll call.
	Finish()
}

// AddObserver makes observer watch the rest of the run.
func (n *Network) AddObserver(observer Observer) { n.observers = append(n.observers, observer) }

// Heal ends every fault: it removes all rules, partitions and degradations, resumes every machine and disk, restarts
// the stopped routers and restores DefaultConditions. Held messages stay held.
func (n *Network) Heal() {
	n.Logf(nil, "heal everything")
	// A NAT's timeout is a property of the access network, and no fault.
	natTimeout := n.Conditions.NATTimeout
	n.Conditions, n.rules, n.degradations, n.uplinks = DefaultConditions, nil, nil, nil
	n.Conditions.NATTimeout = natTimeout
	for len(n.partitions) > 0 {
		n.partitions[0].Heal()
	}
	for _, router := range n.Routers {
		router.healDisk()
		router.Resume()
		if !router.IsRunning() {
			router.Restart()
		}
	}
	for len(n.cuts) > 0 {
		n.cuts[0].Repair()
	}
	for _, home := range n.deployment.ListHomes() {
		gateways := n.GetPushGateways(home)
		for index := range gateways {
			gateways[index] = PushGateway{attempts: gateways[index].attempts}
		}
	}
	for _, p := range n.Phones {
		p.Resume()
	}
}

// Finish heals the network, ends all calls, invites every registered identity, empties its inbox, and returns the
// violations of the whole run. The applications of the phones no longer react.
func (n *Network) Finish() []Violation {
	for _, p := range n.Phones {
		p.HandleEvent, p.ScreenCaller, p.IgnoresPush, p.PushDelay, p.PushLossCount, p.DefersAcknowledgments = nil, nil, true, 0, 0, false
	}
	healTime := n.now
	n.Heal()
	for _, p := range n.Phones {
		p.AcknowledgeCalls()
	}
	n.recordNote(history.KindFault, history.ActionRecover)
	n.recordNote(history.KindPhase, history.PhaseDrain)
	if n.awaitRecovery() {
		n.runRollCall()
		n.awaitFetches()
	}
	for _, observer := range n.observers {
		observer.Finish()
	}
	n.attributePushes(healTime)
	promises := checker.New(&n.symbols)
	for index := range n.history {
		promises.Observe(&n.history[index])
	}
	for _, violation := range promises.Finish().Violations {
		if violation.Rule == checker.RuleLostCall && n.Calls[violation.Call-1].MayBeScreenedOut {
			continue // A history does not show screening.
		}
		n.violations = append(n.violations, Violation{violation.Rule.Name, violation.Time, violation.String()})
	}
	return n.violations
}

func (n *Network) awaitRecovery() bool {
	if !n.awaitProgress(n.IsReady, "a router is not ready, or a lighthouse group has no leader") {
		return false
	}
	// A phone notices a dead portal or NAT mapping only at its next keepalive.
	n.Run(timing.KeepaliveInterval + 2*timing.FrameLifetime)
	return n.endCalls() && n.awaitPhones(func(p *Phone) bool { return p.IsRegistered() || p.IsOffline() }, "has not finished registering")
}

// endCalls hangs up at one side only, so that a hang-up that does not arrive leaves a call in a table.
func (n *Network) endCalls() bool {
	for _, c := range n.Calls {
		// After an error the call stays active, which is reported below.
		if c.IsActive(phone.SideCaller) {
			_ = c.Hangup(phone.SideCaller)
		} else if c.IsActive(phone.SideCallee) && !c.Caller.IsPowered() {
			_ = c.Hangup(phone.SideCallee) // Silence never ends a call.
		}
	}
	return n.awaitPhones((*Phone).IsIdle, "still has a call in its table")
}

// runRollCall invites, from a new identity, each identity that has a registered or suspended phone.
func (n *Network) runRollCall() {
	caller := n.AddPhone("roll-call")
	caller.Login()
	if !n.awaitProgress(caller.IsRegistered, "a new identity cannot register") {
		return
	}
	n.recordNote(history.KindPhase, history.PhaseRollCall)
	for _, callee := range n.Identities {
		suspended := n.findSuspendedHolder(callee)
		if suspended != nil {
			suspended.IgnoresPush = false
		}
		if suspended != nil || callee != caller.Identity && slices.ContainsFunc(callee.Phones, (*Phone).IsRegistered) {
			c := n.runAttempt(caller, callee)
			if holder := cmp.Or(suspended, n.findHolder(callee)); holder != nil && !slices.Contains(c.Rings, holder) {
				n.AddViolation(RuleNoRecovery, "%s holds the binding, but %s did not ring it", holder, c)
			}
			if !n.endCalls() || !n.callKilledPhone(caller, callee) || !n.emptyInbox(callee) {
				return
			}
		}
	}
}

// callKilledPhone ends the process of callee's holder, if a push can start it again. The next attempt must ring.
// It reports whether the roll call can continue.
func (n *Network) callKilledPhone(caller *Phone, callee *Identity) bool {
	holder := n.findHolder(callee)
	if holder == nil || holder.Record == nil || !n.hasPushToken(holder) {
		return true
	}
	holder.PowerOff()
	holder.IgnoresPush = false
	if c := n.runAttempt(caller, callee); !slices.Contains(c.Rings, holder) {
		n.AddViolation(RuleNoRecovery, "%s was killed, and %s did not ring it", holder, c)
	}
	return n.endCalls() && n.awaitProgress(holder.IsRegistered, holder.Name+" has not registered after a kill")
}

// emptyInbox makes the holder of member's binding register, which must fetch and acknowledge every record. It reports whether the
// roll call can continue.
func (n *Network) emptyInbox(member *Identity) bool {
	holder, isEmpty := n.findHolder(member), func() bool { return n.CountRecords(member) == 0 }
	if holder == nil || n.RunUntil(isEmpty, time.Second) {
		return true
	}
	holder.Roam(holder.Region)
	return n.awaitProgress(isEmpty, member.Name+" still has call records") && n.awaitProgress(holder.IsRegistered, holder.Name+" has not finished a roam")
}

// runAttempt runs an attempt until its ring and ringback, or its outcome.
func (n *Network) runAttempt(caller *Phone, callee *Identity) *Call {
	c := must(caller.StartCall(callee, CallOptions{}))
	n.RunUntil(func() bool { return c.HasRung() && c.HasRingback() || c.HasOutcome() }, RecoveryTimeout)
	return c
}

// findHolder returns the registered phone that has the acknowledgment of the current binding, or nil.
func (n *Network) findHolder(member *Identity) *Phone {
	if leader := n.GetLeader(member.Group); leader != nil {
		binding, _ := leader.GetReplica().Lookup(&member.ID)
		for _, p := range member.Phones {
			if p.IsRegistered() && p.Version == binding.Version {
				return p
			}
		}
	}
	return nil
}

func (n *Network) awaitPhones(condition func(*Phone) bool, failure string) bool {
	for _, p := range n.Phones {
		if !n.awaitProgress(func() bool { return condition(p) }, p.Name+" "+failure) {
			return false
		}
	}
	return true
}

func (n *Network) awaitProgress(condition func() bool, failure string) bool {
	isMet := n.RunUntil(condition, RecoveryTimeout)
	if !isMet {
		n.AddViolation(RuleNoRecovery, "%s after %s without faults", failure, RecoveryTimeout)
	}
	return isMet
}
