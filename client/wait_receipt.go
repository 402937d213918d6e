package client

import (
	"context"
	"crypto/rand"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// A receipt replaces both jobs of a wallet's second connection: it shows that other operators have the transaction,
// and it has their claims about the validator sets.

const (
	// minReceiptTimeout covers a round trip to the gateway, its batching, and a round trip between operators.
	minReceiptTimeout = 350 * time.Millisecond
	// maxReceiptTimeout keeps the connections of the copies about as evenly spaced as the submissions.
	maxReceiptTimeout = 2 * time.Second
)

// computeReceiptTimeout leaves two thirds of the time until the slot for the copy and its handshakes. It is no
// shorter, because each receipt that is merely late adds a connection to gateways that are already slow.
func computeReceiptTimeout(schedule protocol.Schedule, now time.Time) time.Duration {
	untilSlot := schedule.GetNextSlotTime(now.Add(minReceiptTimeout)).Sub(now)
	return min(max(untilSlot/3, minReceiptTimeout), maxReceiptTimeout)
}

// expectReceipt must precede the first watch.
func (w *waiter) expectReceipt() {
	if w.ledger.client.operatorIndexes != nil {
		w.receipts = make(chan struct{}, 1)
		w.receiptDeadline = time.Now().Add(computeReceiptTimeout(w.ledger.schedule, time.Now()))
	}
}

// waitUntilCopyIsDue reports false if a receipt or the inclusion has made the copy unnecessary.
func (w *waiter) waitUntilCopyIsDue(ctx context.Context, watched *Endpoint) bool {
	if w.receipts == nil || !watched.IsGateway() {
		return true
	}
	if len(w.receipts) > 0 {
		return false // The deadline may have passed too.
	}
	select {
	case <-time.After(time.Until(w.receiptDeadline)):
		return w.status.Load().Included.Height == 0
	case <-w.receipts:
	case <-ctx.Done():
	}
	return false
}

// addChallenge asks for a receipt if request submits. It returns a time at which nobody knew the challenge.
func (w *waiter) addChallenge(request *proofrelayv1.WatchTransactionRequest) bootclock.Time {
	if w.receipts != nil && len(request.GetTransaction()) > 0 {
		request.Challenge = make([]byte, trust.ChallengeSize)
		_, _ = rand.Read(request.GetChallenge()) // crypto/rand.Read never returns an error.
	}
	return bootclock.Now()
}

// recordReceipt counts the valid confirmations of receipt, also after the deadline. An invalid one is like none.
func (w *waiter) recordReceipt(
	ctx context.Context, gateway *Endpoint, request *proofrelayv1.WatchTransactionRequest, challengeTime bootclock.Time,
	receipt *proofrelayv1.SubmissionReceipt,
) {
	path, err := protocol.DecodeMerklePath(receipt.GetPath())
	root, isValidPath := path.ComputeRoot(trust.HashSubmission(&proofrelayv1.ForwardedSubmission{
		LedgerId: request.GetLedgerId(), Transaction: request.GetTransaction(), Challenge: request.GetChallenge(),
	}))
	if err != nil || !isValidPath || len(request.GetChallenge()) == 0 {
		return
	}
	var holders trust.Tally
	holders.Add(gateway.party)
	for signer, confirmation := range w.ledger.verifyConfirmations(receipt.GetConfirmations(), root) {
		holders.Add(signer)
		for _, ledger := range w.ledger.client.ledgers {
			if tip := trust.FindTip(confirmation.GetTips(), ledger.ID()); tip != nil {
				ledger.tracker.RecordClaim(signer, trust.ConvertTip(tip, challengeTime))
			}
		}
	}
	if !w.ledger.isQuorum(holders) {
		return
	}
	// The gateway's own claims complete the quorum. A wallet that has just signed has them, and sends no request.
	_, _ = w.ledger.newClaimRequest(getReuseCutoff())(ctx, gateway)
	_, _ = w.ledger.counterparty.newClaimRequest(getReuseCutoff())(ctx, gateway.sibling)
	select {
	case w.receipts <- struct{}{}:
	default:
	}
}
