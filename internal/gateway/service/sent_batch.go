package service

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetSentBatch implements LedgerService.
func (s *Ledger) GetSentBatch(
	ctx context.Context, request *connect.Request[proofrelayv1.GetSentBatchRequest],
) (*connect.Response[proofrelayv1.GetSentBatchResponse], error) {
	query := request.Msg
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	if err := admission.ReserveResponseBytes(ctx, protocol.MaxBatchBodySize); err != nil {
		return nil, err
	}
	height := query.GetSourceHeight()
	// The copy is checked first, since it may finish during the read.
	errPending := s.ledger.CheckBatchesCopied(eventlog.HeightRange{First: height, Last: height})
	sent, err := s.ledger.Index.FindSentBatch(height, protocol.BatchID{StreamID: query.GetStreamId(), BatchIndex: query.GetBatchIndex()})
	if errors.Is(err, eventlog.ErrPruned) {
		err = cmp.Or(errPending, err)
	}
	if err != nil {
		return nil, err
	}
	admission.ChargeReadBytes(ctx, int64(len(sent.Packets)))
	return connect.NewResponse(&proofrelayv1.GetSentBatchResponse{EventBody: protocol.EncodeEvent(sent).Body}), nil
}
