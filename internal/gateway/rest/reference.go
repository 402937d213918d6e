package rest

import (
	"context"
	"net/http"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// transactionQuery is a transaction with its ledger and the heights that can execute it. Those come from the signed
// bytes of a reference. With an ID alone, they are only the caller's word.
type transactionQuery struct {
	reference        txstatus.Reference
	ledgerID         string
	firstValidHeight uint64
	validUntilHeight uint64
	// transaction and ledger are nil without a reference.
	transaction *protocol.Transaction
	ledger      *mirror.Ledger
	// sequenced is transaction, while that has an account sequence that is not known to be used.
	sequenced *protocol.Transaction
	// winningUse is set once the query follows the transaction that used the payment ID instead.
	winningUse *mirror.PaymentUse
}

// readTransactionQuery finishes reading parameters.
func (a *API) readTransactionQuery(request *http.Request, parameters *queryReader) (query transactionQuery, err error) {
	if query.reference, err = txstatus.ParseReference(request.PathValue("id")); err != nil {
		return query, err
	}
	query.ledgerID = parameters.readText("ledger_id")
	query.firstValidHeight = parameters.readNumber("first_valid_height")
	query.validUntilHeight = parameters.readNumber("valid_until_height")
	if err := parameters.finishReading(); err != nil {
		return query, err
	}
	err = a.resolveWindow(request.Context(), &query)
	return query, err
}

// FindReference returns what GET /v1/transactions/REFERENCE reports.
func (a *API) FindReference(ctx context.Context, reference txstatus.Reference) (service.Update, error) {
	query := transactionQuery{reference: reference}
	if err := a.resolveWindow(ctx, &query); err != nil {
		return service.Update{}, err
	}
	update, _, err := a.Service.FindTransaction(ctx, query.buildRequest())
	return update, err
}

func (q *transactionQuery) buildRequest() *proofrelayv1.GetTransferProofRequest {
	return &proofrelayv1.GetTransferProofRequest{
		Id: q.reference.ID.String(), LedgerId: q.ledgerID, FirstValidHeight: q.firstValidHeight, ValidUntilHeight: q.validUntilHeight,
	}
}

// resolveWindow sets the ledger and the heights of query from the signed bytes of its reference, if it has those.
func (a *API) resolveWindow(ctx context.Context, query *transactionQuery) error {
	if query.reference.LedgerID() == "" {
		return nil
	}
	if query.ledgerID == "" {
		query.ledgerID = query.reference.LedgerID()
	}
	ledger, err := a.Ledgers.GetLedger(query.ledgerID)
	if err != nil {
		return err
	}
	transaction, err := txquery.DecodeReference(ledger.Source.Ledger, query.reference)
	if err != nil {
		return err
	}
	query.firstValidHeight = transaction.GetFirstValidHeight(ledger.Source.Schedule().BlockInterval)
	query.validUntilHeight = transaction.ValidUntilHeight
	query.transaction = transaction
	query.ledger = ledger
	if transaction.Sequence != nil {
		query.sequenced = transaction
	}
	_, err = query.checkSequence(ctx)
	return err
}

// checkSequence ends the window of q once the account has used the transaction's sequence, since no later block can
// execute it. It reports whether this call did so.
func (q *transactionQuery) checkSequence(ctx context.Context) (hasEndedWindow bool, err error) {
	if q.sequenced == nil {
		return false, nil
	}
	nextSequence, height, err := q.ledger.ProveAccountSequence(ctx, q.sequenced.Sender())
	if err != nil || nextSequence <= q.sequenced.Sequence.Number {
		return false, err
	}
	q.sequenced = nil
	q.firstValidHeight = min(q.firstValidHeight, height)
	q.validUntilHeight = min(q.validUntilHeight, height)
	return true, q.ledger.WaitForIndex(ctx, q.validUntilHeight)
}

// describeAnswer is describeUpdate, but gives not_included only for a reference. Validators truthfully attest that
// a wrong ledger or a wrong window did not execute a transaction that is paid, or still can be.
func (q *transactionQuery) describeAnswer(update service.Update) (*transactionBody, error) {
	if update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_NOT_INCLUDED && q.reference.LedgerID() == "" {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "id", q.reference.ID,
			"is in no block of the given ledger and heights, but only its signed bytes prove those right; pass its reference")
	}
	body, err := describeUpdate(q.reference.ID, update)
	switch {
	case err != nil:
		return nil, err
	case q.winningUse != nil:
		body.setUse(q.winningUse)
	case q.transaction != nil:
		body.PaymentID = q.transaction.PaymentID
	}
	return body, nil
}

// mayHaveLost reports whether another transaction may have used the payment ID of the one that update describes. The
// gateway rejects a pending transaction as soon as that happens.
func mayHaveLost(update service.Update) bool {
	return update.Transaction == nil &&
		(update.GetState() != proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING || update.GetRejection() != nil)
}
