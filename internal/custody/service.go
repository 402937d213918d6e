// Package custody is an exchange's own process between its backend and the ledgers. It verifies everything as the SDK
// does, and offers withdrawals, deposits and accounting over HTTP and JSON. docs/custody.md describes it.
//
// This package reads the configuration and connects the packages below it, each of which has its own tables, routes and
// background loops.
package custody

import (
	"context"
	"crypto"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/accounts"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/custody/withdrawals"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	maxConnections = 4096
	// readTimeout bounds the upload of one request.
	readTimeout = time.Minute
	idleTimeout = 2 * time.Minute
	// loopRestartDelay separates the runs of a background loop that fails.
	loopRestartDelay = 500 * time.Millisecond
)

// ownerSchema binds a database to one network and hot wallet.
var ownerSchema = database.Schema{Name: "owner", Migrations: [][]string{{
	`CREATE TABLE database_owner (singleton BIGINT PRIMARY KEY, network_id TEXT NOT NULL, public_key TEXT NOT NULL)`,
}}}

// Options configures Run.
type Options struct {
	Config *Config
	// Signer is the hot wallet's key.
	Signer crypto.Signer
	// IsNewKey states that Signer has never signed, which spares the wait for its earlier transactions to expire.
	IsNewKey bool
	Logger   *slog.Logger
	// Registry gets the metrics. Nil selects a new one.
	Registry *prometheus.Registry
	// OnListen, if set, gets the address of the API before it serves.
	OnListen func(address string)
}

// service is one replica.
type service struct {
	config      *Config
	db          *database.DB
	client      *client.Client
	signer      crypto.Signer
	hotAddress  protocol.Address
	router      *httpapi.Router
	logger      *slog.Logger
	registerer  *prometheus.Registry
	withdrawals *withdrawals.Service

	loops        []func(ctx context.Context)
	loopFailures *prometheus.CounterVec
}

// Run serves until ctx ends.
func Run(ctx context.Context, options Options) error {
	s, err := openService(ctx, options)
	if err != nil {
		return err
	}
	defer s.close()
	return s.serve(ctx, options.OnListen)
}

func openService(ctx context.Context, options Options) (_ *service, err error) {
	s := &service{config: options.Config, signer: options.Signer, logger: options.Logger, registerer: options.Registry}
	if s.registerer == nil {
		s.registerer = telemetry.NewRegistry()
	}
	tokens, err := s.config.loadTokens()
	if err != nil {
		return nil, err
	}
	s.router = httpapi.NewRouter(tokens, s.logger, s.registerer)
	s.loopFailures = promauto.With(s.registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "proofrelay_custody_loop_failures_total", Help: "Failures after which a background loop was restarted.",
	}, []string{"loop"})
	if s.client, err = client.Open(s.config.NetworkFile); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	if err := s.openDatabase(ctx); err != nil {
		return nil, err
	}
	s.withdrawals, err = withdrawals.New(withdrawals.Options{
		Config: s.config.Withdrawals, DB: s.db, Client: s.client, Signer: s.signer, IsNewKey: options.IsNewKey,
		ColdAddresses: s.config.listColdAddresses(), Logger: s.logger, Registerer: s.registerer,
	})
	if err != nil {
		return nil, fmt.Errorf("[withdrawals]: %w", err)
	}
	s.withdrawals.AddRoutes(s.router)
	s.withdrawals.AddLoops(s.addLoop)
	accounts.AddRoutes(s.router, s.client, s.hotAddress)
	s.router.Handle("GET /v1/status", s.getStatus)
	s.router.Handle("GET /v1/openapi.json", getOpenAPIDocument)
	return s, s.addDepositSide(ctx)
}

func (s *service) close() {
	s.client.Close()
	if s.db != nil {
		_ = s.db.Close() // Every write is already durable.
	}
}

