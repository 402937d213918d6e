package rpc

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/validator/store/history"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	maxBlocksPerPage    = 256
	maxBatchEventBlocks = 64
	maxEventKinds       = 32
	// eventPageBytes ends a page after the block that passes it.
	eventPageBytes = 8 << 20
	// largeBodyBytes is the size above which omit_large_bodies omits a body. Requesting smaller ones
	// separately would cost more than sending them.
	largeBodyBytes  = 4 << 10
	maxEventIndexes = 16
	// eventOverheadBytes bounds the encoding of an event apart from its body.
	eventOverheadBytes = protocol.HashSize + 8
)

// loadBlockEvents returns the proof of all events at height, with the bodies that isSelected selects.
func (s *ledgerService) loadBlockEvents(ctx context.Context, height uint64, isSelected func(eventIndex int, info *history.EventInfo) bool) (*proofrelayv1.BlockEvents, error) {
	infos, err := s.Store.ListEvents(height)
	if err != nil {
		return nil, err
	}
	return s.buildBlockEvents(ctx, height, infos, isSelected)
}

// buildBlockEvents is loadBlockEvents for a caller that has already listed the events as infos.
func (s *ledgerService) buildBlockEvents(ctx context.Context, height uint64, infos []history.EventInfo, isSelected func(eventIndex int, info *history.EventInfo) bool) (*proofrelayv1.BlockEvents, error) {
	header, err := s.getSignedHeader(height)
	if err != nil {
		return nil, err
	}
	block := &proofrelayv1.BlockEvents{Height: height, Header: header, Events: make([]*proofrelayv1.Event, len(infos))}
	byteCount := int64(len(header) + eventOverheadBytes*len(infos))
	var selectedIndexes []int
	for index := range infos {
		info := &infos[index]
		block.Events[index] = &proofrelayv1.Event{Kind: uint32(info.Kind)}
		if isSelected(index, info) {
			selectedIndexes, byteCount = append(selectedIndexes, index), byteCount+int64(info.BodySize)
		} else {
			block.Events[index].BodyHash = info.BodyHash[:]
		}
	}
	if err := admission.ReserveResponseBytes(ctx, byteCount); err != nil {
		return nil, err
	}
	bodies, err := s.Store.ReadEventBodies(height, selectedIndexes)
	if err != nil {
		return nil, err
	}
	for index, body := range bodies {
		block.Events[selectedIndexes[index]].Body = body
	}
	return block, nil
}

func (s *ledgerService) GetBlockEvents(ctx context.Context, request *connect.Request[proofrelayv1.GetBlockEventsRequest]) (*connect.Response[proofrelayv1.GetBlockEventsResponse], error) {
	firstHeight, kinds := request.Msg.GetFirstHeight(), request.Msg.GetKinds()
	maxBlocks := cmp.Or(request.Msg.GetMaxBlocks(), maxBlocksPerPage)
	err := cmp.Or(
		checkHeightIsSet("first_height", firstHeight),
		checkLimit("max_blocks", maxBlocks, maxBlocksPerPage),
		checkLimit("kinds", len(kinds), maxEventKinds))
	if err != nil {
		return nil, err
	}
	latest, err := s.waitForHeight(ctx, firstHeight, request.Msg.GetWaitMs())
	if err != nil {
		return nil, err
	}
	response, byteCount := &proofrelayv1.GetBlockEventsResponse{}, 0
	for height := firstHeight; height <= latest.Height && len(response.Blocks) < int(maxBlocks) && byteCount < eventPageBytes; height++ {
		block, omittedBytes, err := s.loadPageBlock(ctx, height, request.Msg)
		if err != nil && len(response.Blocks) > 0 {
			break // A short page is valid, and the next request reports the error if it persists.
		}
		if err != nil {
			return nil, err
		}
		response.Blocks, byteCount = append(response.Blocks, block), byteCount+proto.Size(block)+omittedBytes
	}
	return connect.NewResponse(response), nil
}

