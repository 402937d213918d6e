package historyapi

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// Source is the history of one ledger. A read of a height that it does not retain returns an error
// that wraps eventlog.ErrPruned. Callers do not modify what it returns.
type Source interface {
	// WatchHeight returns the latest height that may be served, and a channel that the next one closes.
	WatchHeight() (uint64, <-chan struct{})
	GetSignedHeader(height uint64) ([]byte, error)
	ListEvents(height uint64) ([]eventlog.EventInfo, error)
	ReadEventBodies(height uint64, eventIndexes []int) ([][]byte, error)
	// FindTransaction returns the execution of id, or nil, and exactly the heights that it searched.
	FindTransaction(id protocol.Hash) (*eventlog.Execution, eventlog.Ranges, error)
	// FindBatchEvents returns the matches in ascending order, and exactly the heights that it searched.
	FindBatchEvents(kind protocol.EventKind, id protocol.BatchID) ([]eventlog.EventPosition, eventlog.Ranges, error)
	// ListSetChangeHeaders returns up to limit validator set changes at or above fromHeight, in order.
	ListSetChangeHeaders(fromHeight uint64, limit int) ([][]byte, error)
	// GetGenesisValidators returns the set that signed the first change, or nil if it is unknown.
	GetGenesisValidators() protocol.ValidatorSet
}

// Service answers from a Source.
type Service struct {
	source Source
	blocks *eventlog.BlockCache[*sharedBlock]
	// outlines holds the results of describeEntries.
	outlines *eventlog.BlockCache[[]*proofrelayv1.Event]
}

// New returns the Service of source.
func New(source Source) *Service {
	return &Service{source: source, blocks: eventlog.NewBlockCache[*sharedBlock](), outlines: eventlog.NewBlockCache[[]*proofrelayv1.Event]()}
}

// CheckFinalized fails if height is above the latest that may be served. A store can be ahead of that.
func (s *Service) CheckFinalized(height uint64) error {
	if latestHeight, _ := s.source.WatchHeight(); height > latestHeight {
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("height %d is not finalized on this endpoint, whose latest height is %d", height, latestHeight))
	}
	return nil
}

// CheckHeight fails unless the request's height field names a finalized block.
func (s *Service) CheckHeight(height uint64) error {
	return cmp.Or(checkHeightIsSet("height", height), s.CheckFinalized(height))
}

func checkHeightIsSet(field string, height uint64) error {
	if height == 0 {
		return protocol.Rejectf(protocol.CodeInvalidField, field, height, "the first block has height 1")
	}
	return nil
}

// pollBlocks calls attempt at once, and again after each new block until it is done or waitMilliseconds have passed.
func (s *Service) pollBlocks(ctx context.Context, waitMilliseconds uint32, attempt func(latestHeight uint64) (isDone bool, err error)) error {
	if err := apiserver.CheckLimit("wait_ms", waitMilliseconds, apilimits.MaxWaitMilliseconds); err != nil {
		return err
	}
	deadline := time.Now().Add(time.Duration(waitMilliseconds) * time.Millisecond)
	for {
		latestHeight, changed := s.source.WatchHeight()
		if isDone, err := attempt(latestHeight); isDone || err != nil {
			return err
		}
		if hasChanged, err := admission.WaitForSignal(ctx, changed, deadline); !hasChanged {
			return err
		}
	}
}

// WaitForHeight returns the latest height once it has reached height, or when waitMilliseconds have passed.
func (s *Service) WaitForHeight(ctx context.Context, height uint64, waitMilliseconds uint32) (latestHeight uint64, err error) {
	err = s.pollBlocks(ctx, waitMilliseconds, func(observedHeight uint64) (bool, error) {
		latestHeight = observedHeight
		return latestHeight >= height, nil
	})
	return latestHeight, err
}

// GetHeader implements LedgerService.
func (s *Service) GetHeader(ctx context.Context, request *connect.Request[proofrelayv1.GetHeaderRequest]) (*connect.Response[proofrelayv1.GetHeaderResponse], error) {
	latestHeight, _ := s.source.WatchHeight()
	height := cmp.Or(request.Msg.GetHeight(), latestHeight, 1)
	if err := s.CheckFinalized(height); err != nil {
		return nil, err
	}
	// All clients ask for the same latest headers, which stay cached.
	if height+1 < latestHeight {
		if err := admission.BeginRead(ctx); err != nil {
			return nil, err
		}
	}
	header, err := s.source.GetSignedHeader(height)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetHeaderResponse{Header: header}), nil
}

// ListValidatorSetChanges implements LedgerService.
func (s *Service) ListValidatorSetChanges(ctx context.Context, request *connect.Request[proofrelayv1.ListValidatorSetChangesRequest]) (*connect.Response[proofrelayv1.ListValidatorSetChangesResponse], error) {
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	headers, err := s.source.ListSetChangeHeaders(incrementHeight(request.Msg.GetAfterHeight()), apilimits.MaxValidatorSetChangesPerPage)
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.ListValidatorSetChangesResponse{Headers: headers}
	if initial := s.source.GetGenesisValidators(); initial != nil && len(headers) > 0 && request.Msg.GetAfterHeight() == 0 {
		response.GenesisValidators = protocol.AppendValidatorSet(nil, initial)
	}
	if err := admission.ReserveResponseBytes(ctx, int64(proto.Size(response))); err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// incrementHeight saturates.
func incrementHeight(height uint64) uint64 { return min(height, math.MaxUint64-1) + 1 }

// ConvertRanges returns the API form of ranges, and the one that reaches latestHeight. Without one, last is empty
// and ends at latestHeight, because clients take last.First as the start of a history that has no gap up to the tip.
func ConvertRanges(ranges eventlog.Ranges, latestHeight uint64) (converted []*proofrelayv1.HeightRange, last eventlog.HeightRange) {
	last = eventlog.HeightRange{First: latestHeight + 1, Last: latestHeight}
	for _, heights := range ranges {
		converted = append(converted, &proofrelayv1.HeightRange{FirstHeight: heights.First, LastHeight: heights.Last})
		if heights.Last >= latestHeight {
			last = heights
		}
	}
	return converted, last
}
