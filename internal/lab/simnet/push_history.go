package simnet

import (
	"slices"
	"time"

	"github.com/vanterra/mist/internal/lab/checker"
	"github.com/vanterra/mist/internal/lab/history"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// recordedPush is a push event of the history, and the attempts that its phone had not been shown by then.
type recordedPush struct {
	eventIndex int
	calls      []*Call
}

// recordPush adds a message that the push service accepts now to the history.
func (p *Phone) recordPush() {
	n := p.network
	push := recordedPush{eventIndex: len(n.history)}
	for _, c := range n.Calls {
		if c.Callee == p.Identity && isUnshown(c) {
			push.calls = append(push.calls, c)
		}
	}
	n.pushes = append(n.pushes, push)
	p.record(history.Event{Kind: history.KindPush})
}

// recordMemoryLoss follows the end of a lighthouse's process, which may have been the only one with an uncommitted record.
func (n *Network) recordMemoryLoss(lighthouse *Router) {
	for _, c := range n.Calls {
		if c.Callee.Group == lighthouse.Group && !c.HasRecord && n.now-c.StartTime < timing.UncommittedLifetime {
			c.hasLostMember = true
		}
	}
}

// mayHaveNoRecord reports whether the faults until healTime can explain that c has had a receipt and no record. Members keep that
// only in memory, and for a limited time.
func (c *Call) mayHaveNoRecord(healTime time.Duration) bool {
	return !c.HasRecord && (c.hasLostMember || healTime-c.StartTime >= timing.UncommittedLifetime)
}

// awaitFetches prolongs the history until the checker counts the fetches of the roll call, if a pushed attempt has not been shown.
func (n *Network) awaitFetches() {
	if slices.ContainsFunc(n.pushes, func(push recordedPush) bool { return slices.ContainsFunc(push.calls, isUnshown) }) {
		n.Run(checker.FetchTimeout + time.Second)
		n.recordNote(history.KindPhase, history.PhaseRollCall)
	}
}

func isUnshown(c *Call) bool { return !c.HasRung() && !c.IsReported() }

// attributePushes makes each push event list those of its attempts that need a ring or a report. A history shows neither the
// receipts nor the screening that this depends on.
func (n *Network) attributePushes(healTime time.Duration) {
	for _, push := range n.pushes {
		var numbers []uint64
		for _, c := range push.calls {
			if (c.HasReceipt || c.HasRecord) && !c.MayBeScreenedOut && !c.mayHaveNoRecord(healTime) {
				numbers = append(numbers, c.Number)
			}
		}
		n.history[push.eventIndex].Calls = n.symbols.AddCalls(numbers)
	}
}
