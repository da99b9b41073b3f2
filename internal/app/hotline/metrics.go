package hotline

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/mist/internal/app/hotline/queue"
)

func describeMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("mist_hotline_"+name, help, labels, nil)
}

var (
	onlineMetric         = describeMetric("online", "Whether this instance is active, and callers can reach it.")
	standbyMetric        = describeMetric("standby", "Whether this instance is a standby.")
	replicasMetric       = describeMetric("replicas", "Other instances to which this one is connected, and that have its whole table.")
	takeoverMetric       = describeMetric("takeover_blocked", "Whether this instance is a standby that could not log in as the hotline.")
	storageMetric        = describeMetric("storage_failing", "Whether the last write of the profile has failed, or hangs.")
	expiryMetric         = describeMetric("membership_expiry_timestamp_seconds", "End of the first of the instance's memberships.")
	openMetric           = describeMetric("open", "Whether an operator is signed in and reachable.")
	waitingMetric        = describeMetric("waiting_callers", "Callers in the queue.")
	longestWaitMetric    = describeMetric("longest_wait_seconds", "Wait of the first caller in the queue.")
	pendingMetric        = describeMetric("pending_callbacks", "Callback requests that no operator has answered yet.")
	oldestCallbackMetric = describeMetric("oldest_callback_seconds", "Age of the oldest of them.")
	operatorsMetric      = describeMetric("operators", "Operators on the list.", "state")
	callsMetric          = describeMetric("calls_total", "Calls that have left the queue, or were refused.", "result")
	callbacksMetric      = describeMetric("callbacks_total", "Callback requests, and their ends.", "result")
	waitMetric           = describeMetric("wait_seconds", "Wait of the answered calls.")
)

// Describe sends nothing, because a standby has fewer metrics than an active instance.
func (h *Hotline) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (h *Hotline) Collect(metrics chan<- prometheus.Metric) {
	status := h.GetStatus()
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	sendFlag := func(description *prometheus.Desc, isSet bool) {
		sendGauge(description, map[bool]float64{true: 1}[isSet])
	}
	sendCounters := func(description *prometheus.Desc, counts map[string]uint64) {
		for result, count := range counts {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count), result)
		}
	}
	sendFlag(onlineMetric, status.IsOnline)
	sendFlag(standbyMetric, status.Role == RoleStandby)
	sendFlag(takeoverMetric, status.TakeoverProblem != "")
	sendFlag(storageMetric, status.IsStorageFailing)
	sendGauge(replicasMetric, float64(status.ReplicaCount))
	sendGauge(expiryMetric, float64(h.readMembershipExpiry()))
	c := &status.Counters
	sendCounters(callsMetric, map[string]uint64{
		"answered": c.AnsweredCount, "abandoned": c.AbandonedCount, "expired": c.ExpiredCount, "full": c.FullCount, "closed": c.ClosedCount,
	})
	sendCounters(callbacksMetric, map[string]uint64{
		"requested": c.CallbackRequestedCount, "answered": c.CallbackAnsweredCount, "declined": c.CallbackDeclinedCount, "unreached": c.CallbackUnreachedCount,
	})
	buckets := map[float64]uint64{}
	for index, bound := range queue.WaitBounds {
		buckets[bound] = c.WaitCounts[index]
	}
	metrics <- prometheus.MustNewConstHistogram(waitMetric, c.AnsweredCount, c.TotalWaitSeconds, buckets)
	if q := status.Queue; q != nil {
		sendFlag(openMetric, q.IsOpen)
		sendGauge(waitingMetric, float64(q.WaitingCount))
		sendGauge(longestWaitMetric, q.LongestWaitSeconds)
		sendGauge(pendingMetric, float64(q.CallbackCount))
		sendGauge(oldestCallbackMetric, q.OldestCallbackSeconds)
		for state, count := range q.OperatorCounts {
			sendGauge(operatorsMetric, float64(count), string(state))
		}
	}
}

// readMembershipExpiry returns Unix seconds, which are negative for a membership that is unreadable.
func (h *Hotline) readMembershipExpiry() int64 {
	membership, _ := h.config.Profile.ReadMembership()
	if h.config.StandbyProfile == nil {
		return membership.Expiry.Unix()
	}
	standby, _ := h.config.StandbyProfile.ReadMembership()
	return min(membership.Expiry.Unix(), standby.Expiry.Unix())
}
