package client

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

// rowNamePattern matches a kind or an address, and no control character or spreadsheet formula.
var rowNamePattern = regexp.MustCompile(`^([a-z][a-z0-9_-]*)?$`)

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

// checkStatementRow refuses a row that no honest gateway sends. Callers print these fields as they are, and
// keep a balance per denom.
func checkStatementRow(
	row *proofrelayv1.StatementRow, query *proofrelayv1.GetStatementRequest, parameters *protocol.LedgerParameters,
) error {
	switch {
	case row.GetHeight() < query.GetFirstHeight() || row.GetHeight() > query.GetLastHeight():
		return fmt.Errorf("row has height %d, expected %d to %d",
			row.GetHeight(), query.GetFirstHeight(), query.GetLastHeight())
	case parameters.FindDenom(row.GetDenom()) == nil:
		return fmt.Errorf("row has denom %.100q, which is not listed", row.GetDenom())
	case !rowNamePattern.MatchString(row.GetKind()):
		return fmt.Errorf("row has kind %.100q, expected a lowercase name", row.GetKind())
	case !rowNamePattern.MatchString(row.GetCounterparty()):
		return fmt.Errorf("row has counterparty %.100q, expected an address", row.GetCounterparty())
	default:
		return nil
	}
}
