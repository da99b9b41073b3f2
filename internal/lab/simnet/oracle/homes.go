package oracle

import (
	"github.com/vanterra/mist/internal/lab/simnet"
	"github.com/vanterra/mist/internal/protocol/topology"
)

// checkTransit follows message back through one global group. That group must not have both a member's spine and a regional group
// as its neighbors on the path. A move of slots can legally bring a party to its transit group.
func (o *Oracle) checkTransit(message *simnet.Message) {
	sender := message.From
	if sender.Level != topology.Lighthouse || sender.Home.IsRegional() || !simnet.IsSignaling(message) {
		return
	}
	entry := message
	for entry != nil && entry.From.Level == topology.Lighthouse && entry.From.Group == sender.Group {
		entry = entry.Cause
	}
	if entry == nil {
		return
	}
	isOutgoingLeak := entry.From.Level == topology.Spine && message.To.Home.IsRegional()
	isIncomingLeak := entry.From.Home.IsRegional() && message.To.Level == topology.Spine
	if (isOutgoingLeak || isIncomingLeak) && !o.network.HasMovedSlots() {
		o.network.AddViolation(RuleHomeLeak, "%s serves a member and passes its message from %s to %s", sender, entry.From, message.To)
	}
}
