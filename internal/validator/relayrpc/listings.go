package relayrpc

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxPageTimeoutRuns ends a page early when timeouts vary by packet, which keeps it under 2 MiB.
const maxPageTimeoutRuns = 128 << 10

func newPageKey(start *proofrelayv1.BatchPosition, limit uint32) pageKey {
	return pageKey{
		start: protocol.BatchID{StreamID: start.GetChannelId(), BatchIndex: start.GetBatchIndex()},
		limit: int(min(cmp.Or(limit, maxListLength), maxListLength)),
	}
}

// ListOutgoingBatches implements RelayService.
func (s *service) ListOutgoingBatches(_ context.Context, request *connect.Request[proofrelayv1.ListOutgoingBatchesRequest]) (*connect.Response[proofrelayv1.ListOutgoingBatchesResponse], error) {
	block, err := s.findBlock(request.Msg.Height)
	if err != nil {
		return nil, err
	}
	key := newPageKey(request.Msg.Start, request.Msg.Limit)
	key.minSourceHeight = request.Msg.MinSourceHeight
	page, err := s.caches.getCache(block.Height).batchPages.getOrCompute(key, func() (*proofrelayv1.ListOutgoingBatchesResponse, error) {
		return buildBatchPage(block, key), nil
	})
	return connect.NewResponse(page), err
}

func buildBatchPage(block *chain.Block, key pageKey) *proofrelayv1.ListOutgoingBatchesResponse {
	channels := block.State.Channels()
	page, runCount := &proofrelayv1.ListOutgoingBatchesResponse{Height: block.Height}, 0
	for batch := range channels.Batches(key.start) {
		if batch.SourceHeight < key.minSourceHeight {
			continue
		}
		if len(page.Batches) == key.limit || runCount >= maxPageTimeoutRuns {
			page.Next = convertPosition(batch.BatchID)
			break
		}
		if count := len(page.Channels); count == 0 || page.Channels[count-1].ChannelId != batch.StreamID {
			page.Channels = append(page.Channels, convertStream(channels, batch.StreamID))
		}
		converted := convertBatch(batch)
		page.Batches = append(page.Batches, converted)
		runCount += len(converted.TimeoutHeights)
	}
	return page
}

// ListReceipts implements RelayService.
func (s *service) ListReceipts(_ context.Context, request *connect.Request[proofrelayv1.ListReceiptsRequest]) (*connect.Response[proofrelayv1.ListReceiptsResponse], error) {
	block, err := s.findBlock(request.Msg.Height)
	if err != nil {
		return nil, err
	}
	key := newPageKey(request.Msg.Start, request.Msg.Limit)
	page, err := s.caches.getCache(block.Height).receiptPages.getOrCompute(key, func() (*proofrelayv1.ListReceiptsResponse, error) {
		return buildReceiptPage(block, key), nil
	})
	return connect.NewResponse(page), err
}

func buildReceiptPage(block *chain.Block, key pageKey) *proofrelayv1.ListReceiptsResponse {
	channels := block.State.Channels()
	page := &proofrelayv1.ListReceiptsResponse{Height: block.Height}
	for id, credited := range channels.Receipts(key.start) {
		if len(page.Receipts) == key.limit {
			page.Next = convertPosition(id)
			break
		}
		if count := len(page.Channels); count == 0 || page.Channels[count-1].ChannelId != id.StreamID {
			state, _ := channels.GetReceiveState(id.StreamID)
			page.Channels = append(page.Channels, convertReceiveState(id.StreamID, state))
		}
		page.Receipts = append(page.Receipts, &proofrelayv1.BatchReceipt{ChannelId: id.StreamID, BatchIndex: id.BatchIndex, Credited: credited.Credited})
	}
	return page
}

// GetWatermarks implements RelayService.
func (s *service) GetWatermarks(_ context.Context, request *connect.Request[proofrelayv1.GetWatermarksRequest]) (*connect.Response[proofrelayv1.GetWatermarksResponse], error) {
	block, err := s.findBlock(request.Msg.Height)
	err = cmp.Or(
		checkLength("send_channel_ids", len(request.Msg.SendChannelIds), maxListLength),
		checkLength("receive_channel_ids", len(request.Msg.ReceiveChannelIds), maxListLength),
		err)
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.GetWatermarksResponse{Height: block.Height}
	for _, channelID := range request.Msg.SendChannelIds {
		if _, found := block.State.Channels().GetSendState(channelID); found {
			response.SendChannels = append(response.SendChannels, convertStream(block.State.Channels(), channelID))
		}
	}
	for _, channelID := range request.Msg.ReceiveChannelIds {
		if state, found := block.State.Channels().GetReceiveState(channelID); found {
			response.ReceiveChannels = append(response.ReceiveChannels, convertReceiveState(channelID, state))
		}
	}
	return connect.NewResponse(response), nil
}

func convertPosition(id protocol.BatchID) *proofrelayv1.BatchPosition {
	return &proofrelayv1.BatchPosition{ChannelId: id.StreamID, BatchIndex: id.BatchIndex}
}

func convertStream(channels *channel.State, streamID uint64) *proofrelayv1.SendWatermark {
	state, _ := channels.GetSendState(streamID)
	outgoing, _ := channels.GetChannel(streamID)
	return &proofrelayv1.SendWatermark{
		ChannelId:      streamID,
		Ordered:        outgoing.Ordered || protocol.IsOrderedSharedStream(streamID),
		NextSequence:   state.NextSequence,
		NextBatchIndex: state.NextBatchIndex,
		SettledBelow:   state.SettledBelow,
		ClosedAt:       state.ClosedAt,
	}
}

func convertReceiveState(channelID uint64, state protocol.ReceiveState) *proofrelayv1.ReceiveWatermark {
	return &proofrelayv1.ReceiveWatermark{ChannelId: channelID, PrunedBelow: state.PrunedBelow, NextSequence: state.NextSequence}
}

func convertBatch(batch *channel.Batch) *proofrelayv1.OutgoingBatch {
	converted := &proofrelayv1.OutgoingBatch{
		ChannelId:     batch.StreamID,
		BatchIndex:    batch.BatchIndex,
		FirstSequence: batch.FirstSequence,
		PacketCount:   uint32(batch.PacketCount),
		SourceHeight:  batch.SourceHeight,
		BodyBytes:     uint32(len(batch.Body)),
	}
	if batch.Settled.Count() > 0 {
		converted.Settled = batch.Settled
	}
	for index, timeoutHeight := range batch.TimeoutHeights {
		if index == 0 || timeoutHeight != batch.TimeoutHeights[index-1] {
			converted.TimeoutHeights = append(converted.TimeoutHeights, timeoutHeight)
			converted.TimeoutRunLengths = append(converted.TimeoutRunLengths, 0)
		}
		converted.TimeoutRunLengths[len(converted.TimeoutRunLengths)-1]++
	}
	return converted
}
