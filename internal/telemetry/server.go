package telemetry

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
)

// Limits of the metrics listener.
const (
	maxConnections = 64
	maxHeaderSize  = 16 << 10
	readTimeout    = 10 * time.Second
	idleTimeout    = 2 * time.Minute
)

// ServeMetrics serves /metrics, /healthz, /readyz and, to loopback clients, /debug/pprof on listener until ctx ends.
// checkReady returns nil when the process can do its job, and otherwise the reason that it cannot.
func ServeMetrics(
	ctx context.Context, listener net.Listener, gatherer prometheus.Gatherer, checkReady func() error,
) error {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", newCheckHandler(func() error { return nil }))
	mux.Handle("GET /readyz", newCheckHandler(checkReady))
	mux.Handle("GET /debug/pprof/", restrictToLoopback(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", restrictToLoopback(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", restrictToLoopback(pprof.Trace))
	return ServeHTTP(ctx, listener, &http.Server{Handler: mux, IdleTimeout: idleTimeout}, maxConnections)
}

// ServeHTTP runs server on listener until ctx ends, with at most connectionLimit connections. It sets
// the limits on request headers.
func ServeHTTP(ctx context.Context, listener net.Listener, server *http.Server, connectionLimit int) error {
	server.ReadHeaderTimeout = readTimeout
	server.MaxHeaderBytes = maxHeaderSize
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, connectionLimit)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// restrictToLoopback refuses other hosts, because the metrics listener must often be bound to all interfaces.
func restrictToLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if client, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !client.Addr().IsLoopback() {
			http.Error(response, "profiles and traces are served only to loopback addresses", http.StatusForbidden)
			return
		}
		handler(response, request)
	}
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(response, "ok\n")
	}
}
