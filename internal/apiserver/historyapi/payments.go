package historyapi

import (
	"context"
	"errors"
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

// GetPaymentEvents implements LedgerService.
func (s *Service) GetPaymentEvents(ctx context.Context, request *connect.Request[proofrelayv1.GetPaymentEventsRequest]) (*connect.Response[proofrelayv1.GetPaymentEventsResponse], error) {
	sender, ids, err := apiserver.ParsePaymentQuery(request.Msg.GetSender(), request.Msg.GetPaymentIds())
	if err != nil {
		return nil, err
	}
	heights := request.Msg.GetHeights()
	if len(heights) != len(ids) {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "heights", "", "has %d elements, expected %d", len(heights), len(ids))
	}
	latestHeight, _ := s.source.WatchHeight()
	idsByHeight := make(map[uint64]map[protocol.PaymentID]bool)
	for index, height := range heights {
		if height == 0 || height > latestHeight {
			continue
		}
		if idsByHeight[height] == nil {
			idsByHeight[height] = make(map[protocol.PaymentID]bool)
		}
		idsByHeight[height][ids[index]] = true
	}
	response := new(proofrelayv1.GetPaymentEventsResponse)
	var pageBytes int64
	for _, height := range slices.Sorted(maps.Keys(idsByHeight)) {
		if len(response.GetBlocks()) == apilimits.MaxBlocksPerPage || pageBytes >= apilimits.EventPageBytes {
			break
		}
		events, byteCount, err := s.loadPaymentEvents(ctx, height, sender, idsByHeight[height])
		if errors.Is(err, eventlog.ErrPruned) || connect.CodeOf(err) == connect.CodeUnavailable {
			continue
		}
		if err != nil {
			return nil, err
		}
		response.Blocks = append(response.Blocks, events)
		pageBytes += byteCount
	}
	return connect.NewResponse(response), nil
}

// loadPaymentEvents returns the block at height with the bodies of the events that hold ids. byteCount includes the
// bodies that it searched in vain.
func (s *Service) loadPaymentEvents(
	ctx context.Context, height uint64, sender protocol.Address, ids map[protocol.PaymentID]bool,
) (events *proofrelayv1.BlockEvents, byteCount int64, err error) {
	if err := admission.BeginRead(ctx); err != nil {
		return nil, 0, err
	}
	block, err := s.loadBlock(ctx, height)
	if err != nil {
		return nil, 0, err
	}
	eventIndexes, searchedBytes, err := s.findPaymentEvents(block, sender, ids)
	admission.ChargeReadBytes(ctx, searchedBytes)
	if err != nil {
		return nil, 0, err
	}
	events, err = s.buildBlockEvents(ctx, block, eventIndexes)
	return events, max(block.estimateSize(eventIndexes), searchedBytes), err
}

// findPaymentEvents returns the indexes of the PaymentsRecorded events of block that hold one of the ids of sender, and
// the bytes that it read.
func (s *Service) findPaymentEvents(
	block *sharedBlock, sender protocol.Address, ids map[protocol.PaymentID]bool,
) (eventIndexes []int, searchedBytes int64, _ error) {
	foundCount := 0
	for eventIndex := 0; eventIndex < len(block.infos) && foundCount < len(ids); eventIndex++ {
		if block.infos[eventIndex].Kind != protocol.EventPaymentsRecorded {
			continue
		}
		bodies, err := s.source.ReadEventBodies(block.height, []int{eventIndex})
		if err != nil {
			return nil, searchedBytes, err
		}
		searchedBytes += int64(len(bodies[0]))
		event, err := protocol.DecodeEvent(protocol.EventPaymentsRecorded, bodies[0])
		if err != nil {
			return nil, searchedBytes, err
		}
		previousCount := foundCount
		for _, record := range event.(*protocol.PaymentsRecorded).Payments {
			if record.Sender == sender && ids[record.PaymentID] {
				foundCount++
			}
		}
		if foundCount > previousCount {
			eventIndexes = append(eventIndexes, eventIndex)
		}
	}
	return eventIndexes, searchedBytes, nil
}