// openDatabase refuses the database of another network or hot wallet, whose rows say nothing about this one.
func (s *service) openDatabase(ctx context.Context) error {
	publicKey, err := protocol.GetSignerKey(s.signer)
	if err != nil {
		return err
	}
	s.hotAddress = publicKey.Address()
	networkID := s.client.Ledgers()[0].Identity().NetworkID
	if networkID.IsZero() {
		return client.ErrNetworkFileOutdated
	}
	if s.db, err = database.Open(ctx, s.config.Database); err != nil {
		return err
	}
	schemas := append([]database.Schema{ownerSchema, events.Schema}, withdrawals.Schemas...)
	if err := s.db.Migrate(ctx, append(schemas, depositSchemas...)...); err != nil {
		return err
	}
	var batch database.Batch
	var storedNetworkID, storedKey string
	batch.Exec(`INSERT INTO database_owner VALUES (1, $1, $2) ON CONFLICT DO NOTHING`, networkID.String(), publicKey.String())
	batch.Query(database.ScanInto(&storedNetworkID, &storedKey), `SELECT network_id, public_key FROM database_owner`)
	if err := s.db.Write(ctx, &batch); err != nil {
		return err
	}
	if storedNetworkID != networkID.String() || storedKey != publicKey.String() {
		return fmt.Errorf("the database belongs to public key %s of network %s, but the configuration has public key %s of network %s",
			storedKey, storedNetworkID, publicKey, networkID)
	}
	return nil
}

// addLoop makes serve call run, and call it again after each error.
func (s *service) addLoop(name string, run func(ctx context.Context) error) {
	failures := s.loopFailures.WithLabelValues(name)
	s.loops = append(s.loops, func(ctx context.Context) {
		_ = poll.RepeatStep(ctx, loopRestartDelay, func() (bool, error) { // It fails only when ctx ends.
			err := run(ctx)
			if err != nil && ctx.Err() == nil {
				failures.Inc()
				s.logger.Warn("restarting a background loop", "loop", name, "error", err)
			}
			return err == nil, nil
		})
	})
}

func (s *service) listen() (net.Listener, error) {
	listener, err := net.Listen("tcp", s.config.ListenAddress)
	if err != nil || s.config.TLSKeyFile == "" {
		return listener, err
	}
	certificate, err := tls.LoadX509KeyPair(s.config.TLSCertificateFile, s.config.TLSKeyFile)
	if err != nil {
		_ = listener.Close()
		return nil, fmt.Errorf("tls_certificate_file and tls_key_file: %w", err)
	}
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}}), nil
}

func (s *service) serve(ctx context.Context, onListen func(address string)) error {
	listener, err := s.listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	group, ctx := errgroup.WithContext(ctx)
	if s.config.MetricsAddress != "" {
		metricsListener, err := net.Listen("tcp", s.config.MetricsAddress)
		if err != nil {
			return fmt.Errorf("metrics_address: %w", err)
		}
		group.Go(func() error {
			return telemetry.ServeMetrics(ctx, metricsListener, s.registerer, s.withdrawals.CheckReady)
		})
	}
	for _, loop := range s.loops {
		group.Go(func() error {
			loop(ctx)
			return nil
		})
	}
	s.logger.Info("custody service started", "address", listener.Addr().String(), "version", telemetry.GetVersion())
	if onListen != nil {
		onListen(listener.Addr().String())
	}
	server := &http.Server{
		Handler: s.router, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
	}
	group.Go(func() error { return telemetry.ServeHTTP(ctx, listener, server, maxConnections) })
	return group.Wait()
}

type serviceStatus struct {
	Version   string        `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	// HotWallet has the address on each ledger.
	HotWallet     map[string]string `json:"hot_wallet"`
	IsReady       bool              `json:"ready"`
	WaitingReason string            `json:"waiting_reason,omitempty"`
}

func (s *service) getStatus(*http.Request) (int, any, error) {
	status := serviceStatus{Version: telemetry.GetVersion(), HotWallet: make(map[string]string), IsReady: true}
	for _, ledger := range s.client.Ledgers() {
		status.NetworkID = ledger.Identity().NetworkID
		status.HotWallet[ledger.ID()] = protocol.FormatAddress(ledger.ID(), s.hotAddress)
	}
	if err := s.withdrawals.CheckReady(); err != nil {
		status.IsReady, status.WaitingReason = false, err.Error()
	}
	return http.StatusOK, status, nil
}
