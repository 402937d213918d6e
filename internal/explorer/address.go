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
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	defaultPageLength = 50
	maxPageLength     = 1000
)

type addressResponse struct {
	Address string `json:"address"`
	Ledger  string `json:"ledger"`
	// Balances is proven at BalancesHeight, unless BalancesError says why it is missing.
	Balances       []protocol.Coin `json:"balances"`
	BalancesHeight uint64          `json:"balances_height"`
	BalancesError  string          `json:"balances_error,omitempty"`
	timeline
	// IncomingTruncated is set if later pages may have waiting or refunded transfers to the address.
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
	IsDebit     bool   `json:"debit"`
	Memo        string `json:"memo"`
	DisplayMemo string `json:"display_memo,omitempty"`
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
	heights, err := readPage(query, response)
	if err != nil {
		return nil, err
	}
	response.Coverage[ledgerIndex].FirstHeight = heights.First
	response.Coverage[ledgerIndex].LastHeight = heights.Last
	response.Truncated = response.NextCursor != ""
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

// readChanges sets response.Changes and response.NextCursor, and returns the heights that all pages cover.
func (l *ledger) readChanges(query index.StatementQuery, response *addressResponse) (eventlog.HeightRange, error) {
	page, err := l.Index.ReadStatement(query)
	if err != nil {
		return eventlog.HeightRange{}, err
	}
	response.Changes = make([]balanceChange, len(page.Rows))
	for rowIndex, row := range page.Rows {
		response.Changes[rowIndex] = balanceChange{
			Time:        row.Time,
			Kind:        row.Kind.String(),
			ID:          row.TransactionID,
			Coin:        protocol.Coin{Denom: row.Denom, Amount: row.Amount},
			IsDebit:     row.Kind.IsDebit(),
			Memo:        row.Memo,
			DisplayMemo: protocol.EscapeText(row.Memo),
		}
	}
	response.NextCursor = page.NextCursor
	return page.Heights, nil
}
