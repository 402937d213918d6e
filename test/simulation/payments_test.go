package simulation_test

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

// The checks of payment IDs compare two records. One has what the payers signed and what they claimed. The other has
// the IDs of the transactions that the finalized blocks executed, and the outcomes of their packets. Neither comes
// from the payment log, its index or the PaymentsRecorded events.

type outcome string

const (
	outcomeSaved     = outcome(payout.StateSaved)
	outcomePaid      = outcome(payout.StatePaid)
	outcomeRefunded  = outcome(payout.StateRefunded)
	outcomeCancelled = outcome(payout.StateCancelled)
	// outcomeConflict means that a payment other than the row used its ID.
	outcomeConflict outcome = "conflict"
	outcomeUnused   outcome = "unused"
)

// claim is what a payer has reported about the ID of a row.
type claim struct {
	payerName   string
	sourceIndex int
	row         row
	outcome     outcome
	// transactionID is zero if the payer named none.
	transactionID protocol.Hash
	// isAboutRow means that the outcome is that of the row as the payer has it, and not of whichever payment used the ID.
	isAboutRow   bool
	unusedHeight uint64
}

func (c claim) String() string {
	return fmt.Sprintf("%s saw %s with amount %d as %s (transaction %.8s, unused height %d)",
		c.payerName, c.row.id, c.row.amount, c.outcome, c.transactionID, c.unusedHeight)
}

// execution is a payer's transaction in a finalized block.
type execution struct {
	*protocol.Transaction
	id        protocol.Hash
	height    uint64
	outcome   outcome
	isSettled bool
}

func (e *execution) String() string {
	if e == nil {
		return "no transaction with that ID"
	}
	amount, _ := e.getCost()
	return fmt.Sprintf("transaction %.8s with amount %s at height %d as %s", e.id, amount, e.height, e.outcome)
}

func (r *recorder) addSignedPayment(payerName string, id protocol.Hash, transaction *protocol.Transaction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.signedPayments[id] = transaction
	r.logger.Info(fmt.Sprintf("%s signs %.8s, a %s with payment ID %s", payerName, id, transaction.Operation.Kind(), transaction.PaymentID))
}

func (p *payer) recordClaim(added claim) {
	added.payerName = p.name
	added.sourceIndex = p.sourceIndex
	r := p.cluster.recorder
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.claims[added] {
		r.claims[added] = true
		r.logger.Info(fmt.Sprintf("%s sees %s (payment ID %s) as %s", p.name, added.row.id, protocol.DerivePaymentID(added.row.id), added.outcome))
	}
}

func (p *payer) recordStatus(subject row, status *client.Status, isAboutRow bool) {
	if status.UnusedHeight != 0 {
		p.recordClaim(claim{row: subject, outcome: outcomeUnused, unusedHeight: status.UnusedHeight})
	}
	added := claim{row: subject, outcome: outcomeSaved, transactionID: status.ID, isAboutRow: isAboutRow}
	switch {
	case status.Included.Height == 0:
		return
	case status.State == client.StateExecuted || isCredited(status.State):
		added.outcome = outcomePaid
	case status.State == client.StateRefunded:
		added.outcome = outcomeRefunded
	case status.State == client.StateCancelled:
		added.outcome = outcomeCancelled
	}
	p.recordClaim(added)
}

// checkFreshness requires that a replayed attestation does not pass for a current one. A fault can make an honest endpoint lag.
func (p *payer) checkFreshness(status *client.Status, startOffset time.Duration) {
	r := p.cluster.recorder
	if status.Included.Height != 0 || p.cluster.plan.hasFault(startOffset, r.getOffset(), nil) {
		return
	}
	if next := r.getBlock(p.source.ID(), status.UnusedHeight+1); !next.hash.IsZero() && next.decisionOffset < startOffset-time.Second {
		r.reportViolation(ruleClaim, "%s began at %.3f and saw an ID as unused at height %d, whose successor was decided at %.3f",
			p.name, startOffset.Seconds(), status.UnusedHeight, next.decisionOffset.Seconds())
	}
}

type packetKey struct {
	protocol.BatchID
	index int
}

// readEvents visits the events of the given kinds in all finalized blocks.
func readEvents(ctx context.Context, ledger *client.Ledger, visit func(height uint64, event protocol.Event), kinds ...protocol.EventKind) error {
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	for block, err := range ledger.ReadEvents(ctx, 1, tip.Height(), kinds...) {
		if err != nil {
			return err
		}
		for _, event := range block.Events {
			visit(block.Height(), event)
		}
	}
	return nil
}

