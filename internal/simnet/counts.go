package simnet

import (
	"maps"
	"strings"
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

func (p *process) addCounts(counts map[string]int) {
	for _, family := range must(p.metrics.Registry.Gather()) {
		name := strings.TrimSuffix(strings.TrimPrefix(family.GetName(), "mist_"), "_total")
		for _, metric := range family.GetMetric() {
			if value := int(metric.GetCounter().GetValue()); value > 0 && len(metric.GetLabel()) > 0 {
				counts[joinWords(name, metric.GetLabel()[0].GetValue())] += value
			}
		}
	}
}

// joinWords joins the words that are not empty.
func joinWords(words ...string) string {
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}
