package explorer

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

var transferStates = map[lightclient.Outcome]txstatus.State{
	lightclient.OutcomeIncluded:     txstatus.StateSaved,
	lightclient.OutcomeCredited:     txstatus.StateCredited,
	lightclient.OutcomeAcknowledged: txstatus.StateAcknowledged,
	lightclient.OutcomeRefunded:     txstatus.StateRefunded,
}

type transactionResponse struct {
	statusreport.Transaction
	// Returned is what a refund paid back: the amount, and the share of the fee that a delivery would have earned.
	Returned    protocol.Amount `json:"returned,omitzero"`
	DisplayMemo string          `json:"display_memo,omitempty"`
	// status is the source of Transaction, or nil.
	status *txstatus.Status
}

func (e *Explorer) getTransaction(request *http.Request) (*transactionResponse, error) {
	reference, err := txstatus.ParseReference(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return e.describeReference(request.Context(), reference)
}

func (e *Explorer) describeReference(ctx context.Context, reference txstatus.Reference) (*transactionResponse, error) {
	// The caveats come first, so that they name every block that the search did not see.
	detail := "no block on this server has it, which does not prove that it failed" + e.describeSearchCaveats()
	update, hasGap, err := e.findTransaction(ctx, reference)
	if err != nil {
		return nil, err
	}
	if update.Transaction == nil {
		if winner, err := e.describeWinner(ctx, reference); winner != nil || err != nil {
			return winner, err
		}
	}
	status := &txstatus.Status{ID: reference.ID}
	switch state := update.GetState(); {
	case update.Transaction != nil:
		return e.getLedger(update.Ledger).describeTransaction(ctx, reference.ID, update, hasGap)
	case state == proofrelayv1.TransactionState_TRANSACTION_STATE_NOT_INCLUDED:
		status.State = txstatus.StateNotIncluded
	case state == proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING:
		status.State = txstatus.StatePending
		_, status.LastFailure = update.Ledger.Submitter.GetStatus(reference.ID)
	case state == proofrelayv1.TransactionState_TRANSACTION_STATE_REJECTED:
		detail = "a validator reports that no block can execute it: " + update.GetRejection().GetReason()
		return &transactionResponse{Transaction: statusreport.Transaction{ID: reference.ID, State: "rejected", Detail: detail}}, nil
	default:
		return &transactionResponse{Transaction: statusreport.Transaction{ID: reference.ID, State: txstatus.StateUnknown, Detail: detail}}, nil
	}
	return e.getLedger(update.Ledger).newResponse(status, statusreport.Conditions{}), nil
}

func (e *Explorer) getLedger(mirrored *mirror.Ledger) *ledger {
	return e.ledgers[slices.Index(e.pair[:], mirrored)]
}

// findTransaction answers from the index where the lookup fails for lack of blocks or of an upstream's answer, and
// then sets hasGap. It drops that error, which can name private addresses.
func (e *Explorer) findTransaction(ctx context.Context, reference txstatus.Reference) (update service.Update, hasGap bool, err error) {
	lookupCtx, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	if update, err = e.findReference(lookupCtx, reference); err == nil || protocol.GetRejectionCode(err) != "" {
		return update, false, err
	}
	if update.Transaction == nil && reference.LedgerID() != "" {
		return e.findTransaction(ctx, txstatus.Reference{ID: reference.ID})
	}
	if update.Transaction == nil {
		return update, false, err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return update, false, err
	}
	// An error of the index itself repeats here.
	indexed, err := service.ReadIndexedState(update.Ledger, reference.ID)
	update.Transaction = indexed.Transaction
	return update, indexed.HasGap, err
}

func (e *Explorer) describeSearchCaveats() (caveats string) {
	for _, l := range e.ledgers {
		if unreachable := l.checkReachable(); unreachable != nil {
			caveats += "; " + unreachable.Message
		}
		if l.Index.GetLatestRange().First > 1 {
			caveats += "; " + l.describeMissingHistory().Error()
		}
	}
	return caveats
}

// convertTransaction returns the status of an executed transaction of this ledger, and the batch of a transfer.
func (l *ledger) convertTransaction(id protocol.Hash, indexed service.IndexedState) (*txstatus.Status, *protocol.BatchHeader, error) {
	details, err := indexed.Transaction.ReadDetails()
	if err != nil {
		return nil, nil, err
	}
	status := &txstatus.Status{
		ID:          id,
		State:       txstatus.StateExecuted,
		Kind:        details.Kind,
		Packet:      details.Packet,
		Fee:         details.Fee,
		ChannelID:   cmp.Or(details.Packet.ChannelID, details.ChannelID),
		BatchID:     details.BatchID,
		PacketIndex: details.PacketIndex,
		Sequence:    details.Packet.Sequence,
		Ordered:     details.Batch.Ordered,
		Included:    convertMilestone(details.Included),
		Credited:    convertMilestone(details.Credited),
		Settled:     convertMilestone(details.Settled),
	}
	if status.Kind == protocol.OperationTransfer {
		status.State = transferStates[indexed.Transaction.Outcome]
	}
	if status.Kind == protocol.OperationCancelPayment {
		err = l.addCancel(status)
	}
	if status.State == txstatus.StateSaved {
		status.Declined = indexed.IsDeclined
		if indexed.HasGap {
			status.Cause = l.describeGap(status.Included.Height)
			status.State = txstatus.StateUndetermined
		}
	}
	return status, &details.Batch, err
}

func convertMilestone(milestone *index.Milestone) txstatus.Milestone {
	return txstatus.Milestone(*cmp.Or(milestone, new(index.Milestone)))
}

func (l *ledger) newResponse(status *txstatus.Status, conditions statusreport.Conditions) *transactionResponse {
	response := &transactionResponse{Transaction: *statusreport.NewTransaction(l.Source.Ledger, status, conditions), status: status}
	response.DisplayMemo = protocol.EscapeText(status.Packet.Memo)
	if status.State == txstatus.StateRefunded {
		response.Returned, _ = status.Packet.Amount.Add(status.Packet.Fee) // The sender once held this sum.
	}
	return response
}

// describeTransaction replaces "waiting for a relayer" wherever a relayer could not help.
func (l *ledger) describeTransaction(
	ctx context.Context, id protocol.Hash, update service.Update, hasGap bool,
) (*transactionResponse, error) {
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	indexed := service.IndexedState{Transaction: update.Transaction, IsDeclined: update.Decline != nil, HasGap: hasGap}
	status, batch, err := l.convertTransaction(id, indexed)
	if err != nil {
		return nil, err
	}
	status.Decline = update.Decline
	var scan *statusreport.ChannelScan
	if status.State == txstatus.StateSaved {
		if scan, err = l.inspectSavedTransfer(ctx, status, batch); err != nil {
			return nil, err
		}
	}
	l.markHiddenCredit(status, scan)
	status = statusreport.ResolveDeclineCause(status, func(key []byte, minHeight uint64) []byte {
		admission.EndRead(ctx)
		value, _ := l.counterparty.readState(ctx, key, minHeight) // The cause then stays unknown.
		return value
	})
	health := statusreport.RouteHealth{Source: l.getHealth(), Destination: l.counterparty.getHealth()}
	if statusreport.MayBeBlocked(status) && health.Destination == (statusreport.Health{}) {
		if parameters, err := l.counterparty.GetRecentParameters(ctx); err == nil {
			health.DestinationParameters = parameters.Decoded
		}
	}
	return l.newResponse(status, statusreport.Conditions{RouteHealth: health, Channel: scan}), nil
}
