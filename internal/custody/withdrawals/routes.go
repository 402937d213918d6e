package withdrawals

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/accounts"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	maxBodySize      = 16 << 10
	maxWaitSeconds   = 30
	waitPollInterval = 200 * time.Millisecond
	defaultPageSize  = 100
	maxPageSize      = 1000

	requestCancel = `UPDATE withdrawals SET is_cancel_requested = TRUE WHERE key = $1 AND state = 'pending'`
)

// AddRoutes adds the routes below /v1/withdrawals.
func (s *Service) AddRoutes(router *httpapi.Router) {
	router.Handle("PUT /v1/withdrawals/{id}", s.putWithdrawal)
	router.Handle("GET /v1/withdrawals/{id}", s.getWithdrawal)
	router.Handle("DELETE /v1/withdrawals/{id}", s.deleteWithdrawal)
	router.Handle("GET /v1/withdrawals/{id}/proof", s.getProof)
	router.Handle("GET /v1/withdrawals", s.listOpenWithdrawals)
}

func parseID(r *http.Request) (string, error) {
	id := r.PathValue("id")
	err := httpapi.CheckIdentifier("id", id, protocol.MaxMemoSize)
	// A later version of Unicode may change the key of an ID with an unassigned character.
	if err == nil && strings.ContainsFunc(id, func(character rune) bool { return unicode.Is(unicode.Cn, character) }) {
		err = httpapi.Invalidf("id %s has a character that Unicode has not assigned", protocol.QuoteText(id))
	}
	return id, err
}

// parseTarget returns the ID, and until when the request waits for a final state.
func parseTarget(r *http.Request) (id string, deadline time.Time, _ error) {
	id, idErr := parseID(r)
	query, queryErr := httpapi.ParseQuery(r, "wait")
	seconds, waitErr := httpapi.ParseInteger(query, "wait", 0, 0, maxWaitSeconds)
	return id, time.Now().Add(time.Duration(seconds) * time.Second), cmp.Or(idErr, queryErr, waitErr)
}

// parseContent applies the rules that depend on neither the configured limits nor the state of the ledgers.
func (s *Service) parseContent(r *http.Request) (content Content, err error) {
	var body struct {
		Ledger   string `json:"ledger"`
		Receiver string `json:"receiver"`
		Denom    string `json:"denom"`
		Amount   string `json:"amount"`
		Memo     string `json:"memo"`
	}
	if err := httpapi.DecodeBody(r, maxBodySize, &body); err != nil {
		return content, err
	}
	content = Content{Ledger: body.Ledger, Denom: body.Denom, Memo: body.Memo}
	if content.Ledger == "" && len(s.policy.ledgerIDs) == 1 {
		content.Ledger = s.policy.ledgerIDs[0]
	}
	if s.payers[content.Ledger] == nil {
		return content, httpapi.Invalidf("ledger is %s, expected the one of %q that pays", protocol.QuoteText(content.Ledger), s.policy.ledgerIDs)
	}
	if content.Receiver, err = parseReceiver(s.Client, "receiver", body.Receiver); err != nil {
		return content, err
	}
	if err := httpapi.CheckIdentifier("denom", content.Denom, protocol.MaxDenomLength); err != nil {
		return content, err
	}
	if _, address, err := protocol.ParseAnyAddress("receiver", content.Receiver); err == nil && deposits.IsColdMemo(content.Memo, address) {
		return content, httpapi.Invalidf("memo %s is reserved for sweeps to this receiver", protocol.QuoteText(content.Memo))
	}
	content.Amount, err = protocol.ParseAmount("amount", body.Amount)
	payment := protocol.Payment{Denom: content.Denom, Amount: content.Amount, Memo: content.Memo}
	return content, cmp.Or(err, payment.Validate(), payment.ValidateMemoCharacters())
}

// loadOrAdmit returns the row of the request's ID, which may have other content.
func (s *Service) loadOrAdmit(ctx context.Context, input request) (*Withdrawal, error) {
	if row, err := s.loadRow(ctx, input.id); row != nil || err != nil {
		return row, err
	}
	return s.admitRequest(ctx, input)
}

// awaitRow returns the latest row that it can read, once isDone accepts it or deadline has passed.
func (s *Service) awaitRow(ctx context.Context, row *Withdrawal, deadline time.Time, isDone func(State) bool) *Withdrawal {
	for !isDone(row.State) && time.Now().Before(deadline) && poll.Sleep(ctx, waitPollInterval) == nil {
		if latest, err := s.loadRow(ctx, row.ID); err == nil && latest != nil {
			row = latest
		}
	}
	return row
}

func (s *Service) putWithdrawal(r *http.Request) (int, any, error) {
	id, deadline, err := parseTarget(r)
	if err != nil {
		return 0, nil, err
	}
	content, err := s.parseContent(r)
	if err != nil {
		return 0, nil, err
	}
	row, err := s.loadOrAdmit(r.Context(), request{id: id, content: content})
	if err == nil {
		err = checkRepetition(row, id, content)
	}
	if err != nil {
		return 0, nil, err
	}
	if row = s.awaitRow(r.Context(), row, deadline, State.isFinal); row.State.isFinal() {
		return http.StatusOK, row, checkRepetition(row, id, content)
	}
	return http.StatusAccepted, row, checkRepetition(row, id, content)
}

