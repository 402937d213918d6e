package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/telemetry"
)

type metrics struct {
	bodySync        telemetry.Stage
	blockAppend     telemetry.Stage
	checkpointWrite telemetry.Stage
}

func registerMetrics(registerer prometheus.Registerer, s *Store) metrics {
	registerGauge := func(name, help string, getValue func() uint64) {
		options := prometheus.GaugeOpts{Name: "proofrelay_store_" + name, Help: help}
		promauto.With(registerer).NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	registerGauge("earliest_height", "Height from which the block log has no gap.", s.EarliestHeight)
	registerGauge("missing_heights", "Heights within the retention whose events have yet to be fetched from peers.", s.countMissingHeights)
	registerGauge("checkpoint_height", "Height of the newest checkpoint.", s.getCheckpointHeight)
	registerGauge("available_bytes", "Free space on the file system of the data directory.", s.disk.GetAvailableBytes)
	return metrics{
		bodySync:        telemetry.NewStage(registerer, "store_body_sync"),
		blockAppend:     telemetry.NewStage(registerer, "store_block_append"),
		checkpointWrite: telemetry.NewStage(registerer, "store_checkpoint_write"),
	}
}
