package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

const statementPageLength = 1000

// resolveRange sets FirstHeight and LastHeight. Where request does not give a height, it takes the widest bound
// that a quorum of gateways reaches.
func (s *Statement) resolveRange(ctx context.Context, request StatementRequest, activationHeight uint64) error {
	if request.Opening != nil {
		request.FirstHeight = request.Opening.Height + 1
		request.StartTime = time.Time{}
	}
	s.FirstHeight = request.FirstHeight
	s.LastHeight = cmp.Or(request.LastHeight, s.ProvenHeight)
	switch {
	case s.LastHeight > s.ProvenHeight:
		return protocol.Rejectf(protocol.CodeInvalidField, "last_height", s.LastHeight, "the ledger is at height %d",
			s.ProvenHeight)
	case s.FirstHeight > s.LastHeight+1:
		return protocol.Rejectf(protocol.CodeInvalidField, "first_height", s.FirstHeight, "the range ends at height %d",
			s.LastHeight)
	case s.FirstHeight != 0 && request.StartTime.IsZero() && request.EndTime.IsZero():
		return nil
	}
	query := s.ledger.newStatementQuery(s.address, s.FirstHeight, s.LastHeight)
	query.Limit = 1
	query.StartTimeMs = max(request.StartTime.UnixMilli(), 0)
	if !request.EndTime.IsZero() {
		query.EndTimeMs = max(request.EndTime.UnixMilli(), 1)
	}
	send := func(ctx context.Context, gateway *Endpoint) (*proofrelayv1.GetStatementResponse, error) {
		return getStatementMethod.callAt(ctx, gateway, query)
	}
	timing := endpoints.Timing{InitialCount: len(s.ledger.gateways), Timeout: fullGracePeriod}
	unavailable := &unavailableError{ledger: s.ledger}
	var firstHeights, lastHeights []uint64
	for answer := range endpoints.Ask(ctx, s.ledger.gateways, timing, send) {
		if answer.Err != nil {
			unavailable.addFailure(answer.Endpoint, answer.Err)
			continue
		}
		firstHeights = append(firstHeights, answer.Value.GetFirstHeight())
		lastHeights = append(lastHeights, answer.Value.GetLastHeight())
	}
	quorumCount := s.ledger.countGatewayQuorum()
	if len(firstHeights) < quorumCount {
		return unavailable.selectStatementError(ctx)
	}
	slices.Sort(firstHeights)
	slices.Sort(lastHeights)
	hasOpenStart := s.FirstHeight == 0 && request.StartTime.IsZero()
	minHeight := max(s.FirstHeight, 1)
	if hasOpenStart && activationHeight <= s.LastHeight {
		minHeight = max(activationHeight, 1)
	}
	if !request.EndTime.IsZero() {
		s.LastHeight = min(s.LastHeight, lastHeights[len(lastHeights)-quorumCount])
	}
	s.FirstHeight = min(max(minHeight, firstHeights[quorumCount-1]), s.LastHeight+1)
	if hasOpenStart {
		if err := s.resolveOpenStart(ctx, minHeight); err != nil {
			return err
		}
	}
	return s.checkRange(ctx, request)
}

// selectStatementError is ErrHistoryPruned if too many gateways lack the range for a quorum to remain.
func (e *unavailableError) selectStatementError(ctx context.Context) error {
	gatewayCount := len(e.ledger.gateways)
	pruned, failure := e.countFailures(isOutOfRange)
	if gatewayCount-pruned.gatewayCount < e.ledger.countGatewayQuorum() {
		return fmt.Errorf("%w: %.400q", ErrHistoryPruned, failure.Error())
	}
	return e.selectError(ctx)
}

func (l *Ledger) newStatementQuery(
	address protocol.Address, firstHeight, lastHeight uint64,
) *proofrelayv1.GetStatementRequest {
	return &proofrelayv1.GetStatementRequest{
		Address:     protocol.FormatAddress(l.ID(), address),
		FirstHeight: firstHeight,
		LastHeight:  lastHeight,
		Limit:       statementPageLength,
	}
}

// canCompareIndexes reports whether a second gateway can confirm what the first one omits.
func (l *Ledger) canCompareIndexes() bool { return l.countGatewayQuorum() > 1 }

// countGatewayQuorum returns how many gateways must agree on what no proof shows. One suffices only if the
// client knows no other.
func (l *Ledger) countGatewayQuorum() int {
	return max(endpoints.CountOverOneThird(len(l.gateways)), min(2, len(l.gateways)))
}

// checkRange fails if the gateways left out a block that request selects. The honest ones may be too few
// among those that answered, so it reads the times of the two adjacent blocks from verified headers.
func (s *Statement) checkRange(ctx context.Context, request StatementRequest) error {
	// Two endpoints can hold different commits of one block, whose times differ slightly.
	tolerance := s.ledger.schedule.BlockInterval / 2
	checkExcluded := func(height uint64, isSelected func(commitTime time.Time) bool) error {
		header, err := s.ledger.GetHeader(ctx, height)
		if err == nil && isSelected(header.CommitTime()) {
			err = fmt.Errorf("%w: the gateways' range omits height %d of %s", ErrUnavailable, height, s.ledger.ID())
		}
		return err
	}
	var startErr, endErr error
	if !request.StartTime.IsZero() && s.FirstHeight > max(request.FirstHeight, 1) {
		startErr = checkExcluded(s.FirstHeight-1, request.StartTime.Add(tolerance).Before)
	}
	if !request.EndTime.IsZero() && s.LastHeight < cmp.Or(request.LastHeight, s.ProvenHeight) {
		endErr = checkExcluded(s.LastHeight+1, request.EndTime.Add(-tolerance).After)
	}
	return cmp.Or(startErr, endErr)
}

// resolveOpenStart sets OmitsPrunedBlocks if the range starts after expectedHeight. A single gateway's claim
// to lack that block counts only if the validators lack it too.
func (s *Statement) resolveOpenStart(ctx context.Context, expectedHeight uint64) error {
	if s.FirstHeight > expectedHeight && !s.ledger.canCompareIndexes() {
		if _, err := s.ledger.GetHeader(ctx, expectedHeight); err == nil {
			s.FirstHeight = expectedHeight
		} else if !errors.Is(err, ErrHistoryPruned) {
			return err
		}
	}
	s.OmitsPrunedBlocks = s.FirstHeight > expectedHeight
	return nil
}
