package relaypool

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

type metrics struct {
	relayerIngress, peerIngress prometheus.Counter
	admissions, rejections      *prometheus.CounterVec
	messageCounts, byteCounts   *prometheus.GaugeVec
	verification                telemetry.Stage
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	ingress := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "proofrelay_relay_ingress_bytes_total", Help: "Bytes of relay offers, announcements and messages received.",
	}, []string{"source"})
	return &metrics{
		relayerIngress: ingress.WithLabelValues("relayer"),
		peerIngress:    ingress.WithLabelValues("peer"),
		admissions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_relay_admissions_total", Help: "Relay messages that entered the pool.",
		}, []string{"kind"}),
		rejections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_relay_rejections_total", Help: "Relay messages, or whole uploads, that were refused.",
		}, []string{"reason"}),
		messageCounts: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "proofrelay_relay_pool_messages", Help: "Relay messages left in the pool after the latest block.",
		}, []string{"section"}),
		byteCounts: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "proofrelay_relay_pool_bytes", Help: "Encoded size of the relay messages left in the pool after the latest block.",
		}, []string{"section"}),
		verification: telemetry.NewStage(registerer, "relay_verification"),
	}
}

// RecordIngress counts bytes received from relayers.
func (p *Pool) RecordIngress(byteCount int) { p.metrics.relayerIngress.Add(float64(byteCount)) }

// RecordRefusal counts an upload that was refused before it reached SubmitUpload.
func (p *Pool) RecordRefusal(reason string) { p.metrics.rejections.WithLabelValues(reason).Inc() }

func (m *metrics) recordOutcomes(run *verification, startTime time.Time) {
	hasAdmission := false
	for _, item := range slices.Concat(run.headers, run.messages) {
		if item.outcome != nil {
			m.rejections.WithLabelValues(relayapi.GetReason(item.outcome)).Inc()
			continue
		}
		m.admissions.WithLabelValues(item.relay.Message.Kind.String()).Inc()
		hasAdmission = true
	}
	if hasAdmission {
		m.verification.ObserveSince(startTime)
	}
}

func (m *metrics) recordUsage(messages *messageTable, headerCount int) {
	m.messageCounts.WithLabelValues("header").Set(float64(headerCount))
	for index, used := range messages.usages {
		m.messageCounts.WithLabelValues(sectionNames[index]).Set(float64(used.messageCount))
		m.byteCounts.WithLabelValues(sectionNames[index]).Set(float64(used.byteCount))
	}
}
