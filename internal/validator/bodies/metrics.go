package bodies

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

type metrics struct {
	resolution        telemetry.Stage
	resolvedBodies    *prometheus.CounterVec
	incompleteFetches prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, verifier *batchverify.Verifier) *metrics {
	factory := promauto.With(registerer)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "proofrelay_signatures_verified_total",
		Help: "Transaction signatures checked.",
	}, func() float64 { return float64(verifier.VerifiedCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_signature_backlog",
		Help: "Transaction signatures that wait for verification.",
	}, func() float64 { return float64(verifier.Backlog()) })
	return &metrics{
		resolution: telemetry.NewStage(registerer, "body_resolution"),
		resolvedBodies: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_bodies_resolved_total",
			Help: "Bodies of block items, by where they were found: memory, inline, store or peer.",
		}, []string{"source"}),
		incompleteFetches: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_body_fetches_incomplete_total",
			Help: "Requests to a peer that did not return every requested body.",
		}),
	}
}