// checkRepetition fails unless row is the withdrawal that a PUT describes. A cancelled ID pays nothing, so it matches any content.
func checkRepetition(row *Withdrawal, id string, content Content) error {
	switch {
	case row.State == StateCancelled || row.State == StateFailed || row.isEmpty():
		return nil
	case row.State == StateConflict:
		return httpapi.Errorf(http.StatusConflict, httpapi.CodeConflict, "id %s was used by transaction %s, which paid something else",
			protocol.QuoteText(id), row.TransactionID)
	case row.ID != id:
		return httpapi.Errorf(http.StatusConflict, httpapi.CodeConflict, "id %s is another spelling of the known id %s",
			protocol.QuoteText(id), protocol.QuoteText(row.ID))
	case !row.satisfies(id, content):
		return newConflictError(id, row.Content)
	}
	return nil
}

// findWithdrawal returns the row of id or, if there is none, what the ledgers show.
func (s *Service) findWithdrawal(ctx context.Context, id string) (*Withdrawal, error) {
	if row, err := s.loadRow(ctx, id); row != nil || err != nil {
		return row, err
	}
	return s.lookups.submitCall(ctx, id)
}

func (s *Service) getWithdrawal(r *http.Request) (int, any, error) {
	id, deadline, err := parseTarget(r)
	if err != nil {
		return 0, nil, err
	}
	row, err := s.findWithdrawal(r.Context(), id)
	if err != nil {
		return 0, nil, err
	}
	return http.StatusOK, s.awaitRow(r.Context(), row, deadline, State.isFinal), nil
}

func (s *Service) deleteWithdrawal(r *http.Request) (int, any, error) {
	id, deadline, err := parseTarget(r)
	if err != nil {
		return 0, nil, err
	}
	row, err := s.loadOrAdmit(r.Context(), request{id: id})
	if err == nil && row.State == StatePending && !row.IsCancelRequested {
		row = new(*row) // The requests of one ID share it.
		row.IsCancelRequested, err = true, s.DB.Exec(r.Context(), requestCancel, BuildKey(id))
	}
	if err != nil {
		return 0, nil, err
	}
	switch row = s.awaitRow(r.Context(), row, deadline, func(state State) bool { return state != StatePending }); row.State {
	case StatePending:
		return http.StatusAccepted, row, nil
	case StateCancelled:
		return http.StatusOK, row, nil
	default:
		return 0, nil, httpapi.Errorf(http.StatusConflict, "too_late", "withdrawal %s has the state %s, by transaction %s",
			protocol.QuoteText(id), row.State, row.TransactionID)
	}
}

func (s *Service) getProof(r *http.Request) (int, any, error) {
	id, err := parseID(r)
	if err != nil {
		return 0, nil, err
	}
	row, err := s.findWithdrawal(r.Context(), id)
	if err != nil {
		return 0, nil, err
	}
	if row.TransactionID.IsZero() {
		return 0, nil, httpapi.Errorf(http.StatusConflict, "no_proof", "no finalized block is known to have withdrawal %s yet", protocol.QuoteText(id))
	}
	return accounts.EncodeProof(s.findProof(r.Context(), row))
}

// findProof returns the proof of the transaction of row. A conflicting one may be on the other ledger, and one of another program
// may have another payment ID, or none.
func (s *Service) findProof(ctx context.Context, row *Withdrawal) (*client.Proof, error) {
	ledger := s.payers[row.Ledger].ledger
	ids := slices.Compact([]protocol.PaymentID{protocol.DerivePaymentID(BuildKey(row.ID)), protocol.DerivePaymentID(row.ID)})
	for _, searched := range []*client.Ledger{ledger, ledger.Counterparty()} {
		statuses, _ := searched.FindPayments(ctx, s.hotAddress, ids) // The query by transaction ID reports an outage.
		for index, status := range statuses {
			if status != nil && status.ID == row.TransactionID {
				return searched.GetPaymentProof(ctx, s.hotAddress, ids[index])
			}
		}
	}
	return ledger.GetProof(ctx, client.Reference{ID: row.TransactionID})
}

func (s *Service) listOpenWithdrawals(r *http.Request) (int, any, error) {
	query, queryErr := httpapi.ParseQuery(r, "limit")
	limit, err := httpapi.ParseInteger(query, "limit", defaultPageSize, 1, maxPageSize)
	if err = cmp.Or(queryErr, err); err != nil {
		return 0, nil, err
	}
	rows := []*Withdrawal{}
	err = s.DB.Query(r.Context(), collectRows(&rows),
		`SELECT `+withdrawalColumns+` FROM withdrawals WHERE owner IS NOT NULL AND state IN ('pending', 'saved') ORDER BY accept_ms LIMIT $1`, int64(limit))
	return http.StatusOK, map[string]any{"withdrawals": rows}, err
}
