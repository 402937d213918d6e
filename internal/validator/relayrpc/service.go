// Package relayrpc implements RelayService, a validator's API for relayers.
//
// Every query reads one immutable finalized state. Listings and proofs are built once per height and
// then shared by all relayers. An upload is charged to its connection before its body is read.
package relayrpc

import (
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool/senders"
)

// Limits of RelayService, as stated in relay.proto.
const (
	maxRequestBytes = 8 << 20
	// maxQueryBytes limits every request other than SubmitRelay.
	maxQueryBytes = 256 << 10
	// maxListLength limits pages, and the keys, channels, offers and messages of a request.
	maxListLength     = 2048
	maxUploadHeaders  = 64
	maxResponseBytes  = 6 << 20
	uploadBudgetBytes = 128 << 20
)

// Options holds the parameters of NewHandler.
type Options struct {
	Tip  *chain.Tip
	Pool *relaypool.Pool
	// Registerer is optional.
	Registerer prometheus.Registerer
}

type service struct {
	tip        *chain.Tip
	pool       *relaypool.Pool
	senders    *senders.Registry
	uploads    *senders.UploadBudget
	caches     cacheSet
	proofStage telemetry.Stage
}

// NewHandler returns RelayService and the path prefix at which to mount it. The server must put a
// caller.Identity in each request's context.
func NewHandler(options Options) (path string, handler http.Handler) {
	relayService := &service{
		tip:        options.Tip,
		pool:       options.Pool,
		senders:    senders.NewRegistry(),
		uploads:    senders.NewUploadBudget(uploadBudgetBytes),
		proofStage: telemetry.NewStage(options.Registerer, "proof"),
	}
	// Packets and proofs are mostly hashes, so compression would only cost CPU, and it would let a
	// request use more memory than it was charged for.
	path, handler = proofrelayv1connect.NewRelayServiceHandler(relayService,
		connect.WithCompression("gzip", nil, nil),
		apicodec.WithHandlerCodecs(maxListLength),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			if spec.Procedure == proofrelayv1connect.RelayServiceSubmitRelayProcedure {
				return []connect.HandlerOption{connect.WithReadMaxBytes(maxRequestBytes)}
			}
			return []connect.HandlerOption{connect.WithReadMaxBytes(maxQueryBytes)}
		}))
	return path, relayService.meterUploads(handler)
}

// findBlock returns the block at height, or the latest one for height 0.
func (s *service) findBlock(height uint64) (*chain.Block, error) {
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
	if height > latest.Height {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("height %d is above the latest height %d", height, latest.Height))
	}
	return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("height %d is no longer retained; the latest height is %d", height, latest.Height))
}

func checkLength(field string, length, limit int) error {
	if length > limit {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s has %d elements, which exceeds the limit of %d", field, length, limit))
	}
	return nil
}
