package rpc

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxValidatorSetChangesPerPage = 64

// checkFinalized fails if height is above the published tip. The store can be ahead of the tip.
func (s *ledgerService) checkFinalized(height uint64) error {
	if latestHeight := s.Tip.Latest().Height; height > latestHeight {
		return fmt.Errorf("height %d is %w, whose latest height is %d", height, errHeightNotFinalized, latestHeight)
	}
	return nil
}

func checkHeightIsSet(field string, height uint64) error {
	if height == 0 {
		return protocol.Rejectf(protocol.CodeInvalidField, field, height, "the first block has height 1")
	}
	return nil
}

func (s *ledgerService) getSignedHeader(height uint64) ([]byte, error) {
	if err := s.checkFinalized(height); err != nil {
		return nil, err
	}
	if recent := s.Tip.FindBlock(height); recent != nil {
		return recent.SignedHeader, nil
	}
	block, err := s.Store.GetBlock(height)
	if err != nil {
		return nil, err
	}
	return block.SignedHeader, nil
}

func (s *ledgerService) GetHeader(_ context.Context, request *connect.Request[proofrelayv1.GetHeaderRequest]) (*connect.Response[proofrelayv1.GetHeaderResponse], error) {
	header, err := s.getSignedHeader(cmp.Or(request.Msg.GetHeight(), s.Tip.Latest().Height, 1))
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetHeaderResponse{Header: header}), nil
}

func (s *ledgerService) GetBlock(_ context.Context, request *connect.Request[proofrelayv1.GetBlockRequest]) (*connect.Response[proofrelayv1.GetBlockResponse], error) {
	height := request.Msg.GetHeight()
	if err := cmp.Or(checkHeightIsSet("height", height), s.checkFinalized(height)); err != nil {
		return nil, err
	}
	block, err := s.Store.GetBlock(height)
	if err != nil {
		return nil, err
	}
	if len(block.Items) == 0 {
		return nil, fmt.Errorf("height %d is %w: a snapshot supplied only its header", height, store.ErrPruned)
	}
	items := block.Items
	if request.Msg.GetHeadersOnly() {
		items = protocol.FilterHeaderItems(items)
	}
	return connect.NewResponse(&proofrelayv1.GetBlockResponse{Items: items}), nil
}

func (s *ledgerService) ListValidatorSetChanges(_ context.Context, request *connect.Request[proofrelayv1.ListValidatorSetChangesRequest]) (*connect.Response[proofrelayv1.ListValidatorSetChangesResponse], error) {
	afterHeight := request.Msg.GetAfterHeight()
	changes, err := s.Store.ListValidatorSetChanges(max(afterHeight, afterHeight+1), maxValidatorSetChangesPerPage)
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.ListValidatorSetChangesResponse{}
	for _, change := range changes {
		response.Headers = append(response.Headers, change.SignedHeader)
	}
	return connect.NewResponse(response), nil
}
