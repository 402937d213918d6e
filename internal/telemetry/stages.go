package telemetry

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Stage times one step of a transfer's path in the histogram proofrelay_stage_seconds.
type Stage struct {
	observer prometheus.Observer
}

// NewStage returns the timer of the stage called name. Any number of packages may call it with one
// registerer, which may be nil.
func NewStage(registerer prometheus.Registerer, name string) Stage {
	stages := registerShared(registerer, prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "proofrelay_stage_seconds",
		Help:    "Duration of each stage between a transaction's admission and its finalization.",
		Buckets: prometheus.ExponentialBucketsRange(2e-6, 30, 44),
	}, []string{"stage"}))
	return Stage{stages.WithLabelValues(name)}
}

// Observe records one duration.
func (s Stage) Observe(duration time.Duration) { s.observer.Observe(duration.Seconds()) }

// ObserveSince records the time elapsed since start.
func (s Stage) ObserveSince(start time.Time) { s.Observe(time.Since(start)) }
