package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	statementPageLength = 1000
	// maxChangeLength fits a sign and the digits of 2^256.
	maxChangeLength = 79
	// maxRowTimeDifference allows for gateways that hold different commits of one block.
	maxRowTimeDifference = 5 * time.Second
)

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
	if s.FirstHeight == 0 && request.StartTime.IsZero() && activationHeight <= s.LastHeight {
		s.FirstHeight = activationHeight
	}
	if !request.EndTime.IsZero() {
		s.LastHeight = min(s.LastHeight, lastHeights[len(lastHeights)-quorumCount])
	}
	s.FirstHeight = min(max(s.FirstHeight, firstHeights[quorumCount-1], 1), s.LastHeight+1)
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

// listStatementRows yields the rows of a range, which may be empty. An error ends it.
func (l *Ledger) listStatementRows(
	ctx context.Context, address protocol.Address, firstHeight, lastHeight uint64,
) iter.Seq2[StatementRow, error] {
	return func(yield func(StatementRow, error) bool) {
		ctx := withCallStart(ctx) // All pages share one query of the parameters.
		var page statementPage
		for hasPage := firstHeight <= lastHeight; hasPage; hasPage = page.nextCursor != "" {
			query := l.newStatementQuery(address, firstHeight, lastHeight)
			query.Cursor = page.nextCursor
			err := retryOnOverload(ctx, func() (err error) {
				page, err = l.queryStatementPage(ctx, query)
				return err
			})
			if err != nil {
				yield(StatementRow{}, err)
				return
			}
			for _, row := range page.rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

type statementPage struct {
	rows       []StatementRow
	nextCursor string
}

// queryStatementPage returns a page on which a quorum of gateways agrees. If they agree on all but
// some transaction IDs, because they have indexed different parts of the other ledger, it omits those.
func (l *Ledger) queryStatementPage(
	ctx context.Context, query *proofrelayv1.GetStatementRequest,
) (statementPage, error) {
	parameters, err := l.GetParameters(ctx)
	if err != nil {
		return statementPage{}, err
	}
	send := func(ctx context.Context, gateway *Endpoint) (statementPage, error) {
		response, err := getStatementMethod.callAt(ctx, gateway, query)
		if err != nil {
			return statementPage{}, err
		}
		for _, row := range response.GetRows() {
			if err := checkStatementRow(row, query, parameters); err != nil {
				return statementPage{}, err
			}
		}
		return convertStatementPage(response)
	}
	timing := defaultTiming
	timing.InitialCount = l.countGatewayQuorum()
	unavailable := &unavailableError{ledger: l}
	var pages []statementPage
	findAgreeing := func(page statementPage, isSameRow func(left, right StatementRow) bool) []statementPage {
		return slices.DeleteFunc(slices.Clone(pages), func(other statementPage) bool {
			return other.nextCursor != page.nextCursor || !slices.EqualFunc(other.rows, page.rows, isSameRow)
		})
	}
	for answer := range endpoints.Ask(ctx, l.listGatewaysInOrder(), timing, send) {
		if answer.Err != nil {
			unavailable.addFailure(answer.Endpoint, answer.Err)
			continue
		}
		if pages = append(pages, answer.Value); len(findAgreeing(answer.Value, isSameRow)) >= timing.InitialCount {
			return answer.Value, nil
		}
	}
	for _, page := range pages {
		if agreeing := findAgreeing(page, isSameChange); len(agreeing) >= timing.InitialCount {
			return omitDisputedIDs(agreeing), ctx.Err()
		}
	}
	if len(pages) >= timing.InitialCount && ctx.Err() == nil {
		return statementPage{}, fmt.Errorf("%w: %d gateways disagree about the statement", ErrUnavailable, len(pages))
	}
	return statementPage{}, unavailable.selectStatementError(ctx)
}

func isSameChange(left, right StatementRow) bool {
	return left.Height == right.Height && left.Time.Sub(right.Time).Abs() <= maxRowTimeDifference &&
		left.Kind == right.Kind && left.Denom == right.Denom && left.Change.Cmp(right.Change) == 0 &&
		left.Counterparty == right.Counterparty && left.Memo == right.Memo
}

func isSameRow(left, right StatementRow) bool {
	return isSameChange(left, right) && left.TransactionID == right.TransactionID &&
		left.TransactionLedgerID == right.TransactionLedgerID
}

func omitDisputedIDs(pages []statementPage) statementPage {
	for _, other := range pages[1:] {
		for index := range other.rows {
			if row := &pages[0].rows[index]; !isSameRow(*row, other.rows[index]) {
				row.TransactionID = protocol.Hash{}
				row.TransactionLedgerID = ""
			}
		}
	}
	return pages[0]
}

func convertStatementPage(response *proofrelayv1.GetStatementResponse) (page statementPage, err error) {
	if len(response.GetRows()) > statementPageLength {
		return page, fmt.Errorf("page has %d rows, expected at most %d", len(response.GetRows()), statementPageLength)
	}
	page.nextCursor = response.GetNextCursor()
	for _, message := range response.GetRows() {
		row := StatementRow{
			Height:              message.GetHeight(),
			Time:                time.UnixMilli(message.GetTimeMs()).UTC(),
			Kind:                message.GetKind(),
			Denom:               message.GetDenom(),
			TransactionLedgerID: message.GetTransactionLedgerId(),
			Counterparty:        message.GetCounterparty(),
			Memo:                message.GetMemo(),
		}
		if len(message.GetChange()) <= maxChangeLength {
			row.Change, _ = new(big.Int).SetString(message.GetChange(), 10)
		}
		if row.Change == nil {
			return page, fmt.Errorf("change %.100q is not a decimal amount", message.GetChange())
		}
		if message.GetTransactionId() != "" {
			if row.TransactionID, err = protocol.ParseHash("transaction_id", message.GetTransactionId()); err != nil {
				return page, err
			}
		}
		page.rows = append(page.rows, row)
	}
	return page, nil
}