// readExecutions returns the payers' transactions that source has executed, in order. A transfer is paid if the
// destination has credited it, and refunded if the source has.
func (c *cluster) readExecutions(ctx context.Context, source *client.Ledger) (executions []*execution, _ error) {
	packets := make(map[packetKey]*execution)
	addExecution := func(height uint64, included protocol.IncludedTransaction) {
		added := &execution{c.recorder.signedPayments[included.ID], included.ID, height, outcomePaid, included.Kind != protocol.OperationTransfer}
		switch {
		case added.Transaction == nil:
			return
		case included.Kind == protocol.OperationTransfer:
			added.outcome = outcomeSaved
			packets[packetKey{included.BatchID, included.PacketIndex}] = added
		case included.Kind == protocol.OperationCancelPayment:
			added.outcome = outcomeCancelled
		}
		executions = append(executions, added)
	}
	visitPackets := func(batch protocol.BatchHeader, bitmap protocol.Bitmap, visit func(*execution)) {
		for key, sent := range packets {
			if key.BatchID == batch.BatchID && bitmap.IsSet(key.index) {
				visit(sent)
			}
		}
	}
	visitEvent := func(height uint64, event protocol.Event) {
		switch event := event.(type) {
		case *protocol.TransactionsIncluded:
			for _, included := range event.Transactions {
				addExecution(height, included)
			}
		case *protocol.BatchSettled:
			visitPackets(event.Batch, event.Acknowledged, func(sent *execution) { sent.isSettled = true })
			visitPackets(event.Batch, event.Refunded, func(sent *execution) { sent.isSettled, sent.outcome = true, outcomeRefunded })
		case *protocol.BatchReceived:
			visitPackets(event.Batch, event.Credited, func(sent *execution) { sent.outcome = outcomePaid })
		}
	}
	sourceErr := readEvents(ctx, source, visitEvent, protocol.EventTransactionsIncluded, protocol.EventBatchSettled)
	destinationErr := readEvents(ctx, source.Counterparty(), visitEvent, protocol.EventBatchReceived)
	return executions, errors.Join(sourceErr, destinationErr)
}

// getCost returns the amount that an execution pays, and what it has taken from the sender in the end.
func (e *execution) getCost() (amount, cost protocol.Amount) {
	var payment protocol.Payment
	switch operation := e.Operation.(type) {
	case *protocol.Transfer:
		payment = operation.Payment
	case *protocol.Send:
		payment = operation.Payment
	case *protocol.CancelPayment:
		payment.Fee = operation.Fee
	}
	cost, _ = payment.Fee.Add(payment.Amount)
	if e.outcome == outcomeRefunded {
		deliveryShare, _ := payment.Fee.DivMod(3)
		cost, _ = payment.Fee.Sub(deliveryShare)
	}
	return payment.Amount, cost
}

// waitForPayments sets the executions of each account, once none of its transfers is in flight or settlementTimeout has passed.
func (c *cluster) waitForPayments(ctx context.Context, sdk *client.Client) (err error) {
	deadline := time.Now().Add(settlementTimeout)
	for _, payer := range c.plan.accounts {
		for isInFlight := true; isInFlight && time.Now().Before(deadline); time.Sleep(blockIntervals[payer.sourceIndex]) {
			if c.executions[payer.sourceIndex], err = c.readExecutions(ctx, sdk.Ledgers()[payer.sourceIndex]); err != nil {
				return err
			}
			isInFlight = false
			for _, executed := range c.executions[payer.sourceIndex] {
				isInFlight = isInFlight || !executed.isSettled
			}
		}
	}
	return nil
}

// checkPayments checks each account's executions, its proven balance and its payers' claims.
func (c *cluster) checkPayments(ctx context.Context, sdk *client.Client) error {
	for _, payer := range c.plan.accounts {
		source := sdk.Ledgers()[payer.sourceIndex]
		balances, err := source.GetBalances(ctx, c.plan.deriveKey(accountName).Address())
		if err != nil {
			return err
		}
		total := balances.GetAmount(getNativeDenom(source))
		winners := make(map[protocol.PaymentID]*execution)
		for _, executed := range c.executions[payer.sourceIndex] {
			_, cost := executed.getCost()
			total, _ = total.Add(cost)
			if winner := winners[executed.PaymentID]; winner != nil {
				c.recorder.reportViolation(ruleOncePerID, "%s executed %.8s at height %d and %.8s at height %d, both with payment ID %s",
					source.ID(), winner.id, winner.height, executed.id, executed.height, executed.PaymentID)
				continue
			}
			winners[executed.PaymentID] = executed
		}
		if total != protocol.NewAmount(initialBalance) {
			c.recorder.reportViolation(ruleOneOutcome, "the balance and the payments of %s on %s add up to %s, expected %d", accountName, source.ID(), total, initialBalance)
		}
		for reported := range c.recorder.claims {
			if winner := winners[protocol.DerivePaymentID(reported.row.id)]; reported.sourceIndex == payer.sourceIndex && !reported.isTrue(winner) {
				c.recorder.reportViolation(ruleClaim, "%s, but the blocks have %s", reported, winner)
			}
		}
	}
	return nil
}

// isTrue takes the execution that used the claim's ID, or nil.
func (c claim) isTrue(winner *execution) bool {
	if c.outcome == outcomeUnused || winner == nil {
		return c.outcome == outcomeUnused && (winner == nil || winner.height > c.unusedHeight)
	}
	amount, _ := winner.getCost()
	isConflict := winner.outcome != outcomeCancelled && amount != protocol.NewAmount(c.row.amount)
	switch {
	case !c.transactionID.IsZero() && c.transactionID != winner.id, c.isAboutRow && isConflict:
		return false
	case c.outcome == outcomeConflict:
		return isConflict
	case c.outcome == outcomeSaved:
		return winner.Operation.Kind() == protocol.OperationTransfer
	default:
		return c.outcome == winner.outcome
	}
}
