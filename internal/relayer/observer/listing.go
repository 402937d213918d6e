package observer

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer/failover"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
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
	next       *proofrelayv1.BatchPosition
}

// readListing reads pages from start until the last one or a limit, and checks their order.
func readListing[T any](start protocol.BatchID, getID func(T) protocol.BatchID, readPage func(*proofrelayv1.BatchPosition) (page[T], error)) (plan.Listing[T], error) {
	listing := plan.Listing[T]{Start: start, End: start}
	for pageCount, memorySize := 0, 0; listing.End != plan.EndOfListing && pageCount < maxPageCount && memorySize < maxListingMemory; pageCount++ {
		current, err := readPage(&proofrelayv1.BatchPosition{ChannelId: listing.End.StreamID, BatchIndex: listing.End.BatchIndex})
		if err != nil {
			return listing, err
		}
		end := plan.EndOfListing
		if current.next != nil {
			end = protocol.BatchID{StreamID: current.next.GetChannelId(), BatchIndex: current.next.GetBatchIndex()}
		}
		for index, entry := range current.entries {
			id := getID(entry)
			isAscending := index == 0 || plan.CompareIDs(getID(current.entries[index-1]), id) < 0
			if !isAscending || plan.CompareIDs(id, listing.End) < 0 || plan.CompareIDs(id, end) >= 0 {
				return listing, fmt.Errorf("listing has batch %d of channel %d out of order", id.BatchIndex, id.StreamID)
			}
		}
		if plan.CompareIDs(end, listing.End) <= 0 {
			return listing, fmt.Errorf("next is %+v, expected a position after start %+v", end, listing.End)
		}
		listing.Entries, listing.End = append(listing.Entries, current.entries...), end
		memorySize += current.memorySize
	}
	return listing, nil
}

// batchQuery selects the batches at height from start on, without those below minSourceHeight.
type batchQuery struct {
	height, minSourceHeight uint64
	start                   protocol.BatchID
}

func listBatches(ctx context.Context, validator *failover.Validator, query batchQuery) (plan.Listing[plan.Batch], error) {
	getID := func(batch plan.Batch) protocol.BatchID { return batch.BatchID }
	return readListing(query.start, getID, func(position *proofrelayv1.BatchPosition) (result page[plan.Batch], err error) {
		request := &proofrelayv1.ListOutgoingBatchesRequest{Height: query.height, Start: position, MinSourceHeight: query.minSourceHeight}
		response, err := validator.Relay.ListOutgoingBatches(ctx, connect.NewRequest(request))
		if err != nil {
			return result, err
		}
		channels := indexChannels(response.Msg.GetChannels())
		for _, listed := range response.Msg.GetBatches() {
			batch, err := plan.NewBatch(listed, channels[listed.GetChannelId()])
			if err != nil {
				return result, err
			}
			result.entries = append(result.entries, batch)
			result.memorySize += batch.MemorySize()
		}
		result.next = response.Msg.GetNext()
		return result, nil
	})
}

func listReceipts(ctx context.Context, validator *failover.Validator, height uint64, start protocol.BatchID) (plan.Listing[plan.Receipt], error) {
	const receiptMemorySize = 128
	getID := func(receipt plan.Receipt) protocol.BatchID { return receipt.BatchID }
	return readListing(start, getID, func(position *proofrelayv1.BatchPosition) (result page[plan.Receipt], err error) {
		response, err := validator.Relay.ListReceipts(ctx, connect.NewRequest(&proofrelayv1.ListReceiptsRequest{Height: height, Start: position}))
		if err != nil {
			return result, err
		}
		channels := indexChannels(response.Msg.GetChannels())
		for _, listed := range response.Msg.GetReceipts() {
			result.entries = append(result.entries, plan.Receipt{
				BatchID:       protocol.BatchID{StreamID: listed.GetChannelId(), BatchIndex: listed.GetBatchIndex()},
				CreditedCount: protocol.Bitmap(listed.GetCredited()).Count(),
				PrunedBelow:   channels[listed.GetChannelId()].GetPrunedBelow(),
			})
		}
		result.memorySize, result.next = receiptMemorySize*len(result.entries), response.Msg.GetNext()
		return result, nil
	})
}

func indexChannels[T interface{ GetChannelId() uint64 }](channels []T) map[uint64]T {
	channelsByID := make(map[uint64]T)
	for _, channel := range channels {
		channelsByID[channel.GetChannelId()] = channel
	}
	return channelsByID
}
