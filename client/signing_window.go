package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// minWindowRemainder is the time that signing and submitting get before a window's last block.
const minWindowRemainder = 4 * time.Second

// inclusionBlockCount is one block for a payment, and one for a transaction that must execute before it.
const inclusionBlockCount = 2

// WindowOptions must be equal in all processes that can sign one payment.
type WindowOptions struct {
	// Validity is the length of a window, at most protocol.MaxValidity. Zero selects DefaultValidity.
	Validity time.Duration
	// Timeout counts from the end of the window. Zero selects DefaultTimeout.
	Timeout time.Duration
}

// SigningWindow builds payments for a payer that may have lost the record of its earlier transactions.
//
// A ledger's heights are divided into consecutive windows. Every field that the SDK chooses derives from the
// window's first block, so all processes sign the same bytes for a payment, and the ledger executes those once.
// The transactions of earlier windows have expired. A payment is therefore never repeated if the caller has
// searched every block up to StartHeight for it, whatever is still in a pool or withheld by an endpoint.
//
// It is not safe for concurrent use.
type SigningWindow struct {
	// StartHeight is the ValidUntilHeight of the previous window. It is finalized.
	StartHeight      uint64
	ValidUntilHeight uint64

	ledger     *Ledger
	options    WindowOptions
	header     *lightclient.Header
	summary    *protocol.BlockSummary
	parameters *protocol.LedgerParameters
	// timeoutHeight is zero until the first transfer, because a send must not depend on the other ledger.
	timeoutHeight uint64
}

// GetSigningWindow returns the window of the tip, or waits for the next if it is about to end. After a
// governance operation or an upgrade, the error matches ErrUnavailable until the next window.
func (l *Ledger) GetSigningWindow(ctx context.Context, options WindowOptions) (*SigningWindow, error) {
	options.Validity = cmp.Or(options.Validity, DefaultValidity)
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	if options.Validity < 0 || options.Validity > protocol.MaxValidity {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "validity", options.Validity, "expected 0 to %s",
			protocol.MaxValidity)
	}
	if err := validateTimeout(options.Timeout); err != nil {
		return nil, err
	}
	blockCount := l.countWindowBlocks(options)
	minRemainingCount := min(l.schedule.CountBlocks(minWindowRemainder)+inclusionBlockCount, blockCount/2)
	for {
		tip, err := l.getRecentTip(ctx)
		if err != nil {
			return nil, err
		}
		height := tip.header.Height()
		w := &SigningWindow{ValidUntilHeight: l.ComputeWindowEnd(height+1, options), ledger: l, options: options, parameters: tip.value}
		w.StartHeight = l.ComputeWindowStart(height+1, options)
		if w.ValidUntilHeight-height >= minRemainingCount {
			if err := w.loadStartBlock(ctx); err != nil {
				return nil, err
			}
			return w, nil
		}
		if _, err := l.WaitForBlock(ctx, w.ValidUntilHeight-1); err != nil {
			return nil, err
		}
	}
}

func (l *Ledger) countWindowBlocks(options WindowOptions) uint64 {
	blockCount := l.schedule.CountBlocks(cmp.Or(options.Validity, DefaultValidity))
	return min(blockCount, protocol.GetMaxValidityBlocks(l.schedule.BlockInterval))
}

// ComputeWindowEnd returns the ValidUntilHeight of the only window whose transactions the block at height can execute.
func (l *Ledger) ComputeWindowEnd(height uint64, options WindowOptions) uint64 {
	blockCount := l.countWindowBlocks(options)
	return (height+blockCount-2)/blockCount*blockCount + 1
}

// ComputeWindowStart returns the StartHeight of the window that ComputeWindowEnd selects.
func (l *Ledger) ComputeWindowStart(height uint64, options WindowOptions) uint64 {
	end := l.ComputeWindowEnd(height, options)
	return end - min(end, l.countWindowBlocks(options))
}

// loadStartBlock also proves that w.parameters are those of StartHeight. No endpoint proves an old state, but
// only a governance operation changes them.
func (w *SigningWindow) loadStartBlock(ctx context.Context) error {
	tip, tipSummary, err := w.ledger.GetSummary(ctx)
	if err != nil {
		return err
	}
	w.header, w.summary, err = w.ledger.getSummaryAt(ctx, w.StartHeight)
	if IsHistoryMissing(err) {
		return w.newClosedError("the endpoints lack blocks")
	} else if err != nil {
		return err
	}
	if tipSummary.GovernanceSequence != w.summary.GovernanceSequence || tip.Trailer.Version() != w.header.Trailer.Version() {
		return w.newClosedError("governance has changed the ledger")
	}
	return nil
}

func (w *SigningWindow) newClosedError(cause string) error {
	return fmt.Errorf("%w: signing on %s resumes at height %d, because %s since height %d",
		ErrUnavailable, w.ledger.ID(), w.ValidUntilHeight, cause, w.StartHeight)
}

