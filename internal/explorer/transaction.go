package explorer

import (
	"cmp"
	"context"
	"net/http"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

var transferStates = map[lightclient.Outcome]client.State{
	lightclient.OutcomeIncluded:     client.StateSaved,
	lightclient.OutcomeCredited:     client.StateCredited,
	lightclient.OutcomeAcknowledged: client.StateAcknowledged,
	lightclient.OutcomeRefunded:     client.StateRefunded,
}

type transactionResponse struct {
	statusreport.Transaction
	// Returned is what a refund paid back: the amount, and the share of the fee that a delivery would have earned.
	Returned    protocol.Amount `json:"returned,omitzero"`
	DisplayMemo string          `json:"display_memo,omitempty"`
}

func (e *Explorer) getTransaction(request *http.Request) (*transactionResponse, error) {
	id, err := protocol.ParseHash("id", request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	for _, l := range e.ledgers {
		l.RemovePendingIfExecuted(request.Context(), id)
	}
	if err := admission.BeginRead(request.Context()); err != nil {
		return nil, err
	}
	// The caveats come first, so that they name every block that the search did not see.
	detail := "no block on this server has it, which does not prove that it failed" + e.describeSearchCaveats()
	for _, l := range e.ledgers {
		isPending, lastFailure := l.Submitter.GetStatus(id)
		status, batch, err := l.readStatus(id)
		switch {
		case err != nil:
			return nil, err
		case status != nil:
			return l.describeTransaction(request.Context(), status, batch)
		case isPending:
			pending := &client.Status{ID: id, State: client.StatePending, LastFailure: lastFailure}
			return l.newResponse(pending, statusreport.Conditions{}), nil
		}
	}
	return &transactionResponse{Transaction: statusreport.Transaction{ID: id, State: client.StateUnknown, Detail: detail}}, nil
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

// readStatus returns what the indexes have of the transaction id, and the batch of a transfer. status is nil if
// no indexed block of this ledger executed it.
func (l *ledger) readStatus(id protocol.Hash) (status *client.Status, batch *protocol.BatchHeader, err error) {
	transaction, err := l.Index.GetInclusion(id)
	if transaction == nil {
		return nil, nil, err
	}
	if err := transaction.RefreshOutcome(); err != nil {
		return nil, nil, err
	}
	details, err := transaction.ReadDetails()
	if err != nil {
		return nil, nil, err
	}
	status = &client.Status{
		ID:          id,
		State:       client.StateExecuted,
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
		status.State = transferStates[transaction.Outcome]
	}
	if status.State == client.StateSaved {
		if status.Cause = l.checkOutcomeVisible(status.Included.Height); status.Cause != nil {
			status.State = client.StateUndetermined
		}
	}
	return status, &details.Batch, nil
}

func convertMilestone(milestone *index.Milestone) client.Milestone {
	return client.Milestone(*cmp.Or(milestone, new(index.Milestone)))
}

func (l *ledger) newResponse(status *client.Status, conditions statusreport.Conditions) *transactionResponse {
	response := &transactionResponse{Transaction: *statusreport.NewTransaction(l.Source.Ledger, status, conditions)}
	response.DisplayMemo = protocol.EscapeText(status.Packet.Memo)
	if status.State == client.StateRefunded {
		response.Returned, _ = status.Packet.Amount.Add(status.Packet.Fee) // The sender once held this sum.
	}
	return response
}

// describeTransaction replaces "waiting for a relayer" wherever a relayer could not help.
func (l *ledger) describeTransaction(
	ctx context.Context, status *client.Status, batch *protocol.BatchHeader,
) (_ *transactionResponse, err error) {
	var scan *statusreport.ChannelScan
	if status.State == client.StateSaved {
		if scan, err = l.inspectSavedTransfer(ctx, status, batch); err != nil {
			return nil, err
		}
	}
	if status.Declined || status.State == client.StateRefunded {
		if status.Decline, err = l.findDecline(ctx, status.ID); err != nil {
			return nil, err
		}
	}
	health := statusreport.RouteHealth{Source: l.getHealth(), Destination: l.counterparty.getHealth()}
	if statusreport.MayBeBlocked(status) && health.Destination == (statusreport.Health{}) {
		if parameters, err := l.counterparty.GetRecentParameters(ctx); err == nil {
			health.DestinationParameters = parameters.Decoded
		}
	}
	return l.newResponse(status, statusreport.Conditions{RouteHealth: health, Channel: scan}), nil
}

// findDecline returns nil unless the destination declined the transfer id before its timeout.
func (l *ledger) findDecline(ctx context.Context, id protocol.Hash) (*protocol.Decline, error) {
	transaction, err := l.Index.GetTransaction(id)
	if transaction == nil {
		return nil, err
	}
	if err := transaction.RefreshOutcome(); err != nil {
		return nil, err
	}
	declined, err := transaction.FindDecline()
	if declined == nil {
		return nil, err
	}
	admission.EndRead(ctx)
	return l.ProveDecline(ctx, declined).Decline, nil
}
