package simnet

import (
	"maps"
	"strings"

	"github.com/vanterra/mist/internal/core/metrics"
)

// GetCounts returns how often each phone event has occurred, and the sum of each counter over all router
// processes so far. Examples of names are "phone outcome rejected cancelled" and "drops link_expired".
func (n *Network) GetCounts() map[string]int {
	counts := maps.Clone(n.stoppedCounts)
	counts["messages"] = n.messageCount
	for _, router := range n.Routers {
		if router.IsRunning() {
			router.process.addCounts(counts)
		}
	}
	for _, p := range n.Phones {
		for _, event := range p.Events {
			counts[joinWords("phone", event.Kind.String(), event.Outcome.String(), event.Reason.String())]++
		}
	}
	return counts
}

// GetEventCount returns how often the running process has counted the event with label.
func (r *Router) GetEventCount(label string) int {
	return int(r.process.metrics.Events.Get(label).Get())
}

func (p *process) addCounts(counts map[string]int) {
	for name, family := range map[string]*metrics.Family[string, metrics.Counter]{
		"drops": &p.metrics.Drops, "refusals": &p.metrics.Refusals, "events": &p.metrics.Events,
	} {
		for label, counter := range family.All() {
			if value := int(counter.Get()); value > 0 {
				counts[joinWords(name, label)] += value
			}
		}
	}
}

// joinWords joins the words that are not empty.
func joinWords(words ...string) string {
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}
