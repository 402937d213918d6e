package explorer

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	defaultPageLength = 50
	maxPageLength     = 1000
	// maxStatementReads ends a page of payments of an address that has mostly other changes.
	maxStatementReads = 24
)

type addressResponse struct {
	Address string `json:"address"`
	Ledger  string `json:"ledger"`
	// Balances is proven at BalancesHeight, unless BalancesError says why it is missing.
	Balances       []protocol.Coin `json:"balances"`
	BalancesHeight uint64          `json:"balances_height"`
	BalancesError  string          `json:"balances_error,omitempty"`
	timeline
	// IncomingTruncated is set if Payments may lack transfers that are still on their way to the address.
	IncomingTruncated bool `json:"incoming_truncated,omitempty"`
	// Changes replaces Payments for view=changes.
	Changes    []balanceChange `json:"changes,omitzero"`
	NextCursor string          `json:"next_cursor,omitempty"`
}

type balanceChange struct {
	Time time.Time     `json:"time"`
	Kind string        `json:"kind"`
	ID   protocol.Hash `json:"id,omitzero"`
	protocol.Coin
	IsDebit bool   `json:"debit"`
	Memo    string `json:"memo"`
}

func (e *Explorer) getAddress(request *http.Request) (*addressResponse, error) {
	mirrored, address, err := e.pair.ParseAddress(request.PathValue("address"))
	if err != nil {
		return nil, err
	}
	ledgerIndex := slices.Index(e.pair[:], mirrored)
	l := e.ledgers[ledgerIndex]
	query, err := parseStatementQuery(address, request.URL.Query())
	if err != nil {
		return nil, err
	}
	readPage := l.readPayments
	if view := request.URL.Query().Get("view"); view == "changes" {
		readPage = l.readChanges
	} else if view != "" {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "view", view, `expected "changes" or none`)
	}

	response := &addressResponse{Address: protocol.FormatAddress(l.ID(), address), Ledger: l.ID()}
	balances, err := queryUpstream(request.Context(), l, func(ctx context.Context) (mirror.Balances, error) {
		return l.GetBalances(ctx, address, 0)
	})
	if err != nil {
		balances = mirror.Balances{}
		response.BalancesError = "ledger " + l.ID() + " is unavailable to this server"
	} else {
		response.BalancesHeight = balances.Header.Height()
	}
	response.Balances = append([]protocol.Coin{}, balances.Coins...)

	if err := admission.BeginRead(request.Context()); err != nil {
		return nil, err
	}
	response.timeline = timeline{Payments: []payment{}, Coverage: e.describeCoverage()}
	page, err := readPage(query, response)
	if err != nil {
		return nil, err
	}
	response.Coverage[ledgerIndex].FirstHeight = page.Heights.First
	response.Coverage[ledgerIndex].LastHeight = page.Heights.Last
	response.NextCursor = page.NextCursor
	response.Truncated = page.NextCursor != ""
	return response, nil
}

func parseStatementQuery(address protocol.Address, parameters url.Values) (query index.StatementQuery, err error) {
	query = index.StatementQuery{Address: address, Descending: true, Cursor: parameters.Get("cursor")}
	if memo := parameters.Get("memo"); memo != "" {
		query.Memo = &memo
	}
	limit := parameters.Get("limit")
	query.Limit, err = strconv.Atoi(cmp.Or(limit, strconv.Itoa(defaultPageLength)))
	if err != nil || query.Limit < 1 || query.Limit > maxPageLength {
		return query, protocol.Rejectf(protocol.CodeInvalidField, "limit", limit, "expected 1 to %d", maxPageLength)
	}
	return query, nil
}

// readChanges sets response.Changes, and returns the page that it read.
func (l *ledger) readChanges(query index.StatementQuery, response *addressResponse) (*index.StatementPage, error) {
	page, err := l.Index.ReadStatement(query)
	if err != nil {
		return nil, err
	}
	response.Changes = make([]balanceChange, len(page.Rows))
	for rowIndex, row := range page.Rows {
		response.Changes[rowIndex] = balanceChange{
			Time:    row.Time,
			Kind:    row.Kind.String(),
			ID:      row.TransactionID,
			Coin:    protocol.Coin{Denom: row.Denom, Amount: row.Amount},
			IsDebit: row.Kind.IsDebit(),
			Memo:    row.Memo,
		}
	}
	return page, nil
}

// readPayments sets response.Payments, and returns the last page of changes that it read.
func (l *ledger) readPayments(query index.StatementQuery, response *addressResponse) (page *index.StatementPage, err error) {
	var incoming []payment
	if query.Cursor == "" {
		if incoming, response.IncomingTruncated, err = l.listIncomingTransfers(query, query.Limit/2); err != nil {
			return nil, err
		}
		response.Payments = append(response.Payments, incoming...)
	}
	pageLength := query.Limit
	for range maxStatementReads {
		// A change gives at most one payment, so the cursor after these changes is also the one after the page.
		query.Limit = pageLength - len(response.Payments)
		if page, err = l.Index.ReadStatement(query); err != nil {
			return nil, err
		}
		for rowIndex := range page.Rows {
			row := &page.Rows[rowIndex]
			// A transfer can be credited between the two searches.
			if !isListedPayment(row) || slices.ContainsFunc(incoming, func(listed payment) bool { return listed.ID == row.TransactionID }) {
				continue
			}
			converted, err := l.convertPayment(row)
			if err != nil {
				return nil, err
			}
			response.Payments = append(response.Payments, converted)
		}
		// A short page with a cursor has used up the index's budget for one memo search.
		if query.Cursor = page.NextCursor; query.Cursor == "" || len(page.Rows) < query.Limit || len(response.Payments) == pageLength {
			break
		}
	}
	return page, nil
}

// isListedPayment selects one change per payment. A send to oneself has both a withdrawal and a deposit.
func isListedPayment(row *index.Row) bool {
	return row.Kind == statement.KindWithdrawal ||
		(row.Kind == statement.KindDeposit && (row.IsCrossLedger || row.Counterparty != row.Address))
}
