package rpc

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func (s *ledgerService) GetBlock(ctx context.Context, request *connect.Request[proofrelayv1.GetBlockRequest]) (*connect.Response[proofrelayv1.GetBlockResponse], error) {
	height := request.Msg.GetHeight()
	if err := s.CheckHeight(height); err != nil {
		return nil, err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	block, err := s.Store.GetBlock(height)
	if err != nil {
		return nil, err
	}
	if len(block.Items) == 0 {
		return nil, fmt.Errorf("height %d is %w: peers supplied only its header and events", height, store.ErrPruned)
	}
	items := block.Items
	if request.Msg.GetHeadersOnly() {
		admission.ChargeReadBytes(ctx, sumItemBytes(items))
		items = protocol.FilterHeaderItems(items)
	}
	// The size is known only now. Until here, BeginRead bounds the number of blocks in memory.
	if err := admission.ReserveResponseBytes(ctx, sumItemBytes(items)); err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetBlockResponse{Items: items}), nil
}

func sumItemBytes(items [][]byte) (byteCount int64) {
	const itemOverheadBytes = 16
	for _, item := range items {
		byteCount += itemOverheadBytes + int64(len(item))
	}
	return byteCount
}
