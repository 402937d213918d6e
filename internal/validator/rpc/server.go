// Package rpc serves a validator's public API: LedgerService, the relay service, gRPC health checks
// and reflection, as gRPC, gRPC-Web and Connect (HTTP JSON) on one port.
//
// Every answer comes from a published, and therefore finalized and durable, block. Until the
// validator has caught up, everything except GetStatus, health and reflection answers `unavailable`.
// Package admission bounds what clients can consume; docs/api.md states the limits.
package rpc

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/historyapi"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// reservedFiles are the descriptors of both databases, of the other stored files, and of the consensus, peer and
// metrics listeners at their limits.
const reservedFiles = 2048

// Options configures a Server.
type Options struct {
	LedgerID string
	// NetworkID is what GetStatus reports before the state is loaded.
	NetworkID protocol.Hash
	// GenesisValidators is the set that signed the first block.
	GenesisValidators protocol.ValidatorSet
	// PrivateKey is the validator's key, which signs attestations of non-inclusion.
	PrivateKey protocol.PrivateKey
	Tip        *chain.Tip
	Store      *store.Store
	Mempool    Mempool
	// NewRelayHandler returns the handler of proofrelay.v1.RelayService.
	NewRelayHandler func(proofrelayv1connect.LedgerServiceHandler) http.Handler
	// TLSCertificateFile and TLSKeyFile, if set, enable TLS.
	TLSCertificateFile string
	TLSKeyFile         string
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is the API server of one validator.
type Server struct {
	// Handler is what Serve serves.
	Handler http.Handler
	server  *apiserver.Server
}

// NewServer returns a Server. It fails only if the TLS files cannot be loaded.
func NewServer(options Options) (*Server, error) {
	limits := admission.DefaultLimits
	limits.FitOpenFileLimit(reservedFiles)
	server, err := apiserver.NewServer(apiserver.Options{
		Limits:             limits,
		TLSCertificateFile: options.TLSCertificateFile,
		TLSKeyFile:         options.TLSKeyFile,
		Logger:             options.Logger,
		Registerer:         options.Registerer,
	})
	if err != nil {
		return nil, err
	}
	service := &ledgerService{Options: options, Service: historyapi.New(historySource{options.Store, options.Tip, options.GenesisValidators})}
	routes := apiserver.LedgerRoutes{
		Archive: options.Store.GetArchive(),
		Ledger:  service, Relay: options.NewRelayHandler(service), CheckReady: service.checkReady, CheckHealth: options.Tip.CheckHealth,
	}
	return &Server{Handler: server.AllowAllOrigins(server.NewLedgerRouter(routes)), server: server}, nil
}

// Serve answers requests on listener until ctx ends. It then closes listener and all connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	return s.server.Serve(ctx, listener, s.Handler)
}
