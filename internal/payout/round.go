package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// These bound the transactions that wait for a block. Each one that a block leaves out costs a status request,
// so a round signs only what a quarter of a default ledger's block holds.
const (
	maxSignedPerSecond = 10_000
	maxSignedCount     = 20_000
)

// transientCodes are the rejections that time resolves, by inclusion or by expiry and a replacement.
var transientCodes = []protocol.Code{
	protocol.CodeDuplicate, protocol.CodeExpired, protocol.CodeTimeoutPassed, protocol.CodeFeeTooLow,
	protocol.CodeOverloaded, protocol.CodeUpgradePending, protocol.CodeObsoleteVersion,
}

// selectEntries returns the entries in one of states that have no Failure.
func (p *payer) selectEntries(states ...State) (selected []*Entry) {
	for _, entry := range p.entries {
		if entry.Failure == nil && slices.Contains(states, entry.State) {
			selected = append(selected, entry)
		}
	}
	return selected
}

// runRound depends only on what the journal has, so the first round after a crash is like any other.
func (p *payer) runRound(ctx context.Context) error {
	signErr := p.signAndStore(ctx)
	if signErr != nil && !errors.Is(signErr, client.ErrUnavailable) {
		return signErr
	}
	// An overloaded ledger refuses submissions, but still answers about the earlier ones.
	rejections, submitErr := p.submitSigned(ctx)
	tip, err := p.Ledger.GetTip(ctx)
	if err == nil {
		tip, err = p.Ledger.WaitForBlock(ctx, tip.Height())
	}
	if err != nil {
		return err
	}
	return cmp.Or(p.storeStatuses(ctx, tip.Height(), rejections), submitErr, signErr)
}

func (p *payer) signAndStore(ctx context.Context) (signErr error) {
	limit := min(maxSignedCount, int(maxSignedPerSecond*p.Ledger.Schedule().BlockInterval.Seconds()))
	capacity := limit - len(p.selectEntries(StateSigned))
	if capacity <= 0 || len(p.selectEntries(StateUnsigned)) == 0 {
		return nil
	}
	window, err := p.Ledger.GetSigningWindow(ctx, p.Window)
	if err == nil {
		err = p.reconcileWithHistory(ctx, window.StartHeight)
	}
	if err != nil {
		return err
	}
	unsigned := p.selectEntries(StateUnsigned)
	var signed []*Entry
	for _, entry := range unsigned[:min(len(unsigned), capacity)] {
		if entry.Transaction, signErr = p.signEntry(ctx, window, entry); signErr != nil {
			break
		}
		entry.State = StateSigned
		signed = append(signed, entry)
	}
	// A failure to store ends the run, so nothing in StateSigned is ever submitted without being stored.
	return cmp.Or(p.journal.storeEntries(signed), signErr)
}

func (p *payer) signEntry(
	ctx context.Context, window *client.SigningWindow, entry *Entry,
) (protocol.SignedTransaction, error) {
	request := client.PaymentRequest{Receiver: entry.Receiver, Denom: entry.Denom, Amount: entry.Amount, Memo: entry.Memo}
	buildTransaction := window.BuildTransfer
	if _, err := protocol.ParseAddress("receiver", p.Ledger.ID(), entry.Receiver); err == nil {
		buildTransaction = window.BuildSend
	}
	transaction, err := buildTransaction(ctx, entry.key, request)
	if err != nil {
		return nil, err
	}
	return transaction.Sign(p.Key), nil
}

// submitSigned returns the rejections that waiting does not resolve.
func (p *payer) submitSigned(ctx context.Context) (map[*Entry]error, error) {
	entries := p.selectEntries(StateSigned)
	transactions := make([]protocol.SignedTransaction, len(entries))
	for index, entry := range entries {
		transactions[index] = entry.Transaction
	}
	results, err := p.Ledger.Submit(ctx, transactions...)
	rejections := make(map[*Entry]error)
	for index, result := range results {
		if result != nil && !slices.Contains(transientCodes, protocol.GetRejectionCode(result)) {
			rejections[entries[index]] = result
		}
	}
	return rejections, err
}

func (p *payer) storeStatuses(ctx context.Context, tipHeight uint64, rejections map[*Entry]error) (err error) {
	entries := p.selectEntries(StateSigned, StateSaved)
	references := make([]client.Reference, len(entries))
	for index, entry := range entries {
		if entry.reference.ID != entry.Transaction.ID() {
			if entry.reference, err = client.NewReference(entry.Transaction); err != nil {
				return fmt.Errorf("transaction of id %q: %w", entry.ID, err)
			}
		}
		references[index] = entry.reference
	}
	statuses, err := p.Ledger.GetStatuses(ctx, references)
	if err != nil {
		return err
	}
	var changed []*Entry
	for index, entry := range entries {
		previousState := entry.State
		entry.applyStatus(statuses[index], tipHeight > references[index].ValidUntilHeight, rejections[entry])
		if entry.State != previousState {
			changed = append(changed, entry)
		}
	}
	return p.journal.storeEntries(changed)
}

func (e *Entry) applyStatus(status *client.Status, hasExpired bool, rejection error) {
	switch status.State {
	case client.StateCredited, client.StateAcknowledged, client.StateExecuted:
		e.State = StatePaid
	case client.StateRefunded:
		// A replacement could be refunded for the same reason, and lose another fee each time.
		e.State = StateRefunded
	case client.StateNotIncluded:
		e.State = StateUnsigned
		e.Transaction = nil
	case client.StateSaved, client.StateUndetermined:
		e.State = StateSaved
		if errors.Is(status.Cause, client.ErrHistoryPruned) {
			e.Failure = status.Cause
		}
	case client.StateUnknown:
		e.Failure = rejection
		if status.HistoryIncomplete && hasExpired {
			e.Failure = client.ErrHistoryPruned
		}
	}
}
