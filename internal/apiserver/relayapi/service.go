package relayapi

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxPrefetchCount is how many relayers may prefetch the same messages, so that egress does not grow with
	// their number. The earliest prefetches are served, because their offers are the likeliest to be first.
	maxPrefetchCount    = 4
	maxPrefetchCounters = 1024
)

// prefetchKey identifies the prefetches of one chunk. Relayers with the same listings form the same chunks.
type prefetchKey struct {
	height   uint64
	firstKey protocol.RelayKey
}

// service adds to a backend the methods that save relayers a round trip.
type service struct {
	proofrelayv1connect.RelayServiceHandler
	ledger         proofrelayv1connect.LedgerServiceHandler
	prefetchCounts *lru.Cache[prefetchKey, *atomic.Int64]
}

func newService(backend proofrelayv1connect.RelayServiceHandler, ledger proofrelayv1connect.LedgerServiceHandler) *service {
	prefetchCounts, _ := lru.New[prefetchKey, *atomic.Int64](maxPrefetchCounters) // The size is positive.
	return &service{RelayServiceHandler: backend, ledger: ledger, prefetchCounts: prefetchCounts}
}

// WaitForListings implements RelayService.
func (s *service) WaitForListings(ctx context.Context, request *connect.Request[proofrelayv1.WaitForListingsRequest]) (*connect.Response[proofrelayv1.WaitForListingsResponse], error) {
	query := &proofrelayv1.WaitForBlockRequest{AfterHeight: request.Msg.GetAfterHeight(), WaitMs: request.Msg.GetWaitMs()}
	block, err := s.ledger.WaitForBlock(ctx, connect.NewRequest(query))
	if protocol.GetRejectionCode(err) != "" {
		err = connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.WaitForListingsResponse{Block: block.Msg}
	height := block.Msg.GetHeight()
	// A gateway asks its upstreams for each listing.
	var group sync.WaitGroup
	group.Go(func() {
		if page, err := s.ListReceipts(ctx, connect.NewRequest(&proofrelayv1.ListReceiptsRequest{Height: height})); err == nil {
			response.Receipts = page.Msg
		}
	})
	if page, err := s.ListOutgoingBatches(ctx, connect.NewRequest(&proofrelayv1.ListOutgoingBatchesRequest{Height: height})); err == nil {
		response.Batches = page.Msg
	}
	group.Wait()
	return connect.NewResponse(response), nil
}

// GetRelayMessages implements RelayService.
func (s *service) GetRelayMessages(ctx context.Context, request *connect.Request[proofrelayv1.GetRelayMessagesRequest]) (*connect.Response[proofrelayv1.GetRelayMessagesResponse], error) {
	if request.Msg.GetIsPrefetch() {
		if err := s.admitPrefetch(request.Msg); err != nil {
			return nil, err
		}
	}
	return s.RelayServiceHandler.GetRelayMessages(ctx, request)
}

func (s *service) admitPrefetch(request *proofrelayv1.GetRelayMessagesRequest) error {
	keys, err := ParseKeys(request)
	if err != nil {
		return err
	}
	key := prefetchKey{height: request.GetHeight()}
	if len(keys) > 0 {
		key.firstKey = keys[0]
	}
	repeatCount, isRepeat, _ := s.prefetchCounts.PeekOrAdd(key, new(atomic.Int64))
	if isRepeat && repeatCount.Add(1) >= maxPrefetchCount {
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("keys were already prefetched %d times at height %d", maxPrefetchCount, key.height))
	}
	return nil
}
