package observer

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxListingMemory holds about 30,000 batches, which is up to 30 million packets.
	maxListingMemory = 16 << 20
	maxPageCount     = 64
)

// page is one response of a listing method.
type page[T any] struct {
	entries    []T
	memorySize int
	// end is the start of the next page.
	end protocol.BatchID
}

// readListing reads pages from start until the last one or a limit, and checks their order.
func readListing[T any](start protocol.BatchID, getID func(T) protocol.BatchID, readPage func(*proofrelayv1.BatchPosition) (page[T], error)) (plan.Listing[T], error) {
	listing := plan.Listing[T]{Start: start, End: start}
	for pageCount, memorySize := 0, 0; listing.End != plan.EndOfListing && pageCount < maxPageCount && memorySize < maxListingMemory; pageCount++ {
		current, err := readPage(&proofrelayv1.BatchPosition{StreamId: listing.End.StreamID, BatchIndex: listing.End.BatchIndex})
		if err != nil {
			return listing, err
		}
		end := current.end
		for index, entry := range current.entries {
			id := getID(entry)
			isAscending := index == 0 || plan.CompareIDs(getID(current.entries[index-1]), id) < 0
			if !isAscending || plan.CompareIDs(id, listing.End) < 0 || plan.CompareIDs(id, end) >= 0 {
				return listing, fmt.Errorf("listing has batch %d of stream %d out of order", id.BatchIndex, id.StreamID)
			}
		}
		if plan.CompareIDs(end, listing.End) <= 0 {
			return listing, fmt.Errorf("next is %+v, expected a position after start %+v", end, listing.End)
		}
		listing.Entries = append(listing.Entries, current.entries...)
		listing.End = end
		memorySize += current.memorySize
	}
	return listing, nil
}

// fetchPage calls list, unless request is for the start of the listing and firstPage is not nil.
func fetchPage[Request, Response any](
	ctx context.Context, list func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error),
	request *Request, start *proofrelayv1.BatchPosition, firstPage *Response,
) (*Response, error) {
	if firstPage != nil && start.GetStreamId() == 0 && start.GetBatchIndex() == 0 {
		return firstPage, nil
	}
	response, err := list(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// batchQuery selects the batches at height from start on, without those below minSourceHeight.
type batchQuery struct {
	height, minSourceHeight uint64
	start                   protocol.BatchID
	// firstPage is optional.
	firstPage *proofrelayv1.ListOutgoingBatchesResponse
}

func listBatches(ctx context.Context, endpoint *upstream.Endpoint, query batchQuery) (listing plan.BatchListing, err error) {
	getID := func(batch plan.Batch) protocol.BatchID { return batch.BatchID }
	listing.Listing, err = readListing(query.start, getID, func(position *proofrelayv1.BatchPosition) (result page[plan.Batch], err error) {
		request := &proofrelayv1.ListOutgoingBatchesRequest{Height: query.height, Start: position, MinSourceHeight: query.minSourceHeight}
		response, err := fetchPage(ctx, endpoint.Relay.ListOutgoingBatches, request, position, query.firstPage)
		if err != nil {
			return result, err
		}
		if err := checkPageLength(len(response.GetBatches()), len(response.GetStreams())); err != nil {
			return result, err
		}
		streams := IndexStreams(response.GetStreams())
		for _, listed := range response.GetBatches() {
			batch, err := plan.NewBatch(listed, streams[listed.GetStreamId()])
			if err != nil {
				return result, err
			}
			result.entries = append(result.entries, batch)
			result.memorySize += batch.MemorySize()
		}
		listing.SharedStreams = make(map[uint64]protocol.SendState)
		for streamID, stream := range streams {
			if protocol.IsSharedStream(streamID) {
				listing.SharedStreams[streamID] = plan.ConvertWatermark(stream)
			}
		}
		result.end = decodeNext(response.GetNext())
		return result, nil
	})
	return listing, err
}

// listReceipts lists the receipts at height that belong to the counterparty's listing sent. After the
// first page it skips those of deleted batches: one of them suffices to plan a pruning.
func listReceipts(
	ctx context.Context, endpoint *upstream.Endpoint, height uint64, sent *plan.BatchListing, firstPage *proofrelayv1.ListReceiptsResponse,
) (plan.Listing[plan.Receipt], error) {
	const receiptMemorySize = 256
	getID := func(receipt plan.Receipt) protocol.BatchID { return receipt.BatchID }
	return readListing(sent.Start, getID, func(position *proofrelayv1.BatchPosition) (result page[plan.Receipt], err error) {
		request := &proofrelayv1.ListReceiptsRequest{Height: height, Start: position}
		response, err := fetchPage(ctx, endpoint.Relay.ListReceipts, request, position, firstPage)
		if err != nil {
			return result, err
		}
		if err := checkPageLength(len(response.GetReceipts()), len(response.GetStreams())); err != nil {
			return result, err
		}
		streams := IndexStreams(response.GetStreams())
		for _, listed := range response.GetReceipts() {
			receipt, err := plan.NewReceipt(listed, streams[listed.GetStreamId()])
			if err != nil {
				return result, err
			}
			result.entries = append(result.entries, receipt)
		}
		result.memorySize = receiptMemorySize * len(result.entries)
		result.end = sent.SkipDeleted(decodeNext(response.GetNext()))
		return result, nil
	})
}

// checkPageLength allows as many shared streams as a page can have version 1 streams.
func checkPageLength(entryCount, streamCount int) error {
	if entryCount > apilimits.MaxRelayListLength || streamCount > 2*apilimits.MaxRelayListLength {
		return fmt.Errorf("page has %d entries and %d streams, expected at most %d", entryCount, streamCount, apilimits.MaxRelayListLength)
	}
	return nil
}

func decodeNext(next *proofrelayv1.BatchPosition) protocol.BatchID {
	if next == nil {
		return plan.EndOfListing
	}
	return protocol.BatchID{StreamID: next.GetStreamId(), BatchIndex: next.GetBatchIndex()}
}

// IndexStreams returns the streams of a page by ID.
func IndexStreams[T interface{ GetStreamId() uint64 }](streams []T) map[uint64]T {
	streamsByID := make(map[uint64]T)
	for _, stream := range streams {
		streamsByID[stream.GetStreamId()] = stream
	}
	return streamsByID
}
