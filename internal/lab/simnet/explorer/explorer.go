package explorer

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/lab/simnet/oracle"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// RulePanic reports a panic of a core, or of the simulation itself.
const RulePanic = "panic"

// maxTrafficSize is far above what any run of correct cores sends.
const maxTrafficSize = 64 << 20

// maxInCallInterval is the longest wait between two transmissions of a hang-up, with its jitter.
var maxInCallInterval = slices.Max(timing.InCallSchedule) * 5 / 4

// Result is the verdict on one run.
type Result struct {
	Violations []simnet.Violation
	// Counts holds how often each action, phone event and router counter occurred. It shows that the
	// scenarios reach the states that they are meant to.
	Counts map[string]int
	// Duration is the virtual time of the run.
	Duration time.Duration
}

// HasViolation reports whether any of rules was violated.
func (r *Result) HasViolation(rules ...string) bool {
	return slices.ContainsFunc(r.Violations, func(violation simnet.Violation) bool { return slices.Contains(rules, violation.Rule) })
}

// run is the state of one execution of a Scenario.
type run struct {
	*Scenario
	network *simnet.Network
	counts  map[string]int
	// isOver is set when the faults end. Scheduled actions and recoveries then do nothing.
	isOver bool
	// interruptionTimes holds the last time at which each call had had no path for a minute.
	interruptionTimes map[*simnet.Call]time.Duration
	// silencedCalls holds the calls that no user hangs up, so that they outlast a silence.
	silencedCalls []*simnet.Call
	// staleReplicas holds the lighthouses that have not joined their group since they got their disk.
	staleReplicas map[*simnet.Router]bool
	backups       map[*simnet.Router][]simnet.Disk
	drained       map[*simnet.Router]bool
	// unwitnessedStops holds the stops of clocks that break an assumption of P3.
	unwitnessedStops []*unwitnessedStop
	// failedLinks holds the links that a path scenario has cut or degraded.
	failedLinks linkSet
	// triggers holds the reactions that wait for a phone event. Each returns true once it has fired.
	triggers []func(*simnet.Event) bool
}

// Run executes the scenario. It writes a trace unless trace is nil.
func (s *Scenario) Run(trace io.Writer) (result Result) {
	network := simnet.New(simnet.Config{Seed: s.Seed, Shape: s.Shape, Homes: s.Homes, HandleEpoch: s.HandleEpoch, DistributesUpdates: s.DistributesUpdates,
		Trace: trace, MaxTrafficSize: maxTrafficSize})
	r := &run{
		Scenario: s, network: network, counts: map[string]int{}, interruptionTimes: map[*simnet.Call]time.Duration{},
		staleReplicas: map[*simnet.Router]bool{}, backups: map[*simnet.Router][]simnet.Disk{}, drained: map[*simnet.Router]bool{},
	}
	defer func() {
		if cause := recover(); cause != nil {
			network.AddViolation(RulePanic, "%v\n%s", cause, debug.Stack())
		}
		result = Result{slices.DeleteFunc(network.GetViolations(), r.isOutsideAssumptions), r.counts, network.GetTime()}
	}()
	network.Logf(nil, "scenario %+v", s.Parameters)
	network.Conditions = s.Conditions
	oracle.Attach(network)
	for _, replica := range network.GetLevel(topology.Lighthouse) {
		r.markStale(replica)
	}
	r.skewWallClocks()
	r.addUsers()
	r.measureOutages(map[*simnet.Call]time.Duration{})
	for _, step := range s.Steps {
		network.Schedule(step.Time, func() {
			network.Logf(nil, "STEP %s", step.Action.name)
			r.counts["step "+step.Action.name]++
			step.Action.apply(actor{r, newRandom(step.Seed)})
		})
	}
	network.Run(s.Duration)

	r.isOver = true
	for _, router := range network.Routers {
		if r.drained[router] {
			router.Restart()
		}
	}
	for _, p := range network.Phones {
		endPreview(p)
	}
	r.finishMoves()
	r.awaitRestoration()
	r.endAbsences()
	r.waitForKeyExpiry()
	network.Finish()
	for name, count := range network.GetCounts() {
		r.counts[name] += count
	}
	return result
}

