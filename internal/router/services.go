package router

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
)

// issuerCheckpointFile is in the bundle directory of a lighthouse that has run release 42c8ca2a.
const issuerCheckpointFile = "issuer.checkpoint"

var serviceFailureDescription = prometheus.NewDesc("mist_service_failure",
	"1 while the issuer or a push gateway fails this lighthouse's check, and otherwise absent.", []string{"kind", "address", "cause"}, nil)

// serviceMonitor checks the issuer and the push gateways, which only lighthouses reach. It is a prometheus.Collector.
type serviceMonitor struct {
	failures atomic.Pointer[[]reachability.Failure]
}

func (r *Router) listServices(loaded *bundle.Bundle) (endpoints []reachability.Endpoint) {
	source := loaded.Config.SourceAddress
	if issuer := loaded.View.Issuer; issuer != nil {
		contents, _ := os.ReadFile(filepath.Join(loaded.Config.BundleDirectory, issuerCheckpointFile)) // Most lighthouses have none.
		checkpoint := enrollment.ParseCheckpointFile(contents, issuer.ChannelKey)
		endpoints = append(endpoints, reachability.NewServiceEndpoint(reachability.KindIssuer, source, issuer.Address, issuer.ChannelKey, r.wallClock.ReadTime, checkpoint))
	}
	if push := loaded.View.Push; push != nil {
		for _, gateway := range push.Gateways {
			endpoints = append(endpoints, reachability.NewServiceEndpoint(reachability.KindPushGateway, source, gateway, push.RequestKey, r.wallClock.ReadTime, enrollment.Checkpoint{}))
		}
	}
	return endpoints
}

// monitorServices runs until ctx ends. Its first check waits, because the services may start with the routers.
func (r *Router) monitorServices(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-time.After(timing.ServiceCheckInterval):
			r.services.failures.Store(new(reachability.ListFailures(ctx, r.listServices(r.configuration.Load().Bundle))))
		case <-ctx.Done():
		}
	}
}

func (m *serviceMonitor) listFailures() []reachability.Failure {
	if failures := m.failures.Load(); failures != nil {
		return *failures
	}
	return nil
}

func (*serviceMonitor) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- serviceFailureDescription
}

func (m *serviceMonitor) Collect(series chan<- prometheus.Metric) {
	for _, failure := range m.listFailures() {
		series <- prometheus.MustNewConstMetric(serviceFailureDescription, prometheus.GaugeValue, 1, failure.Kind, failure.Address, failure.Cause)
	}
}
