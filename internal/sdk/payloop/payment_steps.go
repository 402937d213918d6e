package payloop

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// This file has the decisions of the payment loop, as pure functions. They keep two invariants.
//
//   - A payment changes its payment ID only once a claim has used the previous one, so signing and submitting again are
//     always safe.
//   - A payment ends only on evidence: the proof of the transaction that used its ID or, after a rejection, a quorum's
//     attestation that the ID is still unused.

// resubmitBlockCount is the number of blocks after which an accepted transaction may have been dropped. The first
// block after a submission may have been proposed before it.
const resubmitBlockCount = 2

// paymentStep is what a payment needs next.
type paymentStep int

const (
	// stepSign signs a new transaction and submits it.
	stepSign paymentStep = iota
	stepSubmit
	// stepFind looks up the ID after the next block.
	stepFind
	// stepRefresh queries the outcome of the transfer that used the ID.
	stepRefresh
	// stepResolve looks up all slots of the request's text, and submits the claims or cancels that it needs.
	stepResolve
	stepFinish
)

// paymentProgress is what is known of one payment.
type paymentProgress struct {
	content protocol.PaymentContent
	// hasFixedFee and hasFixedTimeout mean that the caller chose the value, so that signing again does not change it.
	hasFixedFee, hasFixedTimeout bool

	// status is that of the transaction that used the ID, once it has an Included height.
	status *txstatus.Status
	// validUntilHeight is that of the latest signed transaction, or 0 if there is none.
	validUntilHeight uint64
	// submitHeight is the tip at the latest submission that endpoints answered, or 0.
	submitHeight uint64
	// rejection is the result of that submission, or the reason for which signing failed. It ends the payment only once
	// the ID is unused at rejectionHeight, since the transaction that used the ID may be its cause.
	rejection       error
	rejectionHeight uint64
	// failure is set if the request is invalid, or the blocks that would prove its result are missing.
	failure error
}

func (p *paymentProgress) isUsed() bool { return p.status.Included.Height != 0 }

// decideStep is that of paymentProgress, unless the text of p needs a resolution.
func (p *payment) decideStep(tipHeight uint64, until txstatus.State) (paymentStep, error) {
	if p.needsResolution() {
		return stepResolve, nil
	}
	return p.paymentProgress.decideStep(tipHeight, until)
}

// decideStep returns the next step at tipHeight and, with stepFinish, the payment's error.
func (p *paymentProgress) decideStep(tipHeight uint64, until txstatus.State) (paymentStep, error) {
	switch {
	case p.failure != nil:
		return stepFinish, p.failure
	case p.isUsed() && p.content.ConflictsWith(txstatus.GetContent(p.status)):
		return stepFinish, txstatus.NewConflictError(p.status)
	case p.isUsed() && p.status.State.HasReached(until):
		return stepFinish, nil
	case p.isUsed():
		return stepRefresh, nil
	}
	code := protocol.GetRejectionCode(p.rejection)
	isStale := code == protocol.CodeExpired || (code == protocol.CodeFeeTooLow && !p.hasFixedFee) ||
		(code == protocol.CodeTimeoutPassed && !p.hasFixedTimeout)
	isRetryable := errors.Is(p.rejection, sdkerr.ErrUnavailable)
	isPermanent := p.rejection != nil && !isStale && !isRetryable && !txstatus.IsPaymentIDClaim(code)
	switch {
	case isPermanent && p.status.UnusedHeight >= p.rejectionHeight:
		return stepFinish, p.rejection
	case isPermanent, isStale && tipHeight <= p.submitHeight:
		return stepFind, nil
	case isStale || tipHeight >= p.validUntilHeight:
		return stepSign, nil
	case isRetryable || p.submitHeight == 0 || tipHeight >= p.submitHeight+resubmitBlockCount:
		return stepSubmit, nil
	default:
		return stepFind, nil
	}
}
