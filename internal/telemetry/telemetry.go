// Package telemetry holds the logging, metrics and health plumbing that every role shares.
package telemetry

import (
	"errors"
	"io"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
)

// version is in the source, so that a build needs no git tag. The Makefile reads this line.
const version = "0.5.0"

// GetVersion returns the release of this binary.
func GetVersion() string { return version }

// NewLogger returns a logger that writes one JSON object per line to output.
func NewLogger(output io.Writer, level slog.Level) *slog.Logger {
	return slog.New(slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level}))
}

// NewRegistry returns a registry with the process and Go runtime metrics.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// registerShared registers collector, or returns the equal one that another package registered.
// registerer may be nil.
func registerShared[C prometheus.Collector](registerer prometheus.Registerer, collector C) C {
	if registerer == nil {
		return collector
	}
	if duplicate, ok := errors.AsType[prometheus.AlreadyRegisteredError](registerer.Register(collector)); ok {
		if existing, ok := duplicate.ExistingCollector.(C); ok {
			return existing
		}
	}
	return collector
}
