package relayrpc

import (
	"cmp"
	"context"
	"sync"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxPageTimeoutRuns ends a page early when timeouts vary by packet, which keeps it under 2 MiB.
const maxPageTimeoutRuns = 128 << 10

func newPageKey(start *proofrelayv1.BatchPosition, limit uint32) pageKey {
	return pageKey{
		start: protocol.BatchID{StreamID: start.GetStreamId(), BatchIndex: start.GetBatchIndex()},
		limit: int(min(cmp.Or(limit, apilimits.MaxRelayListLength), apilimits.MaxRelayListLength)),
	}
}

// pageCache holds the pages of one listing at one height.
type pageCache[Page any] struct {
	// defaultPage is what every WaitForListings request gets at once, so no other page may displace it.
	defaultPage *Page
	defaultOnce sync.Once
	otherPages  memoTable[pageKey, *Page]
}

func (c *pageCache[Page]) getPage(ctx context.Context, block *chain.PublishedBlock, key pageKey, buildPage func(*chain.PublishedBlock, pageKey) *Page) (*connect.Response[Page], error) {
	if key == newPageKey(nil, 0) {
		c.defaultOnce.Do(func() { c.defaultPage = buildPage(block, key) })
		return connect.NewResponse(c.defaultPage), nil
	}
	if err := admission.BeginBuild(ctx); err != nil {
		return nil, err
	}
	page, err := c.otherPages.getOrCompute(key, func() (*Page, error) { return buildPage(block, key), nil })
	return connect.NewResponse(page), err
}

// ListOutgoingBatches implements RelayService.
func (s *service) ListOutgoingBatches(ctx context.Context, request *connect.Request[proofrelayv1.ListOutgoingBatchesRequest]) (*connect.Response[proofrelayv1.ListOutgoingBatchesResponse], error) {
	block, err := s.findBlock(request.Msg.Height)
	if err != nil {
		return nil, err
	}
	key := newPageKey(request.Msg.Start, request.Msg.Limit)
	key.minSourceHeight = request.Msg.MinSourceHeight
	return s.caches.getCache(block.Height).batchPages.getPage(ctx, block, key, buildBatchPage)
}

func buildBatchPage(block *chain.PublishedBlock, key pageKey) *proofrelayv1.ListOutgoingBatchesResponse {
	channels := block.State.Channels()
	page := &proofrelayv1.ListOutgoingBatchesResponse{Height: block.Height}
	runCount := 0
	for batch := range channels.BatchesSince(key.start, key.minSourceHeight) {
		if len(page.Batches) == key.limit || runCount >= maxPageTimeoutRuns {
			page.Next = convertPosition(batch.BatchID)
			break
		}
		isNewStream := len(page.Streams) == 0 || page.Streams[len(page.Streams)-1].StreamId != batch.StreamID
		if isNewStream && !protocol.IsSharedStream(batch.StreamID) {
			page.Streams = append(page.Streams, convertStream(channels, batch.StreamID))
		}
		converted := convertBatch(block.State, batch)
		page.Batches = append(page.Batches, converted)
		runCount += len(converted.TimeoutHeights)
	}
	for streamID := range channels.Streams(protocol.FirstSharedStreamID) {
		page.Streams = append(page.Streams, convertStream(channels, streamID))
	}
	return page
}

// ListReceipts implements RelayService.
func (s *service) ListReceipts(ctx context.Context, request *connect.Request[proofrelayv1.ListReceiptsRequest]) (*connect.Response[proofrelayv1.ListReceiptsResponse], error) {
	block, err := s.findBlock(request.Msg.Height)
	if err != nil {
		return nil, err
	}
	key := newPageKey(request.Msg.Start, request.Msg.Limit)
	return s.caches.getCache(block.Height).receiptPages.getPage(ctx, block, key, buildReceiptPage)
}

func buildReceiptPage(block *chain.PublishedBlock, key pageKey) *proofrelayv1.ListReceiptsResponse {
	channels := block.State.Channels()
	page := &proofrelayv1.ListReceiptsResponse{Height: block.Height}
	for id, receipt := range channels.Receipts(key.start) {
		if len(page.Receipts) == key.limit {
			page.Next = convertPosition(id)
			break
		}
		if count := len(page.Streams); count == 0 || page.Streams[count-1].StreamId != id.StreamID {
			state, _ := channels.GetReceiveState(id.StreamID)
			page.Streams = append(page.Streams, convertReceiveState(id.StreamID, state, block.State.Version()))
		}
		converted := &proofrelayv1.BatchReceipt{StreamId: id.StreamID, BatchIndex: id.BatchIndex, Credited: receipt.Credited}
		if protocol.IsSharedStream(id.StreamID) {
			converted.Commitment = receipt.Commitment[:]
		}
		page.Receipts = append(page.Receipts, converted)
	}
	return page
}

// GetWatermarks implements RelayService.
func (s *service) GetWatermarks(_ context.Context, request *connect.Request[proofrelayv1.GetWatermarksRequest]) (*connect.Response[proofrelayv1.GetWatermarksResponse], error) {
	block, err := s.findBlock(request.Msg.Height)
	if err := cmp.Or(relayapi.CheckWatermarksRequest(request.Msg), err); err != nil {
		return nil, err
	}
	response := &proofrelayv1.GetWatermarksResponse{Height: block.Height}
	for _, streamID := range request.Msg.SendStreamIds {
		if _, found := block.State.Channels().GetSendState(streamID); found {
			response.SendStreams = append(response.SendStreams, convertStream(block.State.Channels(), streamID))
		}
	}
	for _, streamID := range request.Msg.ReceiveStreamIds {
		if state, found := block.State.Channels().GetReceiveState(streamID); found {
			response.ReceiveStreams = append(response.ReceiveStreams, convertReceiveState(streamID, state, block.State.Version()))
		}
	}
	return connect.NewResponse(response), nil
}

// ListVerifiedRoots implements RelayService.
func (s *service) ListVerifiedRoots(_ context.Context, request *connect.Request[proofrelayv1.ListVerifiedRootsRequest]) (*connect.Response[proofrelayv1.ListVerifiedRootsResponse], error) {
	block, err := s.findBlock(request.Msg.Height)
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.ListVerifiedRootsResponse{Height: block.Height}
	for height, root := range block.State.Client().Roots() {
		response.Roots = append(response.Roots, &proofrelayv1.VerifiedRoot{Height: height, ProtocolRoot: root[:]})
	}
	return connect.NewResponse(response), nil
}
