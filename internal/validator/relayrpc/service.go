// Package relayrpc implements RelayService, a validator's API for relayers.
//
// Every query reads one immutable finalized state. Listings and proofs are built once per height and
// then shared by all relayers. An upload is charged to its connection before its body is read.
package relayrpc

import (
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
)

// Options holds the parameters of NewHandler.
type Options struct {
	Tip           *chain.Tip
	Pool          *relaypool.Pool
	LedgerService proofrelayv1connect.LedgerServiceHandler
	// Registerer is optional.
	Registerer prometheus.Registerer
}

type service struct {
	proofrelayv1connect.UnimplementedRelayServiceHandler
	tip        *chain.Tip
	pool       *relaypool.Pool
	caches     cacheSet
	proofStage telemetry.Stage
}

// NewHandler returns RelayService and the path prefix at which to mount it. The server must put a
// caller.Identity in each request's context.
func NewHandler(options Options) (path string, handler http.Handler) {
	relayService := &service{
		tip:        options.Tip,
		pool:       options.Pool,
		proofStage: telemetry.NewStage(options.Registerer, "proof"),
	}
	return relayapi.NewHandler(relayService, options.LedgerService, options.Pool)
}

// findBlock returns the block at height, or the latest one for height 0.
func (s *service) findBlock(height uint64) (*chain.PublishedBlock, error) {
	latest := s.tip.Latest()
	if !s.tip.IsReady() || latest == nil || latest.Height == 0 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the validator has not caught up with its ledger"))
	}
	if height == 0 {
		return latest, nil
	}
	if block := s.tip.FindBlock(height); block != nil {
		return block, nil
	}
	return nil, relayapi.NewHeightError(height, latest.Height)
}
