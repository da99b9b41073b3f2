package router

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/vanterra/mist/internal/core/link"
	"github.com/vanterra/mist/internal/core/metrics"
	"github.com/vanterra/mist/internal/protocol/clock"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
	"github.com/vanterra/mist/internal/protocol/wire"
	"github.com/vanterra/mist/internal/router/status"
)

var classNames = [wire.ClassCount]string{"control", "in_call", "register", "invite"}

// gauges are the metrics that getReport brings up to date, so that the hot path does not.
type gauges struct {
	// registry holds all of the router's metrics.
	registry *prometheus.Registry
	// published is what other hosts and monitoring systems see of them.
	published prometheus.Gatherer

	info, cause, unlisted                   *labelGauge
	slots, draining, retiring, clockOffset  *metrics.Gauge
	revocationsUncommitted, snapshotFailure *metrics.Gauge

	webSocketCertificateExpiry, webSocketCertificateFailure *metrics.Gauge

	ready, leader, topologyVersion, certificateExpiry, reloadSuccessful *metrics.Gauge
	neighbors, healthyNeighbors, queueDelay, batchPeriod                *metrics.Gauge
	frames, sentFrames, sentPackets, sentBytes                          *prometheus.CounterVec
	homeReachable                                                       *prometheus.GaugeVec
	// countedFrames is the part of the mesh's counts that the counters include.
	countedFrames link.Counts
}

// labelGauge is a series with the value 1 and one label that changes. It is absent while that is empty.
type labelGauge struct {
	description *prometheus.Desc
	label       atomic.Value
}

func (g *labelGauge) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- g.description }

func (g *labelGauge) Collect(series chan<- prometheus.Metric) {
	if label, _ := g.label.Load().(string); label != "" {
		series <- prometheus.MustNewConstMetric(g.description, prometheus.GaugeValue, 1, label)
	}
}

func newGauges(set *metrics.Set, self *topology.Router, version string) gauges {
	info := &labelGauge{description: prometheus.NewDesc("mist_info", "Always 1; the labels describe the router.", []string{"group_name"},
		prometheus.Labels{"level": self.Level.String(), "group": strconv.Itoa(int(self.Group)), "home": strconv.Itoa(int(self.Home)), "version": version})}
	cause := &labelGauge{description: prometheus.NewDesc("mist_not_ready", "1 while the router is not ready, and otherwise absent.", []string{"cause"}, nil)}
	unlisted := &labelGauge{description: prometheus.NewDesc("mist_unlisted", "1 at an unlisted portal, and otherwise absent.", []string{"set"}, nil)}
	frames := prometheus.NewCounterVec(prometheus.CounterOpts{Name: "mist_frames_total", Help: "Frames on links."}, []string{"class", "direction"})
	homeReachable := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "mist_home_reachable", Help: "Whether a link to a spine or lighthouse of another home is healthy. The core is home 0.",
	}, []string{"home"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(setCollector{set}, info, cause, unlisted, frames, homeReachable, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	newOutputCounter := func(name, help string) *prometheus.CounterVec {
		counter := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"neighbor_level", "link"})
		registry.MustRegister(counter)
		return counter
	}
	var published prometheus.Gatherer = registry
	if self.Level != topology.Lighthouse {
		published = newBlurredGatherer(registry, crypt.NewRandom())
	}
	return gauges{
		published:         published,
		registry:          registry,
		info:              info,
		cause:             cause,
		unlisted:          unlisted,
		draining:          set.NewGauge("draining", "Whether the router has been told to stop."),
		clockOffset:       set.NewGauge("clock_offset_seconds", "How far the wall clock is ahead of those of most neighbors."),
		slots:             set.NewGauge("slots", "Slots that the topology assigns to a lighthouse's group."),
		retiring:          set.NewGauge("retiring", "Whether the topology announces the router's removal, and a lighthouse's group has handed over all its slots."),
		ready:             set.NewGauge("ready", "Whether the router can do its whole job."),
		leader:            set.NewGauge("leader", "Whether the lighthouse accepts registrations."),
		topologyVersion:   set.NewGauge("topology_version", "Version of the installed topology."),
		certificateExpiry: set.NewGauge("certificate_expiry_timestamp_seconds", "End of the router's certificate."),
		reloadSuccessful:  set.NewGauge("last_reload_successful", "Whether the last reload and the last update were accepted."),
		neighbors:         set.NewGauge("neighbors", "Neighbors in the topology."),
		healthyNeighbors:  set.NewGauge("neighbors_healthy", "Neighbors that are connected and acknowledge frames."),
		queueDelay:        set.NewGauge("queue_delay_seconds", "How long input waits for the router."),
		batchPeriod:       set.NewGauge("batch_period_seconds", "How long the router collects input to save CPU time. With spare CPUs it is 0.006 at a portal, and 0 elsewhere."),
		frames:            frames,
		homeReachable:     homeReachable,
		sentFrames:        newOutputCounter("mist_link_sent_frames_total", "Frames sent on links, without repairs."),
		sentPackets:       newOutputCounter("mist_link_sent_packets_total", "Datagrams sent on links."),
		sentBytes:         newOutputCounter("mist_link_sent_bytes_total", "UDP payload sent on links."),

		revocationsUncommitted: set.NewGauge("revocations_uncommitted", "Whether the router holds a revocation list that some lighthouse group has yet to commit."),
		snapshotFailure:        set.NewGauge("snapshot_failure", "Whether the router cannot write its record of takeovers or of its key time."),

		webSocketCertificateExpiry:  set.NewGauge("websocket_certificate_expiry_timestamp_seconds", "End of a portal's public certificate, or 0 if it has none."),
		webSocketCertificateFailure: set.NewGauge("websocket_certificate_failure", "Whether a portal's public certificate is missing, expired, not renewed or not stored."),
	}
}

