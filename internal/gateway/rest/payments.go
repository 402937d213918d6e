package rest

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/submit"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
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
	exact, normalized, err := readPaymentIDs(newQueryReader(request))
	if err != nil {
		return nil, err
	}
	if normalized.IsZero() {
		return a.describePaymentID(request.Context(), ledger, sender, exact)
	}
	bodies := make(map[protocol.PaymentID]*transactionBody)
	for _, id := range slices.Compact([]protocol.PaymentID{exact, normalized}) {
		if bodies[id], err = a.describePaymentID(request.Context(), ledger, sender, id); err != nil {
			return nil, err
		}
	}
	verdict := paytext.Decide(&paytext.Evidence{
		Exact: bodies[exact].convertToUse(sender), Normalized: bodies[normalized].convertToUse(sender),
		ValidityBlocks: protocol.GetMaxValidityBlocks(ledger.Source.Ledger.Schedule().BlockInterval),
	}, nil)
	switch verdict.State {
	case paytext.StateOpen:
		return bodies[verdict.Target.PaymentID], nil
	case paytext.StateClosing, paytext.StateReserved:
		return &transactionBody{LedgerID: ledger.ID(), State: string(txstatus.StateUnknown), PaymentID: exact}, nil
	default:
		return bodies[verdict.Use.PaymentID], nil
	}
}

// convertToUse takes a result of describePaymentID.
func (b *transactionBody) convertToUse(sender protocol.Address) paytext.Use {
	status := &txstatus.Status{ID: b.ID, State: txstatus.State(b.State), Kind: b.content.Kind}
	status.Packet.Sender, status.Packet.Receiver, status.Packet.Amount, status.Packet.Memo = sender, b.content.Receiver, b.content.Amount, b.content.Memo
	switch {
	case b.State == stateUnused:
		status.UnusedHeight = b.unusedHeight
	case b.Included != nil:
		status.Included.Height = b.Included.Height
	default:
		status.Included.Height = 1 // Its contents are unknown, so it counts as a payment.
	}
	return paytext.NewUse(paytext.Slot{LedgerID: b.LedgerID, PaymentID: b.PaymentID}, status, nil)
}

func (a *API) describePaymentID(ctx context.Context, ledger *mirror.Ledger, sender protocol.Address, id protocol.PaymentID) (*transactionBody, error) {
	use, err := ledger.FindPayment(ctx, sender, id)
	if err != nil {
		return nil, err
	}
	if use.Record != nil {
		return a.describeUse(ctx, ledger, use)
	}
	body := &transactionBody{LedgerID: ledger.ID(), State: stateUnused, PaymentID: id, Header: use.Header.Encoded, unusedHeight: use.Header.Height()}
	for _, lookup := range use.Lookups {
		body.Lookups = append(body.Lookups, lookupBody{Height: lookup.GetHeight(), PublicKey: lookup.GetPublicKey(), Signature: lookup.GetSignature()})
	}
	return body, nil
}

// readPaymentIDs finishes reading parameters. normalized is zero if they have a payment ID instead of its text.
func readPaymentIDs(parameters *queryReader) (exact, normalized protocol.PaymentID, err error) {
	identifier, hexadecimal := parameters.readOptional("id"), parameters.readOptional("payment_id")
	if (identifier == nil) == (hexadecimal == nil) {
		parameters.rejectValue("query", "", "either id or payment_id")
	}
	switch err = parameters.finishReading(); {
	case err != nil:
	case identifier != nil:
		exact, err = txstatus.DerivePaymentID(*identifier)
		normalized = protocol.DerivePaymentID(paytext.NormalizeID(*identifier))
	default:
		exact, err = protocol.ParsePaymentID("payment_id", *hexadecimal)
	}
	return exact, normalized, err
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
