package payments

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/telemetry"
)

type metrics struct {
	diskLookup        telemetry.Stage
	repairs           prometheus.Counter
	downloadedRecords prometheus.Counter
	missingRecords    prometheus.Gauge
}

func registerMetrics(registerer prometheus.Registerer, l *Log) metrics {
	const prefix = "proofrelay_payment_log_"
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "records", Help: "Payment IDs in the verified and indexed log."},
		func() float64 { return float64(l.CountRecords()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "blocked_lookups", Help: "Lookups of payment IDs that wait for a repair."},
		func() float64 { return float64(l.blockedLookupCount.Load()) })
	return metrics{
		diskLookup: telemetry.NewStage(registerer, "payment_disk_lookup"),
		repairs: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "repairs_total", Help: "Repairs of files of the payment log and its index.",
		}),
		downloadedRecords: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "fetched_records_total", Help: "Verified records from peers or from the genesis.",
		}),
		missingRecords: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "missing_records", Help: "Records that a start or a snapshot has yet to fetch.",
		}),
	}
}
