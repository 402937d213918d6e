package mempool

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

type metrics struct {
	// admission times Submit, and dissemination a peer's bundle from its arrival until it is pooled.
	admission, dissemination telemetry.Stage

	submittedTransactions *prometheus.CounterVec
	refusedTransactions   *prometheus.CounterVec
	bundles               *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, pool *Pool) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_mempool_pooled_transactions",
		Help: "Transactions that wait for a block.",
	}, func() float64 { return float64(pool.CountTransactions()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_mempool_rate_limit",
		Help: "Ledger-wide transactions per second above which requests are refused. It falls when the disk or the network sustains less, or large blocks are late.",
	}, pool.getRateLimit)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_mempool_fee_multiple",
		Help: "The fee estimate, as a multiple of a transaction's lowest fee. It is 1 unless demand exceeds the ledger's rate.",
	}, func() float64 { return float64(pool.EstimateFeeClass().Multiple()) })
	return &metrics{
		admission:     telemetry.NewStage(registerer, "admission"),
		dissemination: telemetry.NewStage(registerer, "dissemination"),
		submittedTransactions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_mempool_transactions_total",
			Help: `Transactions submitted to this validator, by result: "accepted" or the rejection code.`,
		}, []string{"result"}),
		refusedTransactions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_mempool_refused_transactions_total",
			Help: "Transactions that were refused because of overload.",
		}, []string{"limit"}),
		bundles: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_mempool_bundles_total",
			Help: "Bundles by event: sealed, fetched, received, ignored, trimmed, over_quota or invalid.",
		}, []string{"event"}),
	}
}

func (m *metrics) countResults(results []Result) {
	acceptedCount := 0
	refusedCounts := make(map[string]int)
	for _, result := range results {
		switch {
		case result.overload != nil:
			refusedCounts[result.overload.Limit]++
		case result.Rejection == nil:
			acceptedCount++
		default:
			m.submittedTransactions.WithLabelValues(string(protocol.GetRejectionCode(result.Rejection))).Inc()
		}
	}
	m.submittedTransactions.WithLabelValues("accepted").Add(float64(acceptedCount))
	for limit, count := range refusedCounts {
		m.refusedTransactions.WithLabelValues(limit).Add(float64(count))
	}
}
