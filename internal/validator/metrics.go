package validator

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/telemetry"
)

func (n *node) openMetrics() error {
	n.tipEvaluations = promauto.With(n.registry).NewCounter(prometheus.CounterOpts{
		Name: "proofrelay_tip_evaluations_total", Help: "Comparisons of the local height with the peers' latest answers.",
	})
	if n.config.MetricsAddress == "" {
		return nil
	}
	n.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_clock_offset_seconds", Help: "Median of the validators' clocks minus the local clock.",
	}, func() float64 { return n.clock.Offset().Seconds() }))
	n.registry.MustRegister(newDirectorySizeGauge(n.config.DataDirectory))
	listener, err := n.openListener("metrics_address", n.config.MetricsAddress)
	if err == nil {
		n.services = append(n.services, func(ctx context.Context) error {
			return telemetry.ServeMetrics(ctx, listener, n.registry, n.tip.CheckHealth)
		})
	}
	return err
}

// newDirectorySizeGauge walks directory at most every five seconds, however often it is scraped.
func newDirectorySizeGauge(directory string) prometheus.GaugeFunc {
	var byteCount atomic.Int64
	limiter := &rate.Sometimes{Interval: 5 * time.Second}
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_data_directory_bytes", Help: "Total size of the files in the data directory.",
	}, func() float64 {
		limiter.Do(func() { byteCount.Store(sumFileSizes(directory)) })
		return float64(byteCount.Load())
	})
}

// sumFileSizes skips files that are deleted during the walk.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
