package withdrawals

import (
	"context"
	"math/big"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const balanceInterval = 10 * time.Second

type metrics struct {
	finishedCount                     *prometheus.CounterVec
	duration                          prometheus.Histogram
	takeoverCount, restoredCount      prometheus.Counter
	dailyUsed, dailyLimit, hotBalance *prometheus.GaugeVec
}

func newMetrics(s *Service) *metrics {
	const prefix = "proofrelay_custody_"
	factory := promauto.With(s.Registerer)
	newTokenGauge := func(name, help string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + name, Help: help}, []string{"ledger", "denom"})
	}
	m := &metrics{
		finishedCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "withdrawals_total", Help: "Withdrawals that reached a final state.",
		}, []string{"state"}),
		duration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "withdrawal_seconds", Help: "Time from accepting a withdrawal until it is stored as paid.",
			Buckets: []float64{2, 4, 8, 12, 14, 15, 17, 20, 26, 40, 60, 300},
		}),
		takeoverCount: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "withdrawals_taken_over_total", Help: "Withdrawals that were adopted from a dead replica or an import.",
		}),
		restoredCount: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "withdrawals_restored_total", Help: "Withdrawals of this replica that the database had lost.",
		}),
		dailyUsed:  newTokenGauge("daily_used", "What today's blocks have paid, plus the pending withdrawals, in base units."),
		dailyLimit: newTokenGauge("daily_limit", "The limit per day, in base units."),
		hotBalance: newTokenGauge("hot_balance", "The hot wallet's verified balance, in base units."),
	}
	for _, state := range []State{StatePaid, StateRefunded, StateCancelled, StateConflict} {
		m.finishedCount.WithLabelValues(string(state))
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, getValue)
	}
	addGauge("ready", "1 while the replica accepts new withdrawals.", func() float64 {
		if s.CheckReady() != nil {
			return 0
		}
		return 1
	})
	addGauge("open_withdrawals", "This replica's withdrawals without a final state.", func() float64 { return float64(s.tracker.countOpen()) })
	addGauge("oldest_open_withdrawal_seconds", "The age of the oldest of those.", func() float64 { return s.tracker.getOldestAge().Seconds() })
	return m
}

func (t *tracker) getOldestAge() (age time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, i := range t.items {
		age = max(age, now.Sub(i.accepted.acceptTime))
	}
	return age
}

func (m *metrics) recordFinished(i *item, state State) {
	if m.finishedCount.WithLabelValues(string(state)).Inc(); state == StatePaid {
		m.duration.Observe(time.Since(i.accepted.acceptTime).Seconds())
	}
}

func (m *metrics) setDailyAmounts(key token, used *big.Int, limit protocol.Amount) {
	value, _ := used.Float64()
	m.dailyUsed.WithLabelValues(key.ledger, key.denom).Set(value)
	m.dailyLimit.WithLabelValues(key.ledger, key.denom).Set(limit.Float64())
}

// reportBalances keeps the last values during an outage.
func (p *payer) reportBalances(ctx context.Context) error {
	isReported := make(map[string]bool)
	return poll.RepeatStep(ctx, balanceInterval, func() (bool, error) {
		if balances, err := p.ledger.GetBalances(ctx, p.hotAddress); err == nil {
			for _, coin := range balances.Coins {
				isReported[coin.Denom] = true
			}
			for denom := range isReported {
				p.metrics.hotBalance.WithLabelValues(p.ledger.ID(), denom).Set(balances.GetAmount(denom).Float64())
			}
		}
		return false, nil
	})
}
