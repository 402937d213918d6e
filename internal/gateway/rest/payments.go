package rest

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/submit"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// stateUnused is the state of a payment ID that no block has used yet.
const stateUnused = "unused"

type lookupBody struct {
	Height    uint64 `json:"height"`
	PublicKey string `json:"public_key"`
	Signature []byte `json:"signature"`
}

func (a *API) getPayment(request *http.Request) (*transactionBody, error) {
	ledger, sender, err := a.Ledgers.ParseAddress(request.PathValue("address"))
	if err != nil {
		return nil, err
	}
	id, err := readPaymentID(newQueryReader(request))
	if err != nil {
		return nil, err
	}
	use, err := ledger.FindPayment(request.Context(), sender, id)
	if err != nil {
		return nil, err
	}
	if use.Record != nil {
		return a.describeUse(request.Context(), ledger, use)
	}
	body := &transactionBody{LedgerID: ledger.ID(), State: stateUnused, PaymentID: id, Header: use.Header.Encoded}
	for _, lookup := range use.Lookups {
		body.Lookups = append(body.Lookups, lookupBody{Height: lookup.GetHeight(), PublicKey: lookup.GetPublicKey(), Signature: lookup.GetSignature()})
	}
	return body, nil
}

// readPaymentID finishes reading parameters.
func readPaymentID(parameters *queryReader) (protocol.PaymentID, error) {
	identifier, hexadecimal := parameters.readOptional("id"), parameters.readOptional("payment_id")
	if (identifier == nil) == (hexadecimal == nil) {
		parameters.rejectValue("query", "", "either id or payment_id")
	}
	switch err := parameters.finishReading(); {
	case err != nil:
		return protocol.PaymentID{}, err
	case identifier != nil:
		return txstatus.DerivePaymentID(*identifier)
	default:
		return protocol.ParsePaymentID("payment_id", *hexadecimal)
	}
}

// describeUse returns the state of the transaction that used a payment ID.
func (a *API) describeUse(ctx context.Context, ledger *mirror.Ledger, use *mirror.PaymentUse) (*transactionBody, error) {
	body, err := a.describeExecuted(ctx, ledger, use.Record.TransactionID)
	if err != nil {
		return nil, err
	}
	body.setUse(use)
	return body, nil
}

func (b *transactionBody) setUse(use *mirror.PaymentUse) {
	b.PaymentID = use.Record.PaymentID
	b.PaymentProof = protocol.AppendEntryProof(nil, *use.Proof)
}

// winner is the transaction that used the payment ID of another.
type winner struct {
	use *mirror.PaymentUse
	// body is the answer about the loser: the winner's state, or `conflict` if that pays something else.
	body *transactionBody
}

// findWinner returns nil if loser, the transaction id, has no payment ID or that is unused. An answer about the loser
// alone, such as `not_included` or a rejection, would invite its sender to pay again under another ID.
func (a *API) findWinner(ctx context.Context, ledger *mirror.Ledger, id protocol.Hash, loser *protocol.Transaction) (*winner, error) {
	if loser == nil || loser.PaymentID.IsZero() {
		return nil, nil
	}
	use, err := ledger.FindPayment(ctx, loser.Sender(), loser.PaymentID)
	if err != nil || use.Record == nil {
		return nil, err
	}
	body, err := a.describeUse(ctx, ledger, use)
	if err != nil {
		return nil, err
	}
	if body.ID != id && body.Included != nil && protocol.GetPaymentContent(loser.Operation).ConflictsWith(body.content) {
		body = &transactionBody{ID: id, LedgerID: ledger.ID(), State: string(txstatus.StateConflict), PaymentID: loser.PaymentID, Winner: body}
	}
	return &winner{use: use, body: body}, nil
}

// describeRejectedPayment returns the transaction that used the payment ID of rejected, or else the rejection.
func (a *API) describeRejectedPayment(
	ctx context.Context, ledger *mirror.Ledger, rejected *protocol.Transaction, result submit.Result,
) (*transactionBody, error) {
	code := protocol.GetRejectionCode(result.Rejection)
	if code == protocol.CodeInvalidSignature || code == protocol.CodeWrongNetwork {
		return nil, result.Rejection
	}
	switch found, err := a.findWinner(ctx, ledger, result.ID, rejected); {
	case err != nil:
		return nil, err
	case found != nil:
		return found.body, nil
	case code == protocol.CodePaymentIDUsed:
		return nil, connect.NewError(connect.CodeUnavailable,
			errors.New("the payment ID may be used by a block that the gateway does not have yet; submit the same bytes again"))
	default:
		return nil, result.Rejection
	}
}
