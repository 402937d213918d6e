package txwait

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/protocol"
)

// queryQuorumStatus returns the status that a quorum gives. An error ends the wait.
func (w *waiter) queryQuorumStatus(ctx context.Context) (*txstatus.Status, error) {
	status, err := w.queryOwnLedger(ctx)
	if err != nil || w.getStage(status) != waitrule.AwaitingInclusion || w.reference.LedgerID() != "" {
		return status, err
	}
	// One endpoint's false StatePending may have led FindStatus, and so the caller, to this ledger.
	other := w.ledger.Counterparty()
	if found, err := txquery.GetInclusion(ctx, other, txstatus.Reference{ID: w.reference.ID}); err == nil && found.Included.Height != 0 {
		return status, protocol.Rejectf(protocol.CodeWrongLedger, "id", w.reference.ID, "was executed by ledger %s", other.ID())
	}
	return status, nil
}

func (w *waiter) queryOwnLedger(ctx context.Context) (*txstatus.Status, error) {
	status, err := w.queryStatus(ctx)
	if err == nil && w.getStage(status) == waitrule.AwaitingInclusion {
		status, err = w.checkExpiry(ctx, status)
	}
	if errors.Is(err, sdkerr.ErrUnavailable) || w.getStage(status) == waitrule.Done {
		return status, nil
	}
	return status, err
}

// queryStatus returns a status with every error.
func (w *waiter) queryStatus(ctx context.Context) (*txstatus.Status, error) {
	known := w.status.Load()
	// Only a query can give StateNotIncluded, so a wait that goes as expected verifies no signature.
	if w.signed != nil && known.Included.Height == 0 {
		if err := txstatus.CheckSignatures(w.signed); err != nil {
			return known, err
		}
	}
	var submitErr, err error
	status := new(*known)
	switch {
	case known.Included.Height != 0:
		err = txquery.RefreshBatch(ctx, w.ledger, txstatus.Batch{status})
	case w.options.Until == txstatus.StateSaved:
		submitErr = w.confirmRejection(ctx)
		status, err = txquery.GetInclusion(ctx, w.ledger, w.reference)
	default:
		submitErr = w.confirmRejection(ctx)
		status, err = txquery.GetStatus(ctx, w.ledger, w.reference)
	}
	switch {
	case err != nil:
		return known, err
	case status.ID != w.reference.ID || status.State == txstatus.StateConflict:
		return known, &replacedError{status}
	case txstatus.IsOutcomeLost(status):
		return status, status.Cause
	case w.getStage(status) != waitrule.AwaitingInclusion || protocol.GetRejectionCode(submitErr) == protocol.CodeExpired:
		return status, nil
	case status.Cause != nil && mayFollowExecution(submitErr) && !w.hasUnusedSequence(ctx):
		return status, status.Cause
	case claimsUsedSequence(submitErr):
		// The lookup is older than the rejection. One that proves the use finds the execution, or gives StateNotIncluded.
		return status, nil
	default:
		return status, submitErr
	}
}

// claimsUsedSequence reports whether rejection says that a block has used the transaction's account sequence. Only the
// reason tells that from a gap, and it has this prefix in every release.
func claimsUsedSequence(rejection error) bool {
	details, isRejection := errors.AsType[*protocol.Rejection](rejection)
	return isRejection && details.Code == protocol.CodeWrongSequence && strings.HasPrefix(details.Reason, "is used")
}

// confirmRejection returns the failure of Submit or its rejection. Each watch submits too, so without a claim to
// check, this would only ask every endpoint of a stalled ledger.
func (w *waiter) confirmRejection(ctx context.Context) error {
	if w.signed == nil || !w.hasUnprovenClaim.Load() || w.submitWithPredecessors(ctx) {
		return nil
	}
	rejections, err := w.ledger.Submit(ctx, w.signed)
	if err != nil {
		return err
	}
	if w.recordClaim(rejections[0]); txstatus.IsPaymentIDClaim(protocol.GetRejectionCode(rejections[0])) {
		return nil // Only the proof of the winner ends the wait.
	}
	return rejections[0]
}

// mayFollowExecution reports whether validators also give rejection for an unexpired transaction that they
// have executed.
func mayFollowExecution(rejection error) bool {
	code := protocol.GetRejectionCode(rejection)
	return code == protocol.CodeWrongSequence || code == protocol.CodeObsoleteVersion
}

// hasUnusedSequence reports whether the account's proven sequence rules out that a block has executed the transaction.
func (w *waiter) hasUnusedSequence(ctx context.Context) bool {
	transaction := txstatus.DecodeTransaction(w.reference)
	if transaction == nil || transaction.Sequence == nil {
		return false
	}
	nextSequence, err := w.ledger.GetAccountSequence(ctx, transaction.Sender())
	return err == nil && nextSequence <= transaction.Sequence.Number
}

// checkExpiry fails if the transaction has expired and no later query can give StateNotIncluded.
func (w *waiter) checkExpiry(ctx context.Context, status *txstatus.Status) (*txstatus.Status, error) {
	validUntilHeight := w.reference.ValidUntilHeight
	hasCompleteReference := w.reference.LedgerID() != ""
	if validUntilHeight == 0 || (hasCompleteReference && !status.HistoryIncomplete) {
		return status, nil
	}
	tip, err := w.ledger.GetTip(ctx)
	if err != nil || tip.Height() <= validUntilHeight {
		return status, err
	}
	// The status must be from after the expiry, or it could miss an inclusion in the last block.
	switch status, err = w.queryStatus(ctx); {
	case err != nil || w.getStage(status) != waitrule.AwaitingInclusion:
		return status, err
	case status.HistoryIncomplete:
		return status, status.Cause
	case hasCompleteReference:
		return status, nil
	default:
		return status, fmt.Errorf("height %d of %s has passed, but %w", validUntilHeight, w.ledger.ID(), sdkerr.ErrIncompleteReference)
	}
}

// QueryOnce runs the periodic query of a wait for reference, and returns the error with which it would end that wait.
func QueryOnce(ctx context.Context, l *chain.Ledger, reference txstatus.Reference) error {
	w := &waiter{ledger: l, reference: reference}
	w.status.Store(&txstatus.Status{ID: reference.ID, State: txstatus.StateUnknown})
	_, err := w.queryQuorumStatus(ctx)
	return err
}
