package accounting

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/statement"
)

// Before protocol version 4 a settlement names no account, so its rows are unknown if nobody serves its batch. They can only
// be credits. A statement that goes back from proven balances without them therefore overstates its opening balances by
// their sum. That sum is zero if the result is zero, or equals balances that were proven earlier.

// unknownSettlements holds the settlements that a statement has skipped.
type unknownSettlements struct {
	// isCollecting is cleared before the caller gets the statement. positions is immutable from then on.
	isCollecting bool
	positions    map[eventlog.EventPosition]bool
	firstErr     error
}

// finishCollecting fails if a settlement was skipped, unless isOpeningKnown.
func (u *unknownSettlements) finishCollecting(isOpeningKnown bool) error {
	if u.isCollecting = false; isOpeningKnown {
		return nil
	}
	return u.firstErr
}

// prunedBatchError is ErrHistoryPruned for a settlement whose rows are unknown, because no endpoint has its batch.
type prunedBatchError struct {
	error
	settlementHeight uint64
}

func (e *prunedBatchError) Unwrap() error { return e.error }

// skipSettlement returns cause, the ErrHistoryPruned of the settlement at position, unless the opening balances decide
// whether that has rows. They say nothing about the blocks above ProvenHeight.
func (s *Statement) skipSettlement(position eventlog.EventPosition, cause error) error {
	unknown := &s.unknown
	if unknown.isCollecting && position.Height <= s.ProvenHeight {
		if unknown.positions == nil {
			unknown.positions = make(map[eventlog.EventPosition]bool)
		}
		unknown.positions[position], unknown.firstErr = true, cmp.Or(unknown.firstErr, cause)
	}
	if unknown.positions[position] {
		return nil
	}
	return &prunedBatchError{error: cause, settlementHeight: position.Height}
}

// skipUnknownRows moves FirstHeight past the settlement or the pruned blocks that caused failure. It returns any other failure.
func (s *Statement) skipUnknownRows(ctx context.Context, failure error) (err error) {
	if batch, isPruned := errors.AsType[*prunedBatchError](failure); isPruned {
		s.FirstHeight = batch.settlementHeight + 1
		return nil
	}
	block, isPruned := errors.AsType[*remote.PrunedBlockError](failure)
	if !isPruned || block.Group != s.ledger.Group || block.Height < s.FirstHeight || block.Height > s.LastHeight {
		return failure
	}
	gap, err := s.ledger.FindGap(ctx, block.Height)
	s.FirstHeight = min(max(gap.NextHeight, block.Height+1), s.LastHeight+1)
	return err
}

// OpenStartError is the ErrUnavailable of a statement with an open start, if nobody claims to have one of its blocks now.
type OpenStartError struct {
	// FirstHeight is the lowest StatementRequest.FirstHeight from which the endpoints and mirrors claim every block.
	FirstHeight uint64
	Err         error
}

func (e *OpenStartError) Error() string {
	return fmt.Sprintf("%s; the blocks from height %d on are served", e.Err, e.FirstHeight)
}

func (e *OpenStartError) Unwrap() error { return e.Err }

// suggestStart turns failure into an OpenStartError if a later start would avoid it.
func (s *Statement) suggestStart(ctx context.Context, selected statement.Range, failure error) error {
	if !hasOpenStart(selected) || !errors.Is(failure, sdkerr.ErrUnavailable) {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, 2*chain.ReachabilityTimeout)
	defer cancel()
	claims, _ := s.ledger.ListClaims(ctx, s.FirstHeight, chain.ReachabilityTimeout) // A failed source serves nothing now.
	var claimed eventlog.Ranges
	for _, ranges := range claims {
		claimed = claimed.Merge(ranges)
	}
	// The newest blocks may not be claimed yet.
	claimed = claimed.Intersect(eventlog.HeightRange{First: s.FirstHeight, Last: s.LastHeight})
	if len(claimed) == 0 || claimed[len(claimed)-1].First == s.FirstHeight {
		return failure
	}
	return &OpenStartError{FirstHeight: claimed[len(claimed)-1].First, Err: failure}
}
