package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/statement"
)

const (
	defaultStatementRows = 100
	maxStatementRows     = 1000
	maxProvenRows        = 100
	// These bound the encoding of a row without a proof, and of a typical proof.
	rowBytes   = 640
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
		Memo:       message.Memo,
		Descending: message.GetDescending(),
		Limit:      int(cmp.Or(message.GetLimit(), defaultStatementRows)),
		Cursor:     message.GetCursor(),
	}
	if query.Heights.Last == 0 {
		// A wallet hears of its credit before the block's rows are indexed.
		_ = ledger.WaitForIndex(ctx, ledger.Source.GetTipHeight())
	}
	if err := ledger.WaitForIndex(ctx, query.Heights.Last); err != nil {
		return nil, err
	}
	if err := ledger.Follower.CheckCurrent(); err != nil && query.Heights.Last == 0 && query.Cursor == "" {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if err := admitStatement(ctx, query.Limit, message.GetIncludeProofs()); err != nil {
		return nil, err
	}
	// The backfill is checked first, since it may finish during the read.
	errBackfill := ledger.CheckBackfill(eventlog.HeightRange{Last: cmp.Or(query.Heights.Last, math.MaxUint64)})
	page, err := ledger.Index.ReadStatement(query)
	if errors.Is(err, eventlog.ErrPruned) {
		err = cmp.Or(errBackfill, err)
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
	transaction, err := executing.GetTransaction(row.TransactionID)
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
