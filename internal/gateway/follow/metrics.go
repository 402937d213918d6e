package follow

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	blockDelay prometheus.Histogram
}

func newMetrics(f *Follower) metrics {
	factory := promauto.With(f.Registerer)
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	addGauge("proofrelay_gateway_height", "The latest verified height.", func() float64 { return float64(f.GetTip().Height) })
	addGauge("proofrelay_gateway_current", "1 while the gateway has the ledger's latest block.", func() float64 {
		if f.CheckCurrent() != nil {
			return 0
		}
		return 1
	})
	addGauge(
		"proofrelay_gateway_indexed_blocks",
		"Blocks in the index.",
		func() float64 { return float64(f.Index.GetRanges().Count()) },
	)
	addGauge("proofrelay_gateway_backfill_blocks", "Past blocks that remain to be copied and indexed; NaN until the latest height is known.", func() float64 {
		if f.GetTip().Height == 0 {
			return math.NaN()
		}
		// A settlement moves from each of these sets to the next, so this order misses none.
		return float64(f.ListPendingHeights().Merge(f.Index.ListUnwrittenBatchHeights()).Merge(f.ListPendingBatchHeights()).Count())
	})
	addGauge("proofrelay_gateway_disk_available_bytes", "Free space of the index's file system.", func() float64 {
		return float64(f.Index.GetAvailableBytes())
	})
	return metrics{blockDelay: factory.NewHistogram(prometheus.HistogramOpts{
		Name:    "proofrelay_gateway_block_delay_seconds",
		Help:    "Time from a block's votes until the gateway can prove its credits.",
		Buckets: prometheus.ExponentialBuckets(0.01, 2, 12),
	})}
}
