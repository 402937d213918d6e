package peer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	payloadBytes     *prometheus.CounterVec
	droppedMessages  *prometheus.CounterVec
	failedHandshakes prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, mesh *Mesh) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_peers_connected",
		Help: "Peers with a connection on every traffic class.",
	}, func() float64 { return float64(len(mesh.ConnectedPeers())) })
	return &metrics{
		payloadBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_peer_payload_bytes_total",
			Help: "Payload bytes exchanged with peers.",
		}, []string{"type", "direction"}),
		droppedMessages: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_peer_dropped_messages_total",
			Help: "One-way messages that could not be queued for a peer.",
		}, []string{"type"}),
		failedHandshakes: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_peer_failed_handshakes_total",
			Help: "Inbound connections that did not authenticate.",
		}),
	}
}

func (m *metrics) countFrame(counted frame, direction string) {
	if counted.kind != kindKeepalive {
		m.payloadBytes.WithLabelValues(counted.messageType.String(), direction).Add(float64(len(counted.payload)))
	}
}
