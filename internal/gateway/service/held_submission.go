package service

import (
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/waitrule"
)

// maxHeldBytes bounds the memory of a watch that holds a transaction. It fits a transfer.
const maxHeldBytes = 1024

// heldSubmission is a transaction that the validators of a stalled ledger did not take. If its watch failed, the wallet
// would submit it again every second until the stall ends. So a watch that can show the stall keeps the transaction, in
// the state UNKNOWN, and submits it after the next block.
type heldSubmission struct {
	signed []byte
	// height is the ledger's latest at the time of the refusal.
	height uint64
}

// canHoldSubmission reports whether the source is stalled, and the watch can send evidence of that.
func (w *Watch) canHoldSubmission(signed []byte) bool {
	header := w.ledger.Source.GetTipHeader()
	if w.explanation == nil || w.gateway.Operator == nil || header == nil || len(signed) == 0 || len(signed) > maxHeldBytes {
		return false
	}
	isOverdue := time.Now().After(waitrule.ComputeEvidenceExpiry(w.ledger.Source.Schedule(), header.CommitTime(), time.Time{}))
	return isOverdue && (checkCurrent(w.ledger) == nil || w.ledger.Follower.IsHalted())
}

// holdSubmission returns nil if the watch keeps signed, and otherwise err, the result of its submission, which may be nil.
func (w *Watch) holdSubmission(signed []byte, err error) error {
	if connect.CodeOf(err) != connect.CodeUnavailable || !w.canHoldSubmission(signed) {
		return err
	}
	w.held = &heldSubmission{signed: signed, height: w.ledger.Source.GetTipHeight()}
	return nil
}

// submitHeld submits the held transaction, if there is one and the ledger has resumed.
func (w *Watch) submitHeld() {
	if held := w.held; held != nil && w.ledger.Source.GetTipHeight() > held.height {
		if w.held = nil; w.transaction == nil && !w.isProving {
			w.submitTransaction(held.signed)
		}
	}
}
