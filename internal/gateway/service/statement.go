package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	defaultStatementRows = 100
	maxStatementRows     = 1000
	maxProvenRows        = 100
	// These bound the encoding of a row without a proof, and of a typical proof.
	rowBytes   = 768
	proofBytes = 10 << 10
)

// GetStatement implements GatewayService.
func (g *Gateway) GetStatement(
	ctx context.Context, request *connect.Request[proofrelayv1.GetStatementRequest],
) (*connect.Response[proofrelayv1.GetStatementResponse], error) {
	message := request.Msg
	ledger, address, err := g.ledgers.ParseAddress(message.GetAddress())
	if err != nil {
		return nil, err
	}
	query := index.StatementQuery{
		Address:    address,
		Heights:    eventlog.HeightRange{First: message.GetFirstHeight(), Last: message.GetLastHeight()},
		StartTime:  convertTime(message.GetStartTimeMs()),
		EndTime:    convertTime(message.GetEndTimeMs()),
		Schedule:   ledger.Source.Schedule(),
		Memo:       message.Memo,
		Descending: message.GetDescending(),
		Limit:      int(cmp.Or(message.GetLimit(), defaultStatementRows)),
		Cursor:     message.GetCursor(),
	}
	// A cursor has the range of its first page.
	if query.Cursor == "" {
		selected := statement.Range{
			FirstHeight: query.Heights.First, LastHeight: query.Heights.Last, StartTime: query.StartTime, EndTime: query.EndTime,
		}
		if err := waitForRange(ctx, ledger, selected); err != nil {
			return nil, err
		}
		if err := waitForTimeBounds(ctx, ledger, selected); err != nil {
			return nil, err
		}
	}
	if err := admitStatement(ctx, query.Limit, message.GetIncludeProofs()); err != nil {
		return nil, err
	}
	// Writing the tail can reveal settlements whose batches are still to be copied.
	if err := ledger.Index.WriteTail(); err != nil {
		return nil, err
	}
	// The copy is checked first, since it may finish during the read.
	errPending := ledger.CheckBatchesCopied(eventlog.HeightRange{Last: cmp.Or(query.Heights.Last, math.MaxUint64)})
	page, err := ledger.Index.ReadStatement(query)
	lacksSavingBlock := func(row index.Row) bool { return row.Kind == statement.KindRefund && row.TransactionID.IsZero() }
	// Without a start, the index begins after the newest missing height. Only a caller's own start may skip a pending one.
	hasStart := query.Cursor != "" || query.Heights.First != 0 || !query.StartTime.IsZero()
	if errors.Is(err, eventlog.ErrPruned) && hasStart && errPending == nil {
		// A rejection means that the account has too many changes to sum.
		if proven, errProof := ledger.ReadStatementByBalances(ctx, query); protocol.GetRejectionCode(errProof) != protocol.CodeInvalidField {
			page, err = proven, errProof
		}
	}
	if errors.Is(err, eventlog.ErrPruned) || (err == nil && (!hasStart && page.Heights.First > 1 || slices.ContainsFunc(page.Rows, lacksSavingBlock))) {
		err = cmp.Or(errPending, err)
	}
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.GetStatementResponse{
		Rows:              make([]*proofrelayv1.StatementRow, len(page.Rows)),
		NextCursor:        page.NextCursor,
		FirstHeight:       page.Heights.First,
		LastHeight:        page.Heights.Last,
		OmitsVersion1Fees: page.OmitsVersion1Fees,
	}
	for position := range page.Rows {
		if response.Rows[position], err = convertRow(ledger.Index, &page.Rows[position], message.GetIncludeProofs()); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(response), nil
}

// waitForRange fails unless the index has reached the end of selected. A caller takes an answer as complete
// and starts its next range there, so it would never see the rows of a block that came later.
func waitForRange(ctx context.Context, ledger *mirror.Ledger, selected statement.Range) error {
	if err := selected.Validate(time.Now()); err != nil {
		return err
	}
	if selected.LastHeight != 0 || hasIndexedEnd(ledger, selected) {
		return ledger.WaitForIndex(ctx, selected.LastHeight)
	}
	// A wallet hears of its credit before the block's rows are indexed.
	_ = ledger.WaitForIndex(ctx, ledger.Source.GetTipHeight())
	if err := ledger.WaitForIndex(ctx, max(selected.FirstHeight, 1)-1); err != nil {
		return err
	}
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	if tipTime := ledger.Follower.GetTip().Header.CommitTime(); selected.EndsAfter(tipTime) {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the range is unfinished: end_time is after %s, the time of "+
			"the latest block; retry after the next block", tipTime.UTC().Format(time.RFC3339Nano)))
	}
	return nil
}

