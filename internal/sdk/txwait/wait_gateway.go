package txwait

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
)

var errWatchEnded = errors.New("the watch ended before the awaited state")

var streamStates = map[txstatus.State]proofrelayv1.TransactionState{
	txstatus.StateSaved:        proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED,
	txstatus.StateUndetermined: proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED,
	txstatus.StateCredited:     proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED,
}

// gatewayWatch verifies the messages of one watch at a gateway.
type gatewayWatch struct {
	*waiter
	task    *waitTask
	request *proofrelayv1.WatchTransactionRequest
	// challenge has no value once its receipt has arrived, or if none is requested.
	challenge chain.Challenge
	// latest is the last status that this watch has proven, or else the one at its start.
	latest *txstatus.Status
	// minHeight is what the client had verified, at the start of a probe, of the ledger that decides the next state.
	minHeight uint64
}

func (w *waiter) watchGateway(ctx context.Context, task *waitTask) error {
	watch := &gatewayWatch{waiter: w, task: task, latest: w.status.Load()}
	if task.isProbe {
		watch.minHeight = w.selectNextLedger(watch.latest).Tracker.GetVerifiedHeight()
	}
	watch.buildRequest()
	err := task.endpoint.WatchTransaction(ctx, watch.request, func(update *proofrelayv1.WatchTransactionResponse) error {
		return watch.handleUpdate(ctx, update)
	})
	if ctx.Err() != nil || w.getStage(watch.latest) == waitrule.Done || errors.Is(err, errUnproven) {
		return err
	}
	return suspendWatched(w.ledger, task.endpoint, cmp.Or(err, errWatchEnded))
}

func (g *gatewayWatch) buildRequest() {
	config := &g.task.runner.config
	g.request = &proofrelayv1.WatchTransactionRequest{
		LedgerId:       g.ledger.ID(),
		KnownState:     streamStates[g.latest.State],
		Until:          streamStates[g.options.Until],
		ExplainAfterMs: new(uint32(g.task.explainDelay.Milliseconds())),
	}
	if config.DefersSaved && !g.task.isProbe {
		g.request.KnownState = proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED
	} else if g.options.OnProgress == nil {
		// Nobody would see StatePending, so its message is saved.
		g.request.KnownState = max(g.request.GetKnownState(), proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING)
	}
	if g.signed == nil || g.latest.Included.Height != 0 {
		query := txquery.BuildTransactionQuery(g.ledger, g.reference)
		g.request.Id = query.GetId()
		g.request.FirstValidHeight = query.GetFirstValidHeight()
		g.request.ValidUntilHeight = query.GetValidUntilHeight()
		return
	}
	if g.request.Transaction = g.signed; config.ExpectsReceipt {
		g.challenge = chain.DrawChallenge()
		g.request.Challenge = g.challenge.Value
	}
}

func (g *gatewayWatch) handleUpdate(ctx context.Context, update *proofrelayv1.WatchTransactionResponse) error {
	if update.GetReceipt() != nil && g.challenge.Value != nil {
		g.handleReceipt(ctx, update.GetReceipt())
	}
	g.recordClaim(remote.ConvertRejection(update.GetRejection()))
	status, err := g.verifyUpdate(ctx, update)
	if err != nil {
		return err
	}
	if status != nil {
		if status.State == txstatus.StateAcknowledged {
			status.Credited = g.latest.Credited
			txquery.AddCreditBlock(ctx, g.ledger.Counterparty(), txstatus.Batch{status})
		}
		if g.getStage(status) != g.getStage(g.latest) {
			g.minHeight = 0
		}
		g.latest = status
		g.task.sendStatus(status)
	}
	if update.GetEvidence() != nil {
		return g.handleEvidence(ctx, update)
	}
	return nil
}

// handleReceipt treats an invalid receipt like none.
func (g *gatewayWatch) handleReceipt(ctx context.Context, receipt *proofrelayv1.SubmissionReceipt) {
	gateway := g.task.endpoint
	root, isValid := chain.ComputeReceiptRoot(receipt, trust.HashSubmission(&proofrelayv1.ForwardedSubmission{
		LedgerId: g.ledger.ID(), Transaction: g.signed, Challenge: g.challenge.Value,
	}))
	g.challenge.Value = nil
	if !isValid || !g.ledger.RecordReceipt(gateway, receipt, root, g.challenge.DrawTime) {
		return
	}
	g.task.sendEvent(waitrule.Event{Kind: waitrule.EventReceipt})
	if g.task.runner.config.DefersSaved && g.latest.Included.Height == 0 {
		g.task.sendStatus(&txstatus.Status{ID: g.reference.ID, State: txstatus.StatePending})
	}
	// The gateway's own claims complete the quorum. A wallet that has just signed has them, and sends no request.
	_, _ = g.ledger.NewClaimRequest(chain.GetReuseCutoff())(ctx, gateway)
	_, _ = g.ledger.Counterparty().NewClaimRequest(chain.GetReuseCutoff())(ctx, gateway.Sibling)
}

// verifyUpdate returns nil if update has no state.
func (g *gatewayWatch) verifyUpdate(ctx context.Context, update *proofrelayv1.WatchTransactionResponse) (*txstatus.Status, error) {
	switch {
	case update.GetState() < proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING:
		return nil, nil
	case update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING:
		return &txstatus.Status{ID: g.reference.ID, State: txstatus.StatePending, LastFailure: remote.ConvertRejection(update.GetRejection())}, nil
	case len(update.GetProof()) == 0:
		// It is a rejection, a non-inclusion or the result of a version 1 block.
		return nil, errUnproven
	}
	proven, err := txquery.VerifyTransferProof(ctx, g.ledger, g.task.endpoint, g.reference.ID, txquery.JoinProofs(update))
	if errors.Is(err, sdkerr.ErrUnavailable) {
		return nil, fmt.Errorf("%w: %s", errUnconfirmed, err.Error())
	}
	if err != nil {
		return nil, err
	}
	return txquery.NewProvenStatus(g.ledger, proven.ProvenTransfer), nil
}
