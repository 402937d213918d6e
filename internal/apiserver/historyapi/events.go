package historyapi

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// eventOverheadBytes bounds the encoding of an event apart from its body.
	eventOverheadBytes = protocol.HashSize + 8
	// selectedEventBytes pays for the message and the record header of an event that has its body.
	selectedEventBytes = 96
)

// sharedBlock is what all responses about one block have in common. It is immutable, so a response
// costs one pointer per event besides the bodies that it selects.
type sharedBlock struct {
	height uint64
	header []byte
	infos  []eventlog.EventInfo
	// hashedEvents has every event without its body.
	hashedEvents []*proofrelayv1.Event
}

func (s *Service) loadBlock(ctx context.Context, height uint64) (*sharedBlock, error) {
	// The source is always asked, because it may have pruned a block that is still cached here.
	infos, err := s.source.ListEvents(height)
	if err != nil {
		return nil, err
	}
	return s.blocks.GetOrLoad(height, func() (*sharedBlock, int, error) {
		admission.ChargeReadBytes(ctx, int64(eventOverheadBytes*len(infos)))
		header, err := s.source.GetSignedHeader(height)
		block := &sharedBlock{height: height, header: header, infos: infos, hashedEvents: make([]*proofrelayv1.Event, len(infos))}
		for index := range infos {
			block.hashedEvents[index] = &proofrelayv1.Event{Kind: uint32(infos[index].Kind), BodyHash: infos[index].BodyHash[:]}
		}
		return block, len(infos), err
	})
}

func (b *sharedBlock) sumBodyBytes(eventIndexes []int) (byteCount int64) {
	for _, eventIndex := range eventIndexes {
		byteCount += selectedEventBytes + int64(b.infos[eventIndex].BodySize)
	}
	return byteCount
}

// estimateSize bounds the encoding of the block with the bodies at eventIndexes.
func (b *sharedBlock) estimateSize(eventIndexes []int) int64 {
	return int64(len(b.header)+eventOverheadBytes*len(b.infos)) + b.sumBodyBytes(eventIndexes)
}

// selectBodies returns the events whose bodies query selects, and the size of those that omit_large_bodies removed.
func (b *sharedBlock) selectBodies(query *proofrelayv1.GetBlockEventsRequest) (eventIndexes []int, omittedBytes int64) {
	isLarge := func(eventIndex int) bool { return b.infos[eventIndex].BodySize > apilimits.LargeBodyBytes }
	for index := range b.infos {
		if info := &b.infos[index]; slices.Contains(query.GetKinds(), uint32(info.Kind)) {
			eventIndexes = append(eventIndexes, index)
			if isLarge(index) {
				omittedBytes += int64(info.BodySize)
			}
		}
	}
	if !query.GetOmitLargeBodies() || omittedBytes <= apilimits.EventPageBytes {
		return eventIndexes, 0
	}
	return slices.DeleteFunc(eventIndexes, isLarge), omittedBytes
}

// buildBlockEvents returns the proof of all events of block, with the bodies at eventIndexes.
func (s *Service) buildBlockEvents(ctx context.Context, block *sharedBlock, eventIndexes []int) (*proofrelayv1.BlockEvents, error) {
	if err := admission.ReserveResponseBytes(ctx, block.estimateSize(eventIndexes)); err != nil {
		return nil, err
	}
	bodies, err := s.source.ReadEventBodies(block.height, eventIndexes)
	if err != nil {
		return nil, err
	}
	events := slices.Clone(block.hashedEvents)
	for index, eventIndex := range eventIndexes {
		events[eventIndex] = &proofrelayv1.Event{Kind: events[eventIndex].GetKind(), Body: bodies[index]}
	}
	return &proofrelayv1.BlockEvents{Height: block.height, Header: block.header, Events: events}, nil
}

// GetBlockEvents implements LedgerService.
func (s *Service) GetBlockEvents(ctx context.Context, request *connect.Request[proofrelayv1.GetBlockEventsRequest]) (*connect.Response[proofrelayv1.GetBlockEventsResponse], error) {
	query := request.Msg
	maxBlocks := cmp.Or(query.GetMaxBlocks(), apilimits.MaxBlocksPerPage)
	err := cmp.Or(
		checkHeightIsSet("first_height", query.GetFirstHeight()),
		apiserver.CheckLimit("max_blocks", maxBlocks, apilimits.MaxBlocksPerPage),
		apiserver.CheckLimit("kinds", len(query.GetKinds()), apilimits.MaxEventKinds))
	if err != nil {
		return nil, err
	}
	latestHeight, err := s.WaitForHeight(ctx, query.GetFirstHeight(), query.GetWaitMs())
	if err != nil {
		return nil, err
	}
	var blocks []*proofrelayv1.BlockEvents
	var pageBytes int64
	for height := query.GetFirstHeight(); height <= latestHeight && len(blocks) < int(maxBlocks) && pageBytes < apilimits.EventPageBytes; height++ {
		block, byteCount, err := s.loadPageBlock(ctx, height, query)
		if err != nil && len(blocks) > 0 {
			break // A short page is valid, and the next request reports the error if it persists.
		}
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
		pageBytes += byteCount
	}
	return connect.NewResponse(&proofrelayv1.GetBlockEventsResponse{Blocks: blocks}), nil
}

// loadPageBlock returns the block at height as query selects it. byteCount includes omitted bodies.
func (s *Service) loadPageBlock(ctx context.Context, height uint64, query *proofrelayv1.GetBlockEventsRequest) (events *proofrelayv1.BlockEvents, byteCount int64, err error) {
	if err := admission.BeginRead(ctx); err != nil {
		return nil, 0, err
	}
	block, err := s.loadBlock(ctx, height)
	if err != nil {
		return nil, 0, err
	}
	if query.GetOutlineLargeBlocks() {
		selected, _ := block.selectBodies(&proofrelayv1.GetBlockEventsRequest{Kinds: query.GetKinds()})
		if events, err = s.buildOutline(ctx, block, selected); events != nil || err != nil {
			return events, apilimits.EventPageBytes, err
		}
	}
	eventIndexes, omittedBytes := block.selectBodies(query)
	events, err = s.buildBlockEvents(ctx, block, eventIndexes)
	return events, block.estimateSize(eventIndexes) + omittedBytes, err
}

// GetEventBodies implements LedgerService.
func (s *Service) GetEventBodies(ctx context.Context, request *connect.Request[proofrelayv1.GetEventBodiesRequest]) (*connect.Response[proofrelayv1.GetEventBodiesResponse], error) {
	query := request.Msg
	err := cmp.Or(apiserver.CheckLimit("event_indexes", len(query.GetEventIndexes()), apilimits.MaxEventIndexes), s.CheckHeight(query.GetHeight()))
	if err != nil {
		return nil, err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	block, err := s.loadBlock(ctx, query.GetHeight())
	if err != nil {
		return nil, err
	}
	var eventIndexes []int
	for _, eventIndex := range query.GetEventIndexes() {
		if err := apiserver.CheckLimit("event_index", int(eventIndex), len(block.infos)-1); err != nil {
			return nil, err
		}
		eventIndexes = append(eventIndexes, int(eventIndex))
	}
	if err := admission.ReserveResponseBytes(ctx, block.sumBodyBytes(eventIndexes)); err != nil {
		return nil, err
	}
	bodies, err := s.source.ReadEventBodies(block.height, eventIndexes)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetEventBodiesResponse{Bodies: bodies}), nil
}
