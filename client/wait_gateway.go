package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client/internal/wait"
	"github.com/proofrelay/proofrelay/internal/bootclock"
)

var errWatchEnded = errors.New("the watch ended before the awaited state")

var streamStates = map[State]proofrelayv1.TransactionState{
	StateSaved:        proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED,
	StateUndetermined: proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED,
	StateCredited:     proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED,
}

func (w *waiter) watchGateway(ctx context.Context, gateway *Endpoint, isReplacement bool, observer watchObserver) error {
	if isReplacement {
		needsQuery, err := w.probeGateway(ctx, gateway)
		if err != nil {
			return w.ledger.suspendWatched(gateway, err)
		}
		observer.ReportAnswer(needsQuery)
	}
	latest := w.status.Load()
	request := w.buildWatchRequest(latest)
	challengeTime := w.addChallenge(request)
	hasReceipt := false
	err := gateway.watchTransaction(ctx, request, func(update *proofrelayv1.WatchTransactionResponse) error {
		if receipt := update.GetReceipt(); receipt != nil && !hasReceipt {
			hasReceipt = true
			w.recordReceipt(ctx, gateway, request, challengeTime, receipt)
		}
		w.recordClaim(convertRejection(update.GetRejection()))
		status, err := w.verifyUpdate(ctx, gateway, update)
		if status == nil {
			return err
		}
		if status.State == StateAcknowledged {
			status.Credited = latest.Credited
			w.ledger.counterparty.addCreditBlock(ctx, batchStatuses{status})
		}
		latest = status
		observer.ReportStatus(status)
		return nil
	})
	if ctx.Err() != nil || w.getStage(latest) == wait.Done || errors.Is(err, wait.ErrUnproven) {
		return err
	}
	return w.ledger.suspendWatched(gateway, cmp.Or(err, errWatchEnded))
}

// probeGateway asks for the tip that decides the next state, since a watch is silent until it has a new state.
func (w *waiter) probeGateway(ctx context.Context, gateway *Endpoint) (needsQuery bool, err error) {
	status := w.status.Load()
	if w.getStage(status) == wait.AwaitingCredit {
		gateway = gateway.sibling
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	ledger := w.selectNextLedger(status)
	verifiedHeight := ledger.tracker.GetVerifiedHeight()
	tip, err := ledger.downloadGatewayTip(ctx, gateway, bootclock.Now(), true)
	if err == nil && tip.GetHeight() < verifiedHeight {
		// The answer of a stale gateway must not end the watch at one that is merely late.
		err = fmt.Errorf("height is %d, expected at least the verified %d", tip.GetHeight(), verifiedHeight)
	}
	return err == nil && w.isPastLastHeight(status, tip.GetHeight()), err
}

func (w *waiter) buildWatchRequest(known *Status) *proofrelayv1.WatchTransactionRequest {
	request := &proofrelayv1.WatchTransactionRequest{
		LedgerId:   w.ledger.ID(),
		KnownState: streamStates[known.State],
		Until:      streamStates[w.options.Until],
	}
	if w.options.OnProgress == nil {
		// Nobody would see StatePending, so its message is saved.
		request.KnownState = max(request.KnownState, proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING)
	}
	if w.signed != nil && known.Included.Height == 0 {
		request.Transaction = w.signed
		return request
	}
	query := newAbsenceTally(w.ledger, w.reference).buildQuery()
	request.Id = query.GetId()
	request.FirstValidHeight = query.GetFirstValidHeight()
	request.ValidUntilHeight = query.GetValidUntilHeight()
	return request
}

// verifyUpdate returns nil if update has no state.
func (w *waiter) verifyUpdate(
	ctx context.Context, gateway *Endpoint, update *proofrelayv1.WatchTransactionResponse,
) (*Status, error) {
	switch {
	case update.GetState() < proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING:
		return nil, nil
	case update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING:
		return &Status{ID: w.reference.ID, State: StatePending, LastFailure: convertRejection(update.GetRejection())}, nil
	case len(update.GetProof()) == 0:
		// It is a rejection, a non-inclusion or the result of a version 1 block.
		return nil, wait.ErrUnproven
	}
	proven, err := w.ledger.verifyTransferProof(ctx, gateway, w.reference.ID, joinProofs(update))
	if errors.Is(err, ErrUnavailable) {
		return nil, wait.ErrUnconfirmed
	}
	if err != nil {
		return nil, err
	}
	return w.ledger.newProvenStatus(proven.ProvenTransfer), nil
}
