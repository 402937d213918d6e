package historyapi

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetTransaction implements LedgerService, except for the fields that need a validator's pool or key.
func (s *Service) GetTransaction(ctx context.Context, request *connect.Request[proofrelayv1.GetTransactionRequest]) (*connect.Response[proofrelayv1.GetTransactionResponse], error) {
	id, err := protocol.ParseHash("id", request.Msg.GetId())
	if err != nil {
		return nil, err
	}
	var response *proofrelayv1.GetTransactionResponse
	err = s.pollBlocks(ctx, request.Msg.GetWaitMs(), func(latestHeight uint64) (isDone bool, err error) {
		response, err = s.findTransaction(ctx, id, latestHeight)
		return response.GetBlock() != nil || hasReached(latestHeight, request.Msg.GetValidUntilHeight()), err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// hasReached is false for a requestedHeight of 0, which means that the request has none.
func hasReached(latestHeight, requestedHeight uint64) bool {
	return requestedHeight != 0 && latestHeight >= requestedHeight
}

func (s *Service) findTransaction(ctx context.Context, id protocol.Hash, latestHeight uint64) (*proofrelayv1.GetTransactionResponse, error) {
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	execution, searched, err := s.source.FindTransaction(id)
	if err != nil {
		return nil, err
	}
	ranges, last := ConvertRanges(searched.Intersect(eventlog.HeightRange{Last: latestHeight}), latestHeight)
	response := &proofrelayv1.GetTransactionResponse{SearchedRanges: ranges, FirstHeight: last.First, LastHeight: last.Last}
	if execution == nil || execution.Height > latestHeight {
		return response, nil
	}
	block, err := s.loadBlock(ctx, execution.Height)
	if err == nil {
		response.Block, err = s.buildBlockEvents(ctx, block, execution.EventIndexes)
	}
	return response, err
}

// GetBatchEvents implements LedgerService.
func (s *Service) GetBatchEvents(ctx context.Context, request *connect.Request[proofrelayv1.GetBatchEventsRequest]) (*connect.Response[proofrelayv1.GetBatchEventsResponse], error) {
	query := request.Msg
	if err := apiserver.CheckLimit("packet_index", query.GetPacketIndex(), protocol.MaxBatchPackets-1); err != nil {
		return nil, err
	}
	var response *proofrelayv1.GetBatchEventsResponse
	err := s.pollBlocks(ctx, query.GetWaitMs(), func(latestHeight uint64) (isDone bool, err error) {
		response, err = s.findBatchEvents(ctx, query, latestHeight)
		return len(response.GetBlocks()) > 0 || hasReached(latestHeight, query.GetWaitUntilHeight()), err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (s *Service) findBatchEvents(ctx context.Context, query *proofrelayv1.GetBatchEventsRequest, latestHeight uint64) (*proofrelayv1.GetBatchEventsResponse, error) {
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	kind := protocol.EventBatchSettled
	if query.GetIncoming() {
		kind = protocol.EventBatchReceived
	}
	id := protocol.BatchID{StreamID: cmp.Or(query.GetStreamId(), query.GetChannelId()), BatchIndex: query.GetBatchIndex()}
	positions, searched, err := s.source.FindBatchEvents(kind, id)
	if err == nil && kind == protocol.EventBatchSettled && query.PacketIndex != nil {
		positions, err = s.selectPacketSettlement(ctx, positions, int(query.GetPacketIndex()))
	}
	if err != nil {
		return nil, err
	}
	bounds := eventlog.HeightRange{First: incrementHeight(query.GetAfterHeight()), Last: latestHeight}
	eventIndexes := make(map[uint64][]int)
	for _, position := range positions {
		if bounds.Contains(position.Height) {
			eventIndexes[position.Height] = append(eventIndexes[position.Height], position.EventIndex)
		}
	}
	var blocks []*proofrelayv1.BlockEvents
	var pageBytes int64
	for _, height := range slices.Sorted(maps.Keys(eventIndexes)) {
		if len(blocks) == apilimits.MaxBatchEventBlocks || pageBytes >= apilimits.EventPageBytes {
			bounds.Last = height - 1 // A match that is left out must not pass as absent.
			break
		}
		block, err := s.loadBlock(ctx, height)
		if err != nil {
			return nil, err
		}
		events, err := s.buildBlockEvents(ctx, block, eventIndexes[height])
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, events)
		pageBytes += block.estimateSize(eventIndexes[height])
	}
	ranges, last := ConvertRanges(searched.Intersect(bounds), bounds.Last)
	return &proofrelayv1.GetBatchEventsResponse{Blocks: blocks, SearchedRanges: ranges, FirstHeight: last.First, LastHeight: last.Last}, nil
}

// selectPacketSettlement returns the one of a batch's BatchSettled events that settled the packet, if any.
func (s *Service) selectPacketSettlement(ctx context.Context, positions []eventlog.EventPosition, packetIndex int) ([]eventlog.EventPosition, error) {
	for index, position := range positions {
		bodies, err := s.source.ReadEventBodies(position.Height, []int{position.EventIndex})
		if err != nil {
			return nil, err
		}
		admission.ChargeReadBytes(ctx, int64(len(bodies[0])))
		event, err := protocol.DecodeEvent(protocol.EventBatchSettled, bodies[0])
		if err != nil {
			return nil, err
		}
		if settled := event.(*protocol.BatchSettled); settled.Acknowledged.IsSet(packetIndex) || settled.Refunded.IsSet(packetIndex) {
			return positions[index : index+1], nil
		}
	}
	return nil, nil
}
