// Package accounts serves verified balances, statements and proofs. It reads only the ledgers, so no state of the database
// can change its answers.
package accounts

import (
	"errors"
	"net/http"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/protocol"
)

type routes struct {
	client     *client.Client
	hotAddress protocol.Address
	// statementSlots has one value per running statement.
	statementSlots chan struct{}
}

// AddRoutes adds the routes of this package.
func AddRoutes(router *httpapi.Router, network *client.Client, hotAddress protocol.Address) {
	r := &routes{client: network, hotAddress: hotAddress, statementSlots: make(chan struct{}, maxConcurrentStatements)}
	router.Handle("GET /v1/balances", r.getHotBalances)
	router.Handle("GET /v1/accounts/{address}/balances", r.getBalances)
	router.HandleStream("GET /v1/accounts/{address}/statement", r.writeStatement)
	router.Handle("GET /v1/transactions/{id}/proof", r.getTransactionProof)
}

type accountBalances struct {
	Ledger  string `json:"ledger"`
	Address string `json:"address"`
	Height  uint64 `json:"height"`
	// Balances has the nonzero amounts by denom.
	Balances map[string]protocol.Amount `json:"balances"`
	Proof    []byte                     `json:"proof,omitempty"`
}

func mapCoins(coins []protocol.Coin) map[string]protocol.Amount {
	amounts := make(map[string]protocol.Amount, len(coins))
	for _, coin := range coins {
		amounts[coin.Denom] = coin.Amount
	}
	return amounts
}

func newAccountBalances(ledger *client.Ledger, address protocol.Address, balances client.Balances) accountBalances {
	return accountBalances{
		Ledger: ledger.ID(), Address: protocol.FormatAddress(ledger.ID(), address), Height: balances.Height, Balances: mapCoins(balances.Coins),
	}
}

func (r *routes) parseAccount(request *http.Request) (*client.Ledger, protocol.Address, error) {
	ledgerID, address, err := protocol.ParseAnyAddress("address", request.PathValue("address"))
	if err != nil {
		return nil, address, err
	}
	ledger, err := r.client.GetLedger(ledgerID)
	if err != nil {
		return nil, address, httpapi.Invalidf("address: %v", err)
	}
	return ledger, address, nil
}

func (r *routes) getHotBalances(request *http.Request) (int, any, error) {
	var accounts []accountBalances
	for _, ledger := range r.client.Ledgers() {
		balances, err := ledger.GetBalances(request.Context(), r.hotAddress)
		if err != nil {
			return 0, nil, err
		}
		accounts = append(accounts, newAccountBalances(ledger, r.hotAddress, balances))
	}
	return http.StatusOK, map[string]any{"accounts": accounts}, nil
}

func (r *routes) getBalances(request *http.Request) (int, any, error) {
	ledger, address, err := r.parseAccount(request)
	if err != nil {
		return 0, nil, err
	}
	query, err := httpapi.ParseQuery(request, "proof")
	switch {
	case err != nil:
		return 0, nil, err
	case !query.Has("proof") || query.Get("proof") == "false":
		balances, err := ledger.GetBalances(request.Context(), address)
		return http.StatusOK, newAccountBalances(ledger, address, balances), err
	case query.Get("proof") != "true":
		return 0, nil, httpapi.Invalidf("proof is %s, expected true or false", protocol.QuoteText(query.Get("proof")))
	}
	balances, proof, err := ledger.GetBalanceProof(request.Context(), []protocol.Address{address})
	if err != nil {
		return 0, nil, err
	}
	result := newAccountBalances(ledger, address, balances[0])
	result.Proof = proof
	return http.StatusOK, result, nil
}

func (r *routes) getTransactionProof(request *http.Request) (int, any, error) {
	var id protocol.Hash
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return 0, nil, httpapi.Invalidf("id is %s, expected 64 hexadecimal digits", protocol.QuoteText(request.PathValue("id")))
	}
	status, ledger, err := r.client.FindStatus(request.Context(), id)
	if err != nil {
		return 0, nil, err
	}
	if status.Included.Height == 0 {
		return 0, nil, httpapi.Errorf(http.StatusNotFound, httpapi.CodeNotFound, "no endpoint shows transaction %s in a block, which proves nothing", id)
	}
	return EncodeProof(ledger.GetProof(request.Context(), client.Reference{ID: id}))
}

// EncodeProof converts the result of a request for a proof to that of an httpapi.Handler.
func EncodeProof(proof *client.Proof, err error) (int, any, error) {
	if errors.Is(err, client.ErrNoProof) {
		err = httpapi.Errorf(http.StatusConflict, "no_proof", "%v", err)
	}
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, map[string]any{"ledger": proof.LedgerID, "proof": proof.Encode()}, nil
}
