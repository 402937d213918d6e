package service

import (
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
)

// explanation is the state of a watch that explains its wait, so that its wallet asks no other gateway.
//
// The first evidence is due at the time that the wallet has named, and is sent however little it shows. Each later one
// is due with a new state, or shortly before the previous one expires. It is sent only if it lasts longer, and has the
// destination's proofs or shows a stall. Until then the watch subscribes to what could improve it: a block, other
// operators' confirmations, or the proofs of its batch. So a watch never polls, and a batch's watches share their queries.
type explanation struct {
	// timer schedules the watch's task at dueTime.
	timer   *time.Timer
	dueTime time.Time
	// isStarted is set from the time that the wallet has named.
	isStarted bool
	// unsubscribe is nil unless the watch waits for better evidence.
	unsubscribe func()

	// defersSaved means that the client needs no SAVED before the first evidence, once it has a receipt.
	defersSaved bool

	// These describe the last evidence that was sent. ledger is nil before the first.
	ledger *mirror.Ledger
	expiry time.Time

	// These describe a saved transfer. timeoutHeight is 0 until they are read.
	timeoutHeight uint64
	saveTime      time.Time
	// provenHeight is the destination's latest header whose proofs, if it has any, were sent.
	provenHeight uint64
}

// stopWaiting cancels the timer and the subscription.
func (e *explanation) stopWaiting() {
	if e.timer != nil {
		e.timer.Stop()
	}
	if e.unsubscribe != nil {
		e.unsubscribe()
		e.unsubscribe = nil
	}
}

// checkExplanation reports whether evidence is due. From the first time on, the client gets the states that it had deferred.
func (w *Watch) checkExplanation() (isDue bool) {
	e := w.explanation
	if e == nil || time.Now().Before(e.dueTime) {
		return false
	}
	if !e.isStarted {
		e.isStarted = true
		w.knownState = max(w.sentState, min(w.knownState, statePending))
	}
	return true
}

func (w *Watch) scheduleExplanation(dueTime time.Time) {
	e := w.explanation
	e.dueTime = dueTime
	if e.timer == nil {
		e.timer = time.AfterFunc(time.Until(dueTime), w.releaseTask.Schedule)
	} else {
		e.timer.Reset(time.Until(dueTime))
	}
}

// explainWait sends the evidence that is due, and arranges its renewal.
func (w *Watch) explainWait() {
	e := w.explanation
	e.stopWaiting()
	ledger := w.selectDecidingLedger()
	// The subscription comes first, so that no change between it and the reads below is missed.
	e.unsubscribe = w.gateway.evidenceUpdates.Subscribe(ledger, w.releaseTask)
	e.dueTime = time.Time{}
	header := ledger.Source.GetTipHeader()
	if header == nil || w.sink.IsBacklogged() {
		return
	}
	evidence, expiry, showsStall := w.gateway.describeLatestBlock(ledger, header)
	isUseful := showsStall || ledger != w.ledger
	hasProofs, lacksProofs := false, false
	if ledger != w.ledger && header.Height() > e.provenHeight && (header.Height() >= e.timeoutHeight || !header.CommitTime().Before(e.saveTime)) {
		proofs := w.gateway.batchProofs.getProofs(ledger, header, w.transaction.BatchID(), w.releaseTask)
		if hasProofs, lacksProofs = proofs != nil, proofs == nil; hasProofs {
			evidence.ReceiptProof = proofs.receiptProof
			evidence.ReceiveState = proofs.receiveState
			evidence.ReceiveStateProof = proofs.receiveStateProof
			e.provenHeight = header.Height()
		}
	}
	isNew := ledger != e.ledger || expiry.After(e.expiry)
	if e.ledger == nil || hasProofs || (isUseful && isNew && !lacksProofs) {
		w.sink.SendUpdate(Update{Ledger: w.ledger, WatchTransactionResponse: &proofrelayv1.WatchTransactionResponse{
			Evidence: evidence, SourceHeight: w.ledger.Source.GetTipHeight(), DestinationHeight: w.ledger.Counterparty.Source.GetTipHeight(),
		}})
		e.ledger = ledger
		e.expiry = expiry
	}
	if hasProofs && e.provenHeight >= e.timeoutHeight {
		w.explainWait() // The refund is due, so the source decides.
	} else if delay := time.Until(expiry) - waitrule.EvidenceLeadTime; delay > 0 && !lacksProofs {
		e.stopWaiting()
		w.scheduleExplanation(time.Now().Add(delay))
	}
}

// describeLatestBlock returns the part of the evidence that all watches of ledger share, and its expiry.
func (g *Gateway) describeLatestBlock(
	ledger *mirror.Ledger, header *upstream.Header,
) (evidence *proofrelayv1.WaitEvidence, expiry time.Time, showsStall bool) {
	evidence = &proofrelayv1.WaitEvidence{LedgerId: ledger.ID(), Header: header.Encoded}
	schedule, blockTime := ledger.Source.Schedule(), header.CommitTime()
	slotTime := waitrule.GetNextSlotTime(schedule, blockTime)
	if g.Operator != nil && time.Now().After(slotTime) {
		evidence.Confirmations = g.Operator.GetTipConfirmations()
	}
	signedTime := findSignedTime(evidence.GetConfirmations(), ledger.ID(), header.Height())
	return evidence, waitrule.ComputeEvidenceExpiry(schedule, blockTime, signedTime), signedTime.After(slotTime)
}

// selectDecidingLedger returns the ledger whose next block can change the state. That is the destination of a saved
// transfer until the client has its evidence for a block at or after the timeout.
func (w *Watch) selectDecidingLedger() *mirror.Ledger {
	if w.state != stateSaved {
		return w.ledger
	}
	e := w.explanation
	if e.timeoutHeight == 0 {
		// After a failure, the evidence is of the source, and the wallet asks another gateway.
		packet, _, _ := w.transaction.ReadPacket()
		e.timeoutHeight = packet.TimeoutHeight
		e.saveTime, _ = w.ledger.Index.GetBlockTime(w.transaction.Height())
	}
	if e.provenHeight < e.timeoutHeight {
		return w.ledger.Counterparty
	}
	return w.ledger
}

// findSignedTime returns the time at which all of confirmations had no block of ledgerID above height, or zero.
func findSignedTime(confirmations []*trust.Confirmation, ledgerID string, height uint64) (signedTime time.Time) {
	for index, confirmation := range confirmations {
		if tip := trust.FindTip(confirmation.GetTips(), ledgerID); tip == nil || tip.GetHeight() > height {
			return time.Time{}
		}
		if confirmedTime := time.UnixMilli(int64(confirmation.GetTimeMs())); index == 0 || confirmedTime.Before(signedTime) {
			signedTime = confirmedTime
		}
	}
	return signedTime
}