// isOutsideAssumptions reports whether violation rests on an assumption that the scenario breaks: the checker expects
// that no phone is unreachable for a minute. Its limit then counts from the end of that outage. Deadlines assume that each stop of a clock has a witness.
func (r *run) isOutsideAssumptions(violation simnet.Violation) bool {
	if violation.Rule == oracle.RuleExpiredInvite {
		return r.followsUnwitnessedStop(violation.Time)
	}
	if violation.Rule != checker.RuleLostHangup.Name {
		return false
	}
	return slices.ContainsFunc(r.network.Calls, func(c *simnet.Call) bool {
		interruptionTime, wasInterrupted := r.interruptionTimes[c]
		return wasInterrupted && violation.Time <= interruptionTime+timing.HangupTimeout && strings.Contains(violation.Detail, fmt.Sprintf(`"call":%d,`, c.Number))
	})
}

// measureOutages samples, until the faults end, for how long one party or the other of each call has had no route, or has lost each
// retransmission of its in-call messages to a rule. Short faults can follow each other without a gap.
func (r *run) measureOutages(outages map[*simnet.Call]time.Duration) {
	if r.isOver {
		return
	}
	for _, c := range r.network.Calls {
		limit := r.getOutageLimit(c.Caller)
		for _, callee := range c.Rings {
			limit = max(limit, r.getOutageLimit(callee))
		}
		outages[c] = min(outages[c]+time.Second, limit)
		if outages[c] >= timing.HangupTimeout && !c.HasEnded() {
			r.interruptionTimes[c] = r.network.GetTime() + time.Second // The outage may last until the next sample.
		}
	}
	r.network.Schedule(time.Second, func() { r.measureOutages(outages) })
}

// getOutageLimit returns the longest outage that the present state of p can be part of, which is zero if p works.
func (r *run) getOutageLimit(p *simnet.Phone) time.Duration {
	switch sinceInterception := r.network.GetTime() - p.InterceptionTime; {
	case p.IsPowered() && r.network.IsLighthouseGroupPartitioned(p.Identity.Group),
		p.IsUnreachable() || p.InterceptionTime != 0 && sinceInterception <= maxInCallInterval:
		return timing.HangupTimeout
	case p.InterceptionTime > p.DeliveryTime && sinceInterception <= 2*timing.SilentProbeInterval:
		// A phone probes a silent peer less often. The pause counts only if the next message is lost too.
		return timing.HangupTimeout - time.Second
	default:
		return 0
	}
}

// Reduce returns a scenario with a subset of the steps that still violates rule, and from which no
// single step can be removed.
func (s *Scenario) Reduce(rule string) *Scenario {
	for chunkSize := len(s.Steps) / 2; chunkSize > 0; {
		stepCount := len(s.Steps)
		for end := stepCount; end > 0; end -= chunkSize {
			candidate := *s
			candidate.Steps = slices.Delete(slices.Clone(s.Steps), max(end-chunkSize, 0), end)
			if result := candidate.Run(nil); result.HasViolation(rule) {
				s = &candidate
			}
		}
		if chunkSize > 1 || len(s.Steps) == stepCount {
			chunkSize /= 2
		}
	}
	return s
}

// actor performs one step. It has a generator of its own, so that removing a step from a scenario
// changes the other steps as little as possible.
type actor struct {
	*run
	random
}

// schedule calls action after delay, unless the faults have ended by then.
func (a actor) schedule(delay time.Duration, action func()) {
	a.network.Schedule(delay, func() {
		if !a.isOver {
			action()
		}
	})
}

func (a actor) logf(format string, arguments ...any) { a.network.Logf(nil, format, arguments...) }