// loadPageBlock returns the block at height as query selects it, and the size of the bodies that
// omit_large_bodies removed from it.
func (s *ledgerService) loadPageBlock(ctx context.Context, height uint64, query *proofrelayv1.GetBlockEventsRequest) (block *proofrelayv1.BlockEvents, omittedBytes int, err error) {
	hasSelectedKind := func(info *history.EventInfo) bool { return slices.Contains(query.GetKinds(), uint32(info.Kind)) }
	infos, err := s.Store.ListEvents(height)
	if err != nil {
		return nil, 0, err
	}
	if query.GetOmitLargeBodies() {
		for index := range infos {
			if info := &infos[index]; hasSelectedKind(info) && info.BodySize > largeBodyBytes {
				omittedBytes += int(info.BodySize)
			}
		}
		if omittedBytes <= eventPageBytes {
			omittedBytes = 0
		}
	}
	block, err = s.buildBlockEvents(ctx, height, infos, func(_ int, info *history.EventInfo) bool {
		return hasSelectedKind(info) && (omittedBytes == 0 || info.BodySize <= largeBodyBytes)
	})
	return block, omittedBytes, err
}

func (s *ledgerService) GetEventBodies(ctx context.Context, request *connect.Request[proofrelayv1.GetEventBodiesRequest]) (*connect.Response[proofrelayv1.GetEventBodiesResponse], error) {
	height := request.Msg.GetHeight()
	err := cmp.Or(
		checkHeightIsSet("height", height),
		checkLimit("event_indexes", len(request.Msg.GetEventIndexes()), maxEventIndexes),
		s.checkFinalized(height))
	if err != nil {
		return nil, err
	}
	infos, err := s.Store.ListEvents(height)
	if err != nil {
		return nil, err
	}
	var eventIndexes []int
	var byteCount int64
	for _, eventIndex := range request.Msg.GetEventIndexes() {
		if err := checkLimit("event_index", int(eventIndex), len(infos)-1); err != nil {
			return nil, err
		}
		eventIndexes, byteCount = append(eventIndexes, int(eventIndex)), byteCount+int64(infos[eventIndex].BodySize)
	}
	if err := admission.ReserveResponseBytes(ctx, byteCount); err != nil {
		return nil, err
	}
	bodies, err := s.Store.ReadEventBodies(height, eventIndexes)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetEventBodiesResponse{Bodies: bodies}), nil
}

func (s *ledgerService) GetBatchEvents(ctx context.Context, request *connect.Request[proofrelayv1.GetBatchEventsRequest]) (*connect.Response[proofrelayv1.GetBatchEventsResponse], error) {
	query, kind := request.Msg, protocol.EventBatchSettled
	if query.GetIncoming() {
		kind = protocol.EventBatchReceived
	}
	if err := checkLimit("packet_index", query.GetPacketIndex(), protocol.MaxBatchPackets-1); err != nil {
		return nil, err
	}
	latestHeight := s.Tip.Latest().Height
	if err := s.indexLookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	positions, searched, err := s.Store.FindBatchEvents(kind, protocol.BatchID{StreamID: query.GetChannelId(), BatchIndex: query.GetBatchIndex()})
	s.indexLookups.Release(1)
	if err == nil && kind == protocol.EventBatchSettled && query.PacketIndex != nil {
		positions, err = s.selectPacketSettlement(positions, int(query.GetPacketIndex()))
	}
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.GetBatchEventsResponse{FirstHeight: searched.First, LastHeight: min(searched.Last, latestHeight)}
	for index, position := range positions {
		if position.Height > response.LastHeight || len(response.Blocks) == maxBatchEventBlocks {
			break
		}
		if index > 0 && positions[index-1].Height == position.Height {
			continue
		}
		block, err := s.loadBlockEvents(ctx, position.Height, func(eventIndex int, _ *history.EventInfo) bool {
			return slices.Contains(positions, history.EventPosition{Height: position.Height, EventIndex: eventIndex})
		})
		if err != nil {
			return nil, err
		}
		response.Blocks = append(response.Blocks, block)
	}
	return connect.NewResponse(response), nil
}

// selectPacketSettlement returns the one of a batch's BatchSettled events that settled the packet, if any.
func (s *ledgerService) selectPacketSettlement(positions []history.EventPosition, packetIndex int) ([]history.EventPosition, error) {
	for index, position := range positions {
		bodies, err := s.Store.ReadEventBodies(position.Height, []int{position.EventIndex})
		if err != nil {
			return nil, err
		}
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
