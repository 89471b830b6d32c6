// Package metrics exports the state of managers and agents to Prometheus. Gauges are read at each
// scrape, and counters follow the events. Label values are bounded: there is no rank label, and a
// job has series only while it is active.
package metrics

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	scrapeTimeout  = 5 * time.Second
	maxScrapeCount = 4
)

// NewRegistry returns a registry with the metrics that every node has.
func NewRegistry(version string, getCertificateExpiry func() time.Time) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registerReader(registry, func(emit emitter) {
		emit.setGauge("gang_build_info", "Always 1.", 1, "version", version)
		emit.setGauge("gang_certificate_expiry_timestamp_seconds", "When this node's certificate expires.", float64(getCertificateExpiry().Unix()))
	})
	return registry
}

// StartServer serves registry at http://address/metrics until ctx ends.
func StartServer(ctx context.Context, address string, registry prometheus.Gatherer, logger *slog.Logger) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("serve metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	server := &http.Server{Handler: mux, ReadTimeout: scrapeTimeout, WriteTimeout: 2 * scrapeTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() {
		if err := server.Serve(listener); ctx.Err() == nil {
			logger.Error("metrics are no longer served", "address", address, "error", err)
		}
	}()
	return nil
}

// emitter receives the series of one scrape. Labels alternate between names and values.
type emitter chan<- prometheus.Metric

func (e emitter) setGauge(name, help string, value float64, labels ...string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	description := prometheus.NewDesc(name, help, nil, constantLabels)
	metric, err := prometheus.NewConstMetric(description, prometheus.GaugeValue, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	e <- metric
}

// reader is a collector whose series differ between scrapes, so it describes none in advance.
type reader func(emitter)

func (reader) Describe(chan<- *prometheus.Desc)           {}
func (r reader) Collect(metrics chan<- prometheus.Metric) { r(metrics) }

// registerReader does nothing if registerer is nil.
func registerReader(registerer prometheus.Registerer, read reader) {
	if registerer != nil {
		registerer.MustRegister(read)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
