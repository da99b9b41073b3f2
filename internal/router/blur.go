package router

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/vanterra/mist/internal/protocol/crypt"
)

// A monitoring system keeps every scrape. Exact values from before and after a call would name the callee's portal,
// relay and spine. See journal/metric-noise.md.
const (
	// frameStep is the mean step of a counter of frames. A call adds about 20 to all counters of a portal together.
	frameStep = 2048
	// byteStep is about as many full packets.
	byteStep = 1024 * frameStep
	// gaugeNoiseScale is that of the Laplace noise in a gauge to which a wake adds one.
	gaugeNoiseScale = 16
	// gaugeHoldTime keeps a gauge's value, so that frequent scrapes cannot average its noise.
	gaugeHoldTime = time.Minute
)

var (
	// counterSteps holds, by name, the counters whose step is not frameStep.
	counterSteps = map[string]float64{
		"mist_link_sent_bytes_total": byteStep, "process_network_receive_bytes_total": byteStep, "process_network_transmit_bytes_total": byteStep,
		"process_cpu_seconds_total": 1,
	}
	// exactEvents are the only counts that are not blurred. They concern routers, and no call causes one on a working link.
	exactEvents = []string{
		"link_clock_stopped", "link_handshake_failed", "link_peer_rejected", "link_quarantined", "link_suspected", "link_timed_out",
		"stale_keys", "update_received", "update_transfer_failed",
	}
	noisyGauges = []string{"mist_attachments", "process_open_fds"}
	// gaugeUnits are those to which other gauges that traffic moves are rounded.
	gaugeUnits = map[string]float64{"mist_queue_delay_seconds": 0.005, "process_resident_memory_bytes": 16 << 20, "process_virtual_memory_bytes": 16 << 20}
)

// blurredGatherer hides single calls in the metrics of a router below the lighthouses. It is safe for concurrent use.
type blurredGatherer struct {
	exact  prometheus.Gatherer
	random *crypt.Random

	mutex sync.Mutex
	// series is keyed by name and label values.
	series map[string]*blurredSeries
}

type blurredSeries struct {
	value float64
	// threshold is the exact value at which a counter takes its next step, and expiry is when a gauge is sampled again.
	threshold float64
	expiry    time.Time
}

func newBlurredGatherer(exact prometheus.Gatherer, random *crypt.Random) *blurredGatherer {
	return &blurredGatherer{exact: exact, random: random, series: map[string]*blurredSeries{}}
}

// Gather implements prometheus.Gatherer.
func (g *blurredGatherer) Gather() ([]*dto.MetricFamily, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	families, err := g.exact.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		family.Metric = slices.DeleteFunc(family.Metric, func(metric *dto.Metric) bool { return !g.blurMetric(family.GetName(), metric) })
		return len(family.Metric) == 0
	}), err
}

// blurMetric replaces the value of metric, and reports whether it may be shown.
func (g *blurredGatherer) blurMetric(name string, metric *dto.Metric) (isShown bool) {
	var labels []string
	for _, label := range metric.GetLabel() {
		labels = append(labels, label.GetValue())
	}
	key := name + " " + strings.Join(labels, " ")
	switch {
	case name == eventsName && slices.Contains(exactEvents, labels[0]):
	case metric.GetCounter() != nil:
		step := cmp.Or(counterSteps[name], frameStep)
		metric.Counter = &dto.Counter{Value: new(g.blurCounter(key, metric.GetCounter().GetValue(), step))}
		// The series of a reason exists from its first drop, refusal or event on.
		return metric.GetCounter().GetValue() > 0 || name != dropsName && name != refusalsName && name != eventsName
	case slices.Contains(noisyGauges, name):
		metric.Gauge.Value = new(g.blurGauge(key, metric.GetGauge().GetValue()))
	case gaugeUnits[name] > 0:
		metric.Gauge.Value = new(math.Round(metric.GetGauge().GetValue()/gaugeUnits[name]) * gaugeUnits[name])
	}
	return true
}

// blurCounter rounds exact down to a point of a Poisson process. Each increment is then equally likely to cause a
// step, so a caller cannot first bring the counter to just below one.
func (g *blurredGatherer) blurCounter(key string, exact, step float64) float64 {
	s := g.series[key]
	if s == nil {
		s = &blurredSeries{threshold: step * g.random.ExpFloat64()}
		g.series[key] = s
	}
	if exact >= s.threshold {
		s.value = math.Floor(max(s.threshold, exact-step*g.random.ExpFloat64()))
		s.threshold = exact + step*g.random.ExpFloat64()
	}
	return s.value
}

func (g *blurredGatherer) blurGauge(key string, exact float64) float64 {
	if s := g.series[key]; s == nil || !time.Now().Before(s.expiry) {
		noise := gaugeNoiseScale * (g.random.ExpFloat64() - g.random.ExpFloat64())
		g.series[key] = &blurredSeries{value: max(math.Round(exact+noise), 0), expiry: time.Now().Add(gaugeHoldTime)}
	}
	return g.series[key].value
}
