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
	races       *prometheus.CounterVec
	income      *prometheus.CounterVec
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
		races:       newCounter("races_total", "Fee-paying messages, by whether this relayer was the first to bring them to an endpoint.", "ledger", "result"),
		income:      newCounter("income_total", "Increases of the fee receiver's balance, in base units.", "ledger", "denom"),
		suspensions: newCounter("suspensions_total", "Times that an endpoint was avoided after a failed, invalid or slow answer.", "ledger", "validator"),
	}
}

// recordRaces creates both series even for a count of 0, so that a relayer that never wins has a ratio.
func (m *metrics) recordRaces(ledgerID string, wonCount, lostCount int) {
	m.races.WithLabelValues(ledgerID, "won").Add(float64(wonCount))
	m.races.WithLabelValues(ledgerID, "lost").Add(float64(lostCount))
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
	addGauge("backlog_packets", "Packets sent by the ledger that wait for a relayer.", func(view observer.View) float64 {
		packetCount, _ := measureBacklog(view)
		return float64(packetCount)
	})
	addGauge("backlog_age_seconds", "Age of the oldest such packet: blocks times the block interval.", func(view observer.View) float64 {
		_, oldestHeight := measureBacklog(view)
		return float64(view.Host.Height-oldestHeight) * ledger.Schedule().BlockInterval.Seconds()
	})
	addGauge("packets_near_timeout", "Undelivered packets sent by the ledger that expire within a minute.", func(view observer.View) float64 {
		return float64(countExpiring(view.Outbound, ledger.Counterparty().Schedule().CountBlocks(nearTimeoutDuration)))
	})
}

// measureBacklog returns the host's packets that wait for a relayer, and the source height of the oldest.
func measureBacklog(view observer.View) (packetCount int, oldestHeight uint64) {
	oldestHeight = view.Host.Height
	for _, batch := range view.Host.Batches.Entries {
		if !batch.AwaitsTimeout(view.Counterparty.Height) {
			packetCount += batch.CountBacklog(view.Counterparty.Height)
			oldestHeight = min(oldestHeight, batch.SourceHeight)
		}
	}
	return packetCount, oldestHeight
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
