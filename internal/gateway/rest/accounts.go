package rest

import (
	"context"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

type balancesBody struct {
	Height   uint64          `json:"height"`
	Balances []protocol.Coin `json:"balances"`
	Header   []byte          `json:"header"`
	Proof    []byte          `json:"proof"`
}

func (a *API) getBalances(request *http.Request) (*balancesBody, error) {
	ledger, address, err := a.Ledgers.ParseAddress(request.PathValue("address"))
	if err != nil {
		return nil, err
	}
	query := newQueryReader(request)
	minHeight := query.readNumber("min_height")
	if err := query.finishReading(); err != nil {
		return nil, err
	}
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	balances, err := ledger.GetBalances(request.Context(), address, minHeight)
	if err != nil {
		return nil, err
	}
	header := balances.Header
	return &balancesBody{Height: header.Height(), Balances: balances.Coins, Header: header.Encoded, Proof: balances.Proof}, nil
}

type statementBody struct {
	heightRange
	Rows              []rowBody `json:"rows"`
	NextCursor        string    `json:"next_cursor,omitempty"`
	OmitsVersion1Fees bool      `json:"omits_version1_fees"`
	// These are nil unless they are requested and known.
	OpeningBalances []protocol.Coin `json:"opening_balances,omitzero"`
	ClosingBalances []protocol.Coin `json:"closing_balances,omitzero"`
}

type rowBody struct {
	Height              uint64    `json:"height"`
	Time                time.Time `json:"time"`
	Kind                string    `json:"kind"`
	Denom               string    `json:"denom"`
	Change              string    `json:"change"`
	TransactionID       string    `json:"transaction_id,omitempty"`
	TransactionLedgerID string    `json:"transaction_ledger_id,omitempty"`
	Counterparty        string    `json:"counterparty,omitempty"`
	Memo                string    `json:"memo,omitempty"`
	DepositID           string    `json:"deposit_id,omitempty"`
	Proof               []byte    `json:"proof,omitempty"`
}

func (a *API) getStatement(request *http.Request) (*statementBody, error) {
	query := newQueryReader(request)
	message := &proofrelayv1.GetStatementRequest{
		Address:       request.PathValue("address"),
		FirstHeight:   query.readNumber("first_height"),
		LastHeight:    query.readNumber("last_height"),
		StartTimeMs:   query.readUnixMilliseconds("start_time"),
		EndTimeMs:     query.readUnixMilliseconds("end_time"),
		Memo:          query.readOptional("memo"),
		Descending:    query.readChoice("order", "ascending", "descending") == "descending",
		Limit:         uint32(min(query.readNumber("limit"), math.MaxUint32)),
		Cursor:        query.readText("cursor"),
		IncludeProofs: query.readChoice("include_proofs", "false", "true") == "true",
	}
	includesBalances := query.readChoice("include_balances", "false", "true") == "true"
	if err := query.finishReading(); err != nil {
		return nil, err
	}
	response, err := a.Service.GetStatement(request.Context(), connect.NewRequest(message))
	if err != nil {
		return nil, err
	}
	page := response.Msg
	body := &statementBody{
		heightRange:       heightRange{FirstHeight: page.GetFirstHeight(), LastHeight: page.GetLastHeight()},
		Rows:              make([]rowBody, len(page.GetRows())),
		NextCursor:        page.GetNextCursor(),
		OmitsVersion1Fees: page.GetOmitsVersion1Fees(),
	}
	for index, row := range page.GetRows() {
		body.Rows[index] = rowBody{
			Height: row.GetHeight(), Time: time.UnixMilli(row.GetTimeMs()).UTC(), Kind: row.GetKind(),
			Denom: row.GetDenom(), Change: row.GetChange(),
			TransactionID: row.GetTransactionId(), TransactionLedgerID: row.GetTransactionLedgerId(),
			Counterparty: row.GetCounterparty(), Memo: row.GetMemo(), DepositID: row.GetDepositId(), Proof: row.GetProof(),
		}
	}
	if includesBalances && !body.OmitsVersion1Fees {
		return body, a.addBalances(request.Context(), message.GetAddress(), body)
	}
	return body, nil
}

func (a *API) addBalances(ctx context.Context, addressText string, body *statementBody) error {
	ledger, address, err := a.Ledgers.ParseAddress(addressText)
	if err != nil {
		return err
	}
	admission.EndRead(ctx) // The upstream request must not hold a slot for reads.
	opening, closing, err := ledger.GetRangeBalances(ctx, address, eventlog.HeightRange{First: body.FirstHeight, Last: body.LastHeight})
	body.OpeningBalances, body.ClosingBalances = append([]protocol.Coin{}, opening...), append([]protocol.Coin{}, closing...)
	return err
}