// getReport returns the router's state without Metrics, and updates the gauges. It returns nil if the
// event loop does not answer before ctx ends.
func (r *Router) getReport(ctx context.Context) *status.Report {
	var report *status.Report
	if !r.loop.Call(ctx, func() { report = r.buildReport(); r.updateGauges(report) }) {
		return nil
	}
	return report
}

func (r *Router) buildReport() *status.Report {
	current, advertised := r.configuration.Load(), r.loop.Mesh.GetStatus()
	self := &current.View.Self
	report := &status.Report{
		Name: self.Name, Level: self.Level, Group: self.Group, Version: r.options.Version,
		GroupName: cmp.Or(current.View.GroupName, strconv.Itoa(int(self.Group))), Retiring: current.View.IsRetiring,
		Ready: advertised.Ready, Draining: r.isDraining.Load(), Leader: advertised.Leader,
		TopologyVersion: current.View.Version, KeyGeneration: current.KeyGeneration, DirectoryVersion: current.DirectoryVersion,
		Stage: current.Stage.String(), Updates: current.documentVersions, CommittedRevocations: r.distributor.GetCommittedListVersion(),
		CertificateExpiry: current.Credentials.GetExpiry(), NeighborCount: len(current.View.Neighbors), WallClock: time.Now(),
	}
	report.ClockOffset = r.neighborClocks.GetOffset(r.neighborClocks.ListVoters(current.View, clock.Now()), clock.Now(), report.WallClock).Round(time.Second)
	report.Home, report.UnreachableHomes, report.ReachableRevocations = self.Home, r.listUnreachableHomes(current.View), r.distributor.GetReachableListVersion()
	if version, digest := r.distributor.GetHeldList(); version > 0 {
		report.RevocationsVersion, report.RevocationsDigest = version, digest.String()
	}
	report.ServiceFailures = r.services.listFailures()
	for _, file := range r.snapshotFiles {
		if err := file.GetFailure(); err != nil {
			report.SnapshotErrors = append(report.SnapshotErrors, err.Error())
		}
	}
	if err := current.Credentials.CheckValidity(time.Now()); err != nil {
		report.CertificateError = err.Error()
	}
	if lineage := current.View.Lineage; len(lineage) > 0 {
		report.TopologyRevision = lineage.GetNewest().String()
	}
	if r.reportMove != nil {
		report.Move = r.reportMove()
	}
	if current.addressErr != nil {
		report.Ready, report.AddressError = false, current.addressErr.Error()
	}
	report.UnlistedSet = getUnlistedSet(current.View)
	r.reportWebSocketCertificate(current, report)
	if report.UnlistedSet != "" && (report.WebSocketCertificateError != "" || r.sockets.RefusesAllWebSockets()) {
		report.Ready = false // WebSocket is the only transport of an unlisted portal.
	}
	// A router that only detours connect to a level attracts frames, but needs the operator's attention.
	for _, level := range []topology.Level{self.Level - 1, self.Level + 1} {
		if healthyCount, totalCount := r.countLinks(current.View, level); healthyCount == 0 && totalCount > 0 {
			report.Ready = false
		}
	}
	// After a loss of data a lighthouse serves registrations at once, but rings calls only a few seconds later. Until a demotion has
	// ended it serves both, but no other member may be restarted.
	condition := r.getCondition()
	if report.Ready = report.Ready && !condition.IsLossRecent && !condition.IsDemotionEnding; !report.Ready {
		report.Cause, report.CauseDetail = r.findCause(report, current.View, condition)
	}
	if current.reloadErr != nil {
		report.ReloadError = current.reloadErr.Error()
	}
	if current.updateErr != nil {
		report.UpdateError = current.updateErr.Error()
	} else if current.Stage != topology.StageComplete && time.Since(current.installTime) > timing.MaxRolloutTime {
		report.UpdateError = fmt.Sprintf("topology version %d has stalled in stage %s; submit its update, and start at least half of the spines and of the lighthouses",
			current.View.Version, current.Stage)
	}
	for _, neighbor := range current.View.Neighbors {
		report.AddNeighbor(neighbor.Name, r.loop.Mesh.GetPeer(neighbor.ID))
	}
	return report
}

