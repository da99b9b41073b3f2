package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vanterra/mist/internal/protocol/timing"
)

// serveMetrics serves the metrics of collector until ctx ends.
func serveMetrics(ctx context.Context, address netip.AddrPort, collector prometheus.Collector) error {
	serve, err := listenForMetrics(ctx, address, newMetricsHandler(collector))
	if err != nil {
		return err
	}
	return serve()
}

func newMetricsHandler(collector prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// listenForMetrics binds address, and returns the function that serves handler there until ctx ends.
func listenForMetrics(ctx context.Context, address netip.AddrPort, handler http.Handler) (serve func() error, _ error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: timing.PushServiceTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("--metrics: %w", err)
		}
		return nil
	}, nil
}
