package explorer

import (
	"errors"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/statement"
)

const (
	// maxStatementReads ends a page of payments of an address that has mostly other changes.
	maxStatementReads = 24
	// cursorSeparator joins the cursors of the two lists that a page of payments merges. That of a list which has
	// ended is empty.
	cursorSeparator = "."
)

// readPayments sets response.Payments and response.NextCursor, and returns the heights of this ledger that all pages
// cover. It merges the address's statement with the other ledger's uncredited transfers to it.
func (l *ledger) readPayments(query index.StatementQuery, response *addressResponse) (heights eventlog.HeightRange, err error) {
	isFirstPage := query.Cursor == ""
	var incomingCursor string
	query.Cursor, incomingCursor, _ = strings.Cut(query.Cursor, cursorSeparator)
	// This list is read first, so that a transfer which is credited meanwhile is in both, and not in neither.
	incoming := new(index.UncreditedPage)
	if isFirstPage || incomingCursor != "" {
		incoming, err = l.counterparty.Index.ReadUncredited(
			index.UncreditedQuery{Receiver: query.Address, Memo: query.Memo, Limit: query.Limit, Cursor: incomingCursor})
		// Pruning removes the oldest blocks, so it only ends the list.
		if err != nil && !errors.Is(err, eventlog.ErrPruned) {
			return heights, err
		}
	}
	var payments []payment
	page := &index.StatementPage{Heights: l.Index.GetLatestRange()}
	if isFirstPage || query.Cursor != "" {
		if payments, page, err = l.listStatementPayments(query); err != nil {
			return heights, err
		}
	}
	for _, transfer := range incoming.Transfers {
		if slices.ContainsFunc(payments, func(listed payment) bool { return listed.ID == transfer.ID }) {
			continue
		}
		described, err := l.counterparty.describeTransfer(transfer.ID, transfer.Height, &transfer.Packet)
		if err != nil {
			return heights, err
		}
		// The transfer fits if the page has room, or if the last payment that would remain is not newer.
		remainingCount := query.Limit - len(response.Payments)
		if remainingCount <= len(payments) && payments[remainingCount-1].Time.After(described.Time) {
			incoming.NextCursor = transfer.Cursor
			break
		}
		response.Payments = append(response.Payments, described)
	}
	if remainingCount := query.Limit - len(response.Payments); remainingCount < len(payments) {
		// A shorter read of the same heights gives the cursor of the first payment that does not fit.
		query.Limit = remainingCount
		query.Heights = page.Heights
		if payments, page, err = l.listStatementPayments(query); err != nil {
			return heights, err
		}
	}
	response.Payments = append(response.Payments, payments...)
	sortNewestFirst(response.Payments)
	response.IncomingTruncated = incoming.NextCursor != ""
	response.NextCursor = strings.TrimSuffix(page.NextCursor+cursorSeparator+incoming.NextCursor, cursorSeparator)
	return page.Heights, nil
}

// listStatementPayments returns up to query.Limit payments, and the last page of changes that it read.
func (l *ledger) listStatementPayments(query index.StatementQuery) (payments []payment, page *index.StatementPage, err error) {
	pageLength := query.Limit
	for range maxStatementReads {
		// A change gives at most one payment, so the cursor after these changes is also the one after the page.
		query.Limit = pageLength - len(payments)
		if page, err = l.Index.ReadStatement(query); err != nil {
			return nil, nil, err
		}
		for rowIndex := range page.Rows {
			if row := &page.Rows[rowIndex]; isListedPayment(row) {
				converted, err := l.convertPayment(row)
				if err != nil {
					return nil, nil, err
				}
				payments = append(payments, converted)
			}
		}
		// A short page with a cursor has used up the index's budget for one memo search.
		if query.Cursor = page.NextCursor; query.Cursor == "" || len(page.Rows) < query.Limit || len(payments) == pageLength {
			break
		}
	}
	return payments, page, nil
}

// isListedPayment selects one change per payment. A send to oneself has both a withdrawal and a deposit.
func isListedPayment(row *index.Row) bool {
	return row.Kind == statement.KindWithdrawal ||
		(row.Kind == statement.KindDeposit && (row.IsCrossLedger || row.Counterparty != row.Address))
}
