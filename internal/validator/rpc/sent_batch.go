package rpc

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/protocol"
)

func (s *ledgerService) GetSentBatch(ctx context.Context, request *connect.Request[proofrelayv1.GetSentBatchRequest]) (*connect.Response[proofrelayv1.GetSentBatchResponse], error) {
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	id := protocol.BatchID{StreamID: request.Msg.GetStreamId(), BatchIndex: request.Msg.GetBatchIndex()}
	batch, isFound := s.Tip.Latest().State.Channels().GetStoredBatch(id)
	if !isFound || batch.SourceHeight != request.Msg.GetSourceHeight() {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf(
			"no batch %d of stream %d with source_height %d is in flight", id.BatchIndex, id.StreamID, request.Msg.GetSourceHeight()))
	}
	if err := admission.ReserveResponseBytes(ctx, int64(batch.PacketCount*protocol.MaxPacketSize)); err != nil {
		return nil, err
	}
	body := protocol.EncodeEvent(batch.BuildSentEvent()).Body
	admission.ChargeReadBytes(ctx, int64(len(body)))
	return connect.NewResponse(&proofrelayv1.GetSentBatchResponse{EventBody: body}), nil
}
