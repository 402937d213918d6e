package apiserver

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
	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

// shutdownTimeout is how long running requests may take to finish after Serve's context ends.
const shutdownTimeout = time.Second

// Options configures a Server.
type Options struct {
	// ListenerName is the label of the metrics, by default "api".
	ListenerName string
	Limits       admission.Limits
	// TLSCertificateFile and TLSKeyFile, if set, enable TLS. Serve loads them again when they change.
	TLSCertificateFile string
	TLSKeyFile         string
	// HasIdleStreams tunes HTTP/2 for connections whose streams mostly wait.
	HasIdleStreams bool
	// UpgradePath is the path of WebSockets that stay in the event loop, if the listener of Serve has one.
	UpgradePath string
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is an API server.
type Server struct {
	// Admission must wrap every route that does not come from NewLedgerRouter.
	Admission *admission.Controller

	logger     *slog.Logger
	logLimiter rate.Sometimes
	httpServer *http.Server
	// certificate is nil without TLS.
	certificate *certificateFiles
	traffic     telemetry.Traffic
	upgradePath string
}

// NewServer returns a Server. It fails only if the TLS files cannot be loaded.
func NewServer(options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	listenerName := cmp.Or(options.ListenerName, "api")
	labeled := prometheus.WrapRegistererWith(prometheus.Labels{"listener": listenerName}, options.Registerer)
	controller := admission.NewController(options.Limits, labeled)
	httpServer := controller.NewServer(nil)
	// Any client can cause these messages, so they stay below the default log level.
	httpServer.ErrorLog = slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug)
	var certificate *certificateFiles
	if options.TLSCertificateFile != "" {
		certificate = &certificateFiles{certificatePath: options.TLSCertificateFile, keyPath: options.TLSKeyFile}
		if _, err := certificate.loadIfChanged(); err != nil {
			return nil, err
		}
		httpServer.TLSConfig = &tls.Config{
			GetCertificate: certificate.getCertificate,
			MinVersion:     tls.VersionTLS12,
			NextProtos:     []string{"h2", "http/1.1"},
			// Each record is a system call, and a client can use no proof before it has all of it.
			DynamicRecordSizingDisabled: true,
		}
	}
	if options.HasIdleStreams {
		// The scheduler of net/http visits every open stream for each frame. This one visits only those with data.
		//nolint:staticcheck // net/http has no replacement for the deprecated choice of a scheduler.
		err := http2.ConfigureServer(httpServer, &http2.Server{NewWriteScheduler: http2.NewRandomWriteScheduler})
		if err != nil {
			return nil, fmt.Errorf("configure HTTP/2: %w", err)
		}
	}
	return &Server{
		Admission:   controller,
		logger:      options.Logger,
		logLimiter:  rate.Sometimes{Interval: 10 * time.Second},
		httpServer:  httpServer,
		certificate: certificate,
		upgradePath: options.UpgradePath,
		traffic:     telemetry.NewTraffic(options.Registerer, listenerName),
	}, nil
}

// Serve answers requests on listener, whose traffic it counts, until ctx ends. It then closes
// listener and all connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	s.httpServer.Handler = s.Admission.TrackDeliveries(handler)
	listener = s.Admission.LimitConnectRate(s.traffic.WrapListener(listener))
	s.httpServer.BaseContext = func(net.Listener) context.Context { return ctx }
	if s.certificate != nil {
		renewalCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		go s.certificate.followRenewals(renewalCtx, s.logger)
		listener = tls.NewListener(listener, s.httpServer.TLSConfig.Clone())
	}
	if s.upgradePath != "" {
		listener = newUpgradeListener(ctx, s, listener)
	}
	stopped := make(chan error, 1)
	go func() { stopped <- s.httpServer.Serve(listener) }()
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
