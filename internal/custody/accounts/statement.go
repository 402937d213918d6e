package accounts

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxConcurrentStatements = 8

// TermMemoPrefix starts the memo of a term, which withdrawals/lease.go describes.
const TermMemoPrefix = "custody term of "

// statementHead has the fields that precede the rows.
type statementHead struct {
	Ledger       string              `json:"ledger"`
	Address      string              `json:"address"`
	FirstHeight  uint64              `json:"first_height"`
	LastHeight   uint64              `json:"last_height"`
	Completeness client.Completeness `json:"completeness"`
	// Opening and Closing are nil if blocks of protocol version 1 leave them unknown.
	Opening map[string]protocol.Amount `json:"opening"`
	Closing map[string]protocol.Amount `json:"closing"`
}

type statementRow struct {
	Height        uint64        `json:"height"`
	Time          time.Time     `json:"time"`
	Kind          string        `json:"kind"`
	Denom         string        `json:"denom"`
	Change        string        `json:"change"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	Counterparty  string        `json:"counterparty,omitempty"`
	Memo          string        `json:"memo"`
	DepositID     string        `json:"deposit_id,omitempty"`
}

func parseRange(request *http.Request) (result client.StatementRequest, _ error) {
	query, queryErr := httpapi.ParseQuery(request, "date", "first_height", "last_height")
	var firstErr, lastErr error
	result.FirstHeight, firstErr = httpapi.ParseInteger(query, "first_height", 0, 1, math.MaxInt64)
	result.LastHeight, lastErr = httpapi.ParseInteger(query, "last_height", 0, 1, math.MaxInt64)
	if err := cmp.Or(queryErr, firstErr, lastErr); err != nil || !query.Has("date") {
		return result, err
	}
	day, err := time.Parse(time.DateOnly, query.Get("date"))
	if err != nil || len(query) > 1 || day.After(time.Now()) {
		return result, httpapi.Invalidf("date is %s, expected a UTC date up to today, such as 2030-01-31, and no height", protocol.QuoteText(query.Get("date")))
	}
	if result.StartTime = day; time.Since(day) >= 24*time.Hour {
		result.EndTime = day.AddDate(0, 0, 1)
	}
	return result, nil
}

// isAuxiliarySend reports whether row is one side of a claim or a term of address. Both sides cancel out, and the fee has its own row.
func isAuxiliarySend(row *client.StatementRow, address string) bool {
	return row.Counterparty == address && row.Kind != statement.KindFee.String() &&
		(strings.HasPrefix(row.Memo, paytext.ClaimMemoPrefix) || strings.HasPrefix(row.Memo, TermMemoPrefix))
}

// writeStatement streams one JSON object, so that a statement of any length needs the memory of one page.
func (r *routes) writeStatement(request *http.Request, output io.Writer) error {
	ledger, address, accountErr := r.parseAccount(request)
	statementRange, rangeErr := parseRange(request)
	if err := cmp.Or(accountErr, rangeErr); err != nil {
		return err
	}
	select {
	case r.statementSlots <- struct{}{}:
		defer func() { <-r.statementSlots }()
	default:
		return httpapi.Errorf(http.StatusServiceUnavailable, httpapi.CodeUnavailable, "%d statements are already running", maxConcurrentStatements)
	}
	statement, err := ledger.GetStatement(request.Context(), address, statementRange)
	if err != nil {
		return err
	}
	head := statementHead{
		Ledger: ledger.ID(), Address: protocol.FormatAddress(ledger.ID(), address), FirstHeight: statement.FirstHeight,
		LastHeight: statement.LastHeight, Completeness: statement.Completeness,
	}
	if !statement.OmitsVersion1Fees {
		head.Opening, head.Closing = mapCoins(statement.Opening), mapCoins(statement.Closing)
	}
	encoded, err := json.Marshal(head)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, `%s,"rows":[`, bytes.TrimSuffix(encoded, []byte("}")))
	encoder, separator := json.NewEncoder(output), "\n"
	for row, err := range statement.Rows(request.Context()) {
		if err != nil {
			return err
		}
		if isAuxiliarySend(&row, head.Address) {
			continue
		}
		fmt.Fprint(output, separator)
		separator = ","
		err = encoder.Encode(statementRow{
			Height: row.Height, Time: row.Time.UTC(), Kind: row.Kind, Denom: row.Denom, Change: row.Change.String(),
			TransactionID: row.TransactionID, Counterparty: row.Counterparty, Memo: row.Memo, DepositID: row.DepositID,
		})
		if err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(output, `],"has_unproven_batch":%t}`+"\n", statement.HasUnprovenBatch())
	return err
}
