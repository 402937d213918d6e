// Package rpc serves a validator's public API: LedgerService, the relay service, gRPC health checks
// and reflection, as gRPC, gRPC-Web and Connect (HTTP JSON) on one port.
//
// Every answer comes from a published, and therefore finalized and durable, block. Until the
// validator has caught up, everything except GetStatus, health and reflection answers `unavailable`.
// Package admission bounds what clients can consume; docs/api.md states the limits.
package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// shutdownTimeout is how long running requests may take to finish after Serve's context ends.
const shutdownTimeout = time.Second

// Options configures a Server.
type Options struct {
	LedgerID string
	// PrivateKey is the validator's key, which signs statements of non-inclusion.
	PrivateKey protocol.PrivateKey
	Tip        *chain.Tip
	Store      *store.Store
	Mempool    Mempool
	// RelayHandler serves proofrelay.v1.RelayService.
	RelayHandler http.Handler
	// TLSCertificateFile and TLSKeyFile, if set, enable TLS.
	TLSCertificateFile string
	TLSKeyFile         string
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is the API server of one validator.
type Server struct {
	httpServer *http.Server
	traffic    telemetry.Traffic
}

// NewServer returns a Server. It fails only if the TLS files cannot be loaded.
func NewServer(options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	controller := admission.NewController(admission.DefaultLimits, options.Registerer)
	httpServer := controller.NewServer(buildRouter(options, controller))
	// Any client can cause these messages, so they stay below the default log level.
	httpServer.ErrorLog = slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug)
	if options.TLSCertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(options.TLSCertificateFile, options.TLSKeyFile)
		if err != nil {
			return nil, fmt.Errorf("load tls_certificate_file %s and tls_key_file %s: %w", options.TLSCertificateFile, options.TLSKeyFile, err)
		}
		httpServer.TLSConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	return &Server{httpServer: httpServer, traffic: telemetry.NewTraffic(options.Registerer, "api")}, nil
}

// Serve answers requests on listener, whose traffic it counts, until ctx ends. It then closes
// listener and all connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	listener = s.traffic.WrapListener(listener)
	s.httpServer.BaseContext = func(net.Listener) context.Context { return ctx }
	stopped := make(chan error, 1)
	go func() {
		if s.httpServer.TLSConfig != nil {
			stopped <- s.httpServer.ServeTLS(listener, "", "")
		} else {
			stopped <- s.httpServer.Serve(listener)
		}
	}()
	select {
	case err := <-stopped:
		return fmt.Errorf("serve API on %s: %w", listener.Addr(), errors.Join(err, s.httpServer.Close()))
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if s.httpServer.Shutdown(shutdownCtx) != nil {
		_ = s.httpServer.Close()
	}
	if err := <-stopped; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
