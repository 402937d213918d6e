package relayer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
)

const (
	metricPrefix = "proofrelay_relayer_"
	// nearTimeoutDuration defines proofrelay_relayer_packets_near_timeout.
	nearTimeoutDuration = time.Minute
)

type metrics struct {
	factory     promauto.Factory
	offers      *prometheus.CounterVec
	uploads     *prometheus.CounterVec
	suspensions *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
	}
	return &metrics{
		factory:     factory,
		offers:      newCounter("offers_total", "Keys offered to the ledger.", "ledger"),
		uploads:     newCounter("uploads_total", "Messages uploaded to the ledger, by the validator's answer.", "ledger", "kind", "result"),
		suspensions: newCounter("suspensions_total", "Times that an endpoint was avoided after a failed, invalid or slow answer.", "ledger", "validator"),
	}
}

// registerGauges adds the gauges of host's ledger, which a scrape computes from the latest view.
func (m *metrics) registerGauges(host *observer.Observer, detector *forkDetector) {
	ledger := host.Pool.Ledger
	addGauge := func(name, help string, getValue func(view observer.View) float64) {
		options := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help, ConstLabels: prometheus.Labels{"ledger": ledger.ID()}}
		m.factory.NewGaugeFunc(options, func() float64 {
			if view, ok := host.GetView(); ok {
				return getValue(view)
			}
			return 0
		})
	}
	addGauge("fork_detected", "1 while the ledger holds a root or a receipt that contradicts the counterparty.", func(observer.View) float64 {
		if detector.getConflict() != nil {
			return 1
		}
		return 0
	})
	addGauge("height", "The ledger's latest observed height.", func(view observer.View) float64 {
		return float64(view.Host.Height)
	})
	addGauge("header_lag_blocks", "Counterparty blocks that the ledger's light client has not reached.", func(view observer.View) float64 {
		return max(float64(view.Counterparty.Height)-float64(view.Host.LightClient.GetLatestHeight()), 0)
	})
	addGauge("backlog_packets", "Unsettled packets sent by the ledger.", func(view observer.View) float64 {
		return float64(countUnsettled(view.Host))
	})
	addGauge("backlog_age_seconds", "Age of the ledger's oldest unsettled batch: blocks times the block interval.", func(view observer.View) float64 {
		return float64(view.Host.Height-findOldestHeight(view.Host)) * ledger.Schedule().BlockInterval.Seconds()
	})
	addGauge("packets_near_timeout", "Undelivered packets sent by the ledger that expire within a minute.", func(view observer.View) float64 {
		return float64(countExpiring(view.Outbound, ledger.Counterparty().Schedule().CountBlocks(nearTimeoutDuration)))
	})
}

func countUnsettled(snapshot *observer.Snapshot) (count int) {
	for _, batch := range snapshot.Batches.Entries {
		count += batch.PacketCount - batch.SettledCount
	}
	return count
}

func findOldestHeight(snapshot *observer.Snapshot) uint64 {
	height := snapshot.Height
	for _, batch := range snapshot.Batches.Entries {
		height = min(height, batch.SourceHeight)
	}
	return height
}

// countExpiring returns the undelivered packets that expire within blockCount destination blocks.
func countExpiring(route *plan.Route, blockCount uint64) (count int) {
	for batch, receipt := range route.VisitBatches {
		if receipt == nil {
			count += batch.CountExpired(route.DestinationHeight+blockCount) - batch.CountExpired(route.DestinationHeight)
		}
	}
	return count
}