// DerivePaymentNonce returns the nonce of the transactions that a SigningWindow builds for paymentID.
func DerivePaymentNonce(paymentID string) protocol.Nonce {
	digest := protocol.HashBytes([]byte("proofrelay/payout-nonce/v1/" + paymentID))
	return protocol.Nonce(digest[:])
}

// BuildSend returns a payment within the ledger, for Sign or SignWith. paymentID is the caller's idempotency key.
// request.Validity is not used.
func (w *SigningWindow) BuildSend(ctx context.Context, paymentID string, request PaymentRequest) (*protocol.Transaction, error) {
	send, err := w.ledger.BuildSend(ctx, request)
	if err == nil {
		err = w.checkFee(request, send.Fee)
	}
	if err != nil {
		return nil, w.confirmRefusal(ctx, err, request.Denom, false)
	}
	return w.buildTransaction(paymentID, send), nil
}

// BuildTransfer is BuildSend for a payment to the other ledger, which must be reachable. It uses channel 0.
func (w *SigningWindow) BuildTransfer(
	ctx context.Context, paymentID string, request PaymentRequest,
) (_ *protocol.Transaction, err error) {
	if w.timeoutHeight == 0 {
		if w.timeoutHeight, err = w.computeTimeoutHeight(ctx); err != nil {
			return nil, err
		}
	}
	transfer, err := w.ledger.BuildTransfer(ctx, TransferRequest{PaymentRequest: request, TimeoutHeight: w.timeoutHeight})
	if err == nil {
		err = w.checkFee(request, transfer.Fee)
	}
	if err != nil {
		return nil, w.confirmRefusal(ctx, err, request.Denom, true)
	}
	return w.buildTransaction(paymentID, transfer), nil
}

// confirmRefusal reports an unknown denom only if confirmed parameters lack it. Signing may read one endpoint's tip,
// and a payer gives up on such a payment.
func (w *SigningWindow) confirmRefusal(ctx context.Context, refusal error, denom string, isTransfer bool) (err error) {
	if protocol.GetRejectionCode(refusal) != protocol.CodeUnknownDenom || w.parameters.FindDenom(denom) == nil {
		return refusal
	}
	if isTransfer {
		_, err = w.ledger.counterparty.GetMinimumFee(ctx, w.ledger.Route().ConvertDenom(denom))
	}
	return cmp.Or(err, fmt.Errorf("%w: the endpoints disagree about denom %q", ErrUnavailable, denom))
}

// checkFee fails if fee is a minimum fee of the current tip that differs from the window's.
func (w *SigningWindow) checkFee(request PaymentRequest, fee protocol.Amount) error {
	if denom := w.parameters.FindDenom(request.Denom); denom == nil || fee != cmp.Or(request.Fee, denom.MinimumFee) {
		return w.newClosedError("governance has changed denom " + request.Denom)
	}
	return nil
}

func (w *SigningWindow) buildTransaction(paymentID string, operation protocol.Operation) *protocol.Transaction {
	return &protocol.Transaction{
		NetworkID:        w.header.Trailer.NetworkID,
		LedgerID:         w.ledger.ID(),
		Nonce:            DerivePaymentNonce(paymentID),
		ValidUntilHeight: w.ValidUntilHeight,
		Operation:        operation,
	}
}

// computeTimeoutHeight extrapolates from the destination's block that the light client had at StartHeight. It
// uses the times that block hashes cover, because commit times differ between endpoints.
func (w *SigningWindow) computeTimeoutHeight(ctx context.Context) (uint64, error) {
	destination := w.ledger.counterparty
	clientTime := destination.schedule.GenesisTime
	if w.summary.ClientHeight > 0 {
		header, err := destination.GetHeader(ctx, w.summary.ClientHeight)
		if IsHistoryMissing(err) {
			return 0, fmt.Errorf("%w: signing transfers needs a relayer, because the light client on %s was at pruned height %d",
				ErrUnavailable, w.ledger.ID(), w.summary.ClientHeight)
		} else if err != nil {
			return 0, err
		}
		clientTime = header.Time()
	}
	duration := max(w.header.Time().Sub(clientTime), 0) + w.options.Validity + w.options.Timeout
	timeoutHeight := w.summary.ClientHeight + 1 + destination.schedule.CountBlocks(duration)
	timeoutHeight = destination.limitTimeoutHeight(timeoutHeight, w.summary.ClientHeight)
	minHeight, err := destination.ComputeTimeoutHeight(ctx, (w.options.Timeout+1)/2)
	if err != nil {
		return 0, err
	}
	if timeoutHeight < minHeight {
		return 0, w.newClosedError("a stall has used over half of the transfer timeout")
	}
	return timeoutHeight, nil
}
