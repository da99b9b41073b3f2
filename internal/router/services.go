package router

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vanterra/mist/internal/app/reachability"
	"github.com/vanterra/mist/internal/config/bundle"
	"github.com/vanterra/mist/internal/core/logging"
	"github.com/vanterra/mist/internal/protocol/crypt"
	"github.com/vanterra/mist/internal/protocol/identity/enrollment"
	"github.com/vanterra/mist/internal/protocol/timing"
	"github.com/vanterra/mist/internal/protocol/topology"
)

var serviceFailureDescription = prometheus.NewDesc("mist_service_failure",
	"1 while the issuer or a push gateway fails this lighthouse's check, and otherwise absent.", []string{"kind", "address", "cause"}, nil)

// serviceMonitor checks the issuer and the push gateways, which only lighthouses reach. It is a prometheus.Collector.
type serviceMonitor struct {
	failures       atomic.Pointer[[]reachability.Failure]
	checkpoint     issuerCheckpoint
	checkpointPath string
}

func (m *serviceMonitor) loadIssuerCheckpoint(loaded *bundle.Bundle) {
	m.checkpointPath = filepath.Join(loaded.Config.BundleDirectory, issuerCheckpointFile)
	m.checkpoint.loadFile(m.checkpointPath)
}

// saveReplyCheckpoint makes the checkpoint of an issuer's reply durable. It must not run on the event loop.
func (r *Router) saveReplyCheckpoint(sealed []byte) {
	var datagram enrollment.Datagram
	plaintext := make([]byte, len(sealed))
	defer clear(plaintext)
	if issuer := r.configuration.Load().View.Issuer; issuer != nil && datagram.Open(plaintext[:0], sealed, issuer.ChannelKey, crypt.Downlink) {
		r.services.checkpoint.recordCheckpoint(issuer.ChannelKey, enrollment.Checkpoint{}, enrollment.FindCheckpoint(datagram.Message))
		_ = r.services.checkpoint.saveFile(r.services.checkpointPath) // monitorServices repeats it, and logs the error.
	}
}

// getIssuerWitness describes the lighthouse of view. It counts no revoked lighthouse, since that cannot ping.
func getIssuerWitness(view *topology.View) enrollment.Witness {
	witness := enrollment.Witness{RouterID: uint32(view.Self.ID), LighthouseCount: 1}
	for index := range view.Neighbors {
		if neighbor := &view.Neighbors[index]; neighbor.Level == topology.Lighthouse && neighbor.PublicKey != [32]byte{} {
			witness.LighthouseCount++
		}
	}
	return witness
}

func (r *Router) listServices(loaded *bundle.Bundle) (endpoints []reachability.Endpoint) {
	source := loaded.Config.SourceAddress
	if issuer := loaded.View.Issuer; issuer != nil {
		held := r.services.checkpoint.getCheckpoint(issuer.ChannelKey)
		endpoints = append(endpoints, reachability.NewIssuerEndpoint(source, issuer.Address, issuer.ChannelKey, r.wallClock.readTime, held, getIssuerWitness(loaded.View), func(received enrollment.Checkpoint) {
			r.services.checkpoint.recordCheckpoint(issuer.ChannelKey, held, received)
		}))
	}
	if push := loaded.View.Push; push != nil {
		for _, gateway := range push.Gateways {
			endpoints = append(endpoints, reachability.NewServiceEndpoint(reachability.KindPushGateway, source, gateway, push.RequestKey, r.wallClock.readTime))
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
		if err := r.services.checkpoint.saveFile(r.services.checkpointPath); err != nil {
			r.logger.Error("saving the issuer's checkpoint failed", logging.KeyCause, err.Error())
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
