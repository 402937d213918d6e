package explorer

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

func (e *Explorer) getPayment(request *http.Request) (*transactionResponse, error) {
	mirrored, sender, err := e.pair.ParseAddress(request.PathValue("address"))
	if err != nil {
		return nil, err
	}
	id, err := txstatus.DerivePaymentID(request.URL.Query().Get("id"))
	if err != nil {
		return nil, err
	}
	response, _, err := e.describePaymentID(request.Context(), e.getLedger(mirrored), sender, id)
	return response, err
}

// describePaymentID returns the transaction that used the payment id of sender, or else a response in StateUnknown.
func (e *Explorer) describePaymentID(
	ctx context.Context, l *ledger, sender protocol.Address, id protocol.PaymentID,
) (_ *transactionResponse, isUnused bool, _ error) {
	var lookupErr error
	use, err := queryUpstream(ctx, l, func(ctx context.Context) (use *mirror.PaymentUse, _ error) {
		use, lookupErr = l.FindPayment(ctx, sender, id)
		return use, lookupErr
	})
	status := &txstatus.Status{State: txstatus.StateUnknown, PaymentID: id, Cause: err}
	switch {
	case connect.CodeOf(lookupErr) == connect.CodeOutOfRange:
		status.Cause = fmt.Errorf("the payment ID is used, but this server lacks that block of %s", l.ID())
	case err != nil:
	case use.Record == nil:
		status.UnusedHeight = use.Header.Height()
	default:
		response, err := e.describeReference(ctx, txstatus.Reference{ID: use.Record.TransactionID})
		if err != nil {
			return nil, false, err
		}
		response.PaymentID = id
		return response, false, nil
	}
	return l.newResponse(status, statusreport.Conditions{}), status.UnusedHeight != 0, nil
}

// describeWinner returns the answer about reference, which no block has executed, if another transaction may have used
// its payment ID. Otherwise it returns nil.
func (e *Explorer) describeWinner(ctx context.Context, reference txstatus.Reference) (*transactionResponse, error) {
	if reference.LedgerID() == "" {
		return nil, nil
	}
	mirrored, err := e.pair.GetLedger(reference.LedgerID())
	if err != nil {
		return nil, err
	}
	loser, err := txquery.DecodeReference(mirrored.Source.Ledger, reference)
	if err != nil || loser.PaymentID.IsZero() {
		return nil, err
	}
	l := e.getLedger(mirrored)
	winner, isUnused, err := e.describePaymentID(ctx, l, loser.Sender(), loser.PaymentID)
	if err != nil || isUnused {
		return nil, err
	}
	if winner.Included == nil {
		winner.ID = reference.ID
		return winner, nil
	}
	used := winner.status
	if !protocol.GetPaymentContent(loser.Operation).ConflictsWith(protocol.NewPaymentContent(used.Kind, used.ChannelID, &used.Packet.Payment)) {
		return winner, nil
	}
	conflict := &txstatus.Status{ID: reference.ID, State: txstatus.StateConflict, PaymentID: loser.PaymentID, Winner: used}
	return l.newResponse(conflict, statusreport.Conditions{}), nil
}

// addCancel completes the status of a cancel, whose sender, payment ID and fee only its block's PaymentsRecorded has.
func (l *ledger) addCancel(status *txstatus.Status) error {
	status.State = txstatus.StateCancelled
	_, events, err := l.Index.ReadEvents(status.Included.Height, protocol.EventPaymentsRecorded)
	for _, event := range events {
		for _, record := range event.(*protocol.PaymentsRecorded).Payments {
			if record.TransactionID == status.ID {
				status.PaymentID, status.Fee = record.PaymentID, record.Cancel.Fee
				status.Packet.Sender, status.Packet.Denom = record.Sender, record.Cancel.FeeDenom
			}
		}
	}
	return err
}
