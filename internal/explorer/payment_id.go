package explorer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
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
	text := request.URL.Query().Get("id")
	if _, err := txstatus.DerivePaymentID(text); err != nil {
		return nil, err
	}
	l := e.getLedger(mirrored)
	// Support may paste the text with a space around it, or the hexadecimal value that this page shows.
	trimmed := cmp.Or(paytext.TrimInvisible(text), text)
	var candidates [][2]protocol.PaymentID
	for _, spelling := range slices.Compact([]string{text, trimmed}) {
		candidates = append(candidates, [2]protocol.PaymentID{protocol.DerivePaymentID(spelling), protocol.DerivePaymentID(paytext.NormalizeID(spelling))})
	}
	if id, err := protocol.ParsePaymentID("id", trimmed); err == nil && !id.IsZero() {
		candidates = append(candidates, [2]protocol.PaymentID{id, id})
	}
	var unused *transactionResponse
	for _, ids := range candidates {
		response, state, err := e.describeText(request.Context(), l, sender, ids[0], ids[1])
		if err != nil || state != paytext.StateOpen {
			return response, err
		}
		unused = cmp.Or(unused, response)
	}
	unused.Detail = fmt.Sprintf("for the text %s, %s", protocol.QuoteText(text), unused.Detail)
	return unused, nil
}

// describeText returns the transaction that decides the state of the text with these payment IDs, or else a response in StateUnknown.
func (e *Explorer) describeText(
	ctx context.Context, l *ledger, sender protocol.Address, exact, normalized protocol.PaymentID,
) (*transactionResponse, paytext.State, error) {
	var failure error
	responses := make(map[paytext.Slot]*transactionResponse)
	findUse := func(l *ledger, id protocol.PaymentID) paytext.Use {
		slot := paytext.Slot{LedgerID: l.ID(), PaymentID: id}
		if responses[slot] == nil && failure == nil {
			responses[slot], _, failure = e.describePaymentID(ctx, l, sender, id)
		}
		if failure != nil {
			return paytext.NewUse(slot, nil, failure)
		}
		status := responses[slot].status
		if status == nil || (status.Included.Height == 0 && status.UnusedHeight == 0) {
			return paytext.NewUse(slot, nil, errors.New(responses[slot].Detail))
		}
		return paytext.NewUse(slot, status, nil)
	}
	evidence := paytext.Evidence{Exact: findUse(l, exact), ValidityBlocks: protocol.GetMaxValidityBlocks(l.Source.Ledger.Schedule().BlockInterval)}
	if evidence.Exact.Kind == paytext.UseClaim && evidence.Exact.Target.LedgerID == l.ID() {
		normalized = evidence.Exact.Target.PaymentID
	}
	evidence.Normalized = findUse(l, normalized)
	verdict := paytext.Decide(&evidence, nil)
	if verdict.State != paytext.StatePaid {
		other := l.counterparty
		evidence.Scope, evidence.OtherExact, evidence.OtherNormalized = paytext.ScopeBoth, findUse(other, exact), findUse(other, normalized)
		verdict = paytext.Decide(&evidence, nil)
	}
	if failure != nil {
		return nil, verdict.State, failure
	}
	var response *transactionResponse
	switch verdict.State {
	case paytext.StateOpen:
		if response = responses[verdict.Target]; verdict.Err != nil {
			response.Detail += "; the other ledger was not searched"
		}
	case paytext.StateUnknown:
		return responses[verdict.Use.Slot], verdict.State, nil
	case paytext.StateReserved, paytext.StateClosing:
		if verdict.Err == nil {
			verdict.Err = payloop.NewClosingError(verdict)
		}
		response = l.newResponse(&txstatus.Status{State: txstatus.StateUnknown, PaymentID: exact, Cause: verdict.Err}, statusreport.Conditions{})
	default:
		response = responses[verdict.Use.Slot]
	}
	if verdict.State != paytext.StatePaid && !l.hasOnlyVersion4(ctx) {
		const caveat = "a release without payment IDs may have paid it, which only proofrelay status --id --key can show"
		if verdict.State == paytext.StateCancelled || verdict.State == paytext.StateRefunded {
			cause := fmt.Errorf("transaction %s is %s, but %s", verdict.Use.TransactionID, verdict.State, caveat)
			return l.newResponse(&txstatus.Status{State: txstatus.StateUnknown, PaymentID: exact, Cause: cause}, statusreport.Conditions{}), verdict.State, nil
		}
		response.Detail += "; " + caveat
	}
	return response, verdict.State, nil
}

// hasOnlyVersion4 reports whether the ledger is known to have accepted payment IDs from its first block.
func (l *ledger) hasOnlyVersion4(ctx context.Context) bool {
	if l.firstPaymentIDHeight.Load() == 0 {
		height, _ := queryUpstream(ctx, l, func(ctx context.Context) (uint64, error) {
			return migrate.QueryFirstPaymentIDHeight(ctx, l.Source.Ledger)
		})
		l.firstPaymentIDHeight.CompareAndSwap(0, height)
	}
	return l.firstPaymentIDHeight.Load() == 1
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
	if use := paytext.NewUse(paytext.Slot{}, winner.status, nil); use.Kind != paytext.UsePaid {
		// A reference lacks the text of its ID, so only a claim reveals the other spelling.
		decided, state, err := e.describeText(ctx, l, loser.Sender(), loser.PaymentID, loser.PaymentID)
		if err != nil {
			return nil, err
		}
		if state == paytext.StatePaid || use.Kind == paytext.UseClaim {
			winner = decided
		}
		if winner.Included == nil {
			winner.ID = reference.ID
			return winner, nil
		}
	}
	used := winner.status
	if !protocol.GetPaymentContent(loser.Operation).ConflictsWith(protocol.NewPaymentContent(used.Kind, used.ChannelID, &used.Packet.Payment)) {
		if winner.ID != reference.ID {
			winner.Detail = fmt.Sprintf("transaction %s never executed, because this one has its payment ID; %s", reference.ID, winner.Detail)
		}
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