func (r *Router) updateGauges(report *status.Report) {
	g, toNumber := &r.gauges, map[bool]float64{true: 1}
	g.info.label.Store(report.GroupName)
	g.unlisted.label.Store(report.UnlistedSet)
	g.cause.label.Store(report.Cause)
	g.clockOffset.Set(report.ClockOffset.Seconds())
	g.draining.Set(toNumber[report.Draining])
	g.revocationsUncommitted.Set(toNumber[r.distributor.IsListUncommitted()])
	g.snapshotFailure.Set(toNumber[len(report.SnapshotErrors) > 0])
	g.retiring.Set(toNumber[report.IsDispensable()])
	g.homeReachable.Reset()
	for home, isReachable := range r.getHomeReachability(r.configuration.Load().View) {
		g.homeReachable.WithLabelValues(strconv.Itoa(int(home))).Set(toNumber[isReachable])
	}
	slotCount := 0
	for _, group := range r.configuration.Load().View.Slots {
		if group == report.Group {
			slotCount++
		}
	}
	g.slots.Set(float64(slotCount))
	g.ready.Set(toNumber[report.Ready])
	g.leader.Set(toNumber[report.Leader])
	g.reloadSuccessful.Set(toNumber[report.ReloadError == "" && report.UpdateError == ""])
	g.topologyVersion.Set(float64(report.TopologyVersion))
	g.certificateExpiry.Set(float64(report.CertificateExpiry.Unix()))
	g.webSocketCertificateExpiry.Set(float64(max(report.WebSocketCertificateExpiry.Unix(), 0)))
	g.webSocketCertificateFailure.Set(toNumber[len(report.ListWebSocketCertificateProblems()) > 0])
	g.neighbors.Set(float64(report.NeighborCount))
	g.healthyNeighbors.Set(float64(report.HealthyNeighborCount))
	g.queueDelay.Set(r.loop.Mesh.GetQueueDelay().Seconds())
	g.batchPeriod.Set(r.loop.GetBatchPeriod().Seconds())
	counts := r.loop.Mesh.GetCounts()
	for class, name := range classNames {
		g.frames.WithLabelValues(name, "received").Add(float64(counts.Received[class] - g.countedFrames.Received[class]))
		g.frames.WithLabelValues(name, "sent").Add(float64(counts.Sent[class] - g.countedFrames.Sent[class]))
	}
	for _, level := range topology.Levels {
		for kind := range topology.LinkKindCount {
			if output, counted := counts.Output[level][kind], g.countedFrames.Output[level][kind]; output.Packets > 0 {
				g.sentFrames.WithLabelValues(level.String(), kind.String()).Add(float64(output.Frames - counted.Frames))
				g.sentPackets.WithLabelValues(level.String(), kind.String()).Add(float64(output.Packets - counted.Packets))
				g.sentBytes.WithLabelValues(level.String(), kind.String()).Add(float64(output.Bytes - counted.Bytes))
			}
		}
	}
	g.countedFrames = counts
}

// getMetricValues returns every counter and gauge, keyed as in the Prometheus text format.
func getMetricValues(gatherer prometheus.Gatherer) (map[string]float64, error) {
	families, err := gatherer.Gather()
	values := make(map[string]float64)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			key, labels := family.GetName(), []string(nil)
			for _, label := range metric.GetLabel() {
				labels = append(labels, fmt.Sprintf("%s=%q", label.GetName(), label.GetValue()))
			}
			if len(labels) > 0 {
				key += "{" + strings.Join(labels, ",") + "}"
			}
			values[key] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return values, err
}