// hasIndexedEnd reports whether an indexed header shows that selected has ended, so that no later block matters.
func hasIndexedEnd(ledger *mirror.Ledger, selected statement.Range) bool {
	if selected.LastHeight == 0 && selected.EndTime.IsZero() {
		return false
	}
	header, _, err := ledger.Index.ReadEvents(ledger.Follower.GetIndexedHeight())
	return err == nil && selected.IsDetermined(header.Height(), header.Time())
}

// waitForTimeBounds waits for the header that determines on which side of selected's times the latest block is.
func waitForTimeBounds(ctx context.Context, ledger *mirror.Ledger, selected statement.Range) error {
	if hasIndexedEnd(ledger, selected) {
		return nil
	}
	deadline := time.Now().Add(statement.GetRangeTimeout(ledger.Source.Schedule().BlockInterval))
	var height uint64
	for tipTime := (time.Time{}); !selected.IsDetermined(height, tipTime); {
		tip := ledger.Follower.WaitForHeight(ctx, height+1, time.Until(deadline))
		if tip.Height <= height || tip.Header == nil {
			return connect.NewError(connect.CodeUnavailable,
				fmt.Errorf("the time of block %d is not final; retry after the next block", tip.Height))
		}
		height = tip.Height
		tipTime = tip.Header.Time()
	}
	return nil
}

func convertTime(milliseconds int64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds)
}

func admitStatement(ctx context.Context, rowCount int, includesProofs bool) error {
	maxRows := maxStatementRows
	bytesPerRow := rowBytes
	if includesProofs {
		maxRows = maxProvenRows
		bytesPerRow += proofBytes
	}
	if err := apiserver.CheckLimit("limit", rowCount, maxRows); err != nil {
		return err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return err
	}
	return admission.ReserveResponseBytes(ctx, int64(rowCount*bytesPerRow))
}

func convertRow(own *index.Index, row *index.Row, includesProof bool) (converted *proofrelayv1.StatementRow, err error) {
	converted = &proofrelayv1.StatementRow{
		Height: row.Height, TimeMs: row.Time.UnixMilli(), Kind: row.Kind.String(),
		Denom: row.Denom, Change: row.FormatSignedAmount(), Memo: row.Memo,
		Counterparty: row.FormatCounterparty(own.LedgerID(), own.Counterparty().LedgerID()),
		DepositId:    row.FormatDepositID(own.LedgerID()),
	}
	if row.TransactionID.IsZero() {
		return converted, nil
	}
	executing := own
	if row.HasOrigin() {
		executing = own.Counterparty()
	}
	converted.TransactionId = row.TransactionID.String()
	converted.TransactionLedgerId = executing.LedgerID()
	if includesProof {
		converted.Proof, err = proveRow(executing, row)
	}
	return converted, err
}

// proveRow returns the proof of the outcome that caused row.
func proveRow(executing *index.Index, row *index.Row) ([]byte, error) {
	transaction, err := executing.GetInclusion(row.TransactionID)
	switch {
	case transaction == nil:
		return nil, err
	case row.HasOrigin():
		err = transaction.SelectCredit()
	case row.Kind == statement.KindRefund:
		err = transaction.RefreshOutcome()
	}
	return transaction.EncodeProof(), err
}
