// Package metrics holds a router's counters and gauges. Every label value is a constant in the
// source, so no metric can name a phone.
package metrics

import "github.com/prometheus/client_golang/prometheus"

// Set is the metrics of one router.
type Set struct {
	// Registry holds every metric of the set.
	Registry *prometheus.Registry

	drops, refusals, events *prometheus.CounterVec
}

// NewSet returns an empty set.
func NewSet() *Set {
	set := &Set{Registry: prometheus.NewRegistry()}
	set.drops = set.newCounterVector("drops_total", "Packets and frames discarded without a reply.", "reason")
	set.refusals = set.newCounterVector("refusals_total", "Requests refused with an explicit reply.", "reason")
	set.events = set.newCounterVector("events_total", "Protocol events.", "event")
	return set
}

func (s *Set) newCounterVector(name, help, label string) *prometheus.CounterVec {
	vector := prometheus.NewCounterVec(prometheus.CounterOpts{Namespace: "mist", Name: name, Help: help}, []string{label})
	s.Registry.MustRegister(vector)
	return vector
}

// CountDrop increments mist_drops_total for a constant reason.
func (s *Set) CountDrop(reason string) { s.drops.WithLabelValues(reason).Inc() }

// CountDrops is CountDrop for count packets. It is cheap if count is zero.
func (s *Set) CountDrops(reason string, count uint64) {
	if count > 0 {
		s.drops.WithLabelValues(reason).Add(float64(count))
	}
}

// CountRefusal increments mist_refusals_total for a constant reason.
func (s *Set) CountRefusal(reason string) { s.refusals.WithLabelValues(reason).Inc() }

// GetEventCounter returns the mist_events_total counter of a constant event. Hot paths keep it.
func (s *Set) GetEventCounter(event string) prometheus.Counter {
	return s.events.WithLabelValues(event)
}

// NewGauge registers the gauge mist_<name>.
func (s *Set) NewGauge(name, help string) prometheus.Gauge {
	gauge := prometheus.NewGauge(prometheus.GaugeOpts{Namespace: "mist", Name: name, Help: help})
	s.Registry.MustRegister(gauge)
	return gauge
}
