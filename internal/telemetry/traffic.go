package telemetry

import (
	"net"

	"github.com/prometheus/client_golang/prometheus"
)

// Traffic counts the bytes of one listener and its outbound connections in
// proofrelay_network_bytes_total.
type Traffic struct {
	Ingress prometheus.Counter
	Egress  prometheus.Counter
}

// NewTraffic returns the counters of listenerName: "api", "consensus" or "peer". registerer may be
// nil.
func NewTraffic(registerer prometheus.Registerer, listenerName string) Traffic {
	counters := registerShared(registerer, prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "proofrelay_network_bytes_total",
		Help: "Bytes received and sent, by listener.",
	}, []string{"listener", "direction"}))
	return Traffic{
		Ingress: counters.WithLabelValues(listenerName, "ingress"), Egress: counters.WithLabelValues(listenerName, "egress"),
	}
}

// WrapConnection counts the bytes of connection.
func (t Traffic) WrapConnection(connection net.Conn) net.Conn {
	return &countedConnection{Conn: connection, traffic: t}
}

// WrapListener counts the bytes of every connection that listener accepts.
func (t Traffic) WrapListener(listener net.Listener) net.Listener {
	return &countedListener{Listener: listener, traffic: t}
}

type countedListener struct {
	net.Listener
	traffic Traffic
}

func (l *countedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.traffic.WrapConnection(connection), nil
}

type countedConnection struct {
	net.Conn
	traffic Traffic
}

// NetConn returns the wrapped connection, as that of tls.Conn does.
func (c *countedConnection) NetConn() net.Conn { return c.Conn }

func (c *countedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.traffic.Ingress.Add(float64(count))
	return count, err
}

func (c *countedConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.traffic.Egress.Add(float64(count))
	return count, err
}
