package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// transientCodes are the rejections that time resolves, by inclusion or by expiry and a replacement.
var transientCodes = []protocol.Code{
	protocol.CodeDuplicate, protocol.CodeExpired, protocol.CodeTimeoutPassed, protocol.CodeFeeTooLow,
	protocol.CodeOverloaded, protocol.CodeUpgradePending, protocol.CodeObsoleteVersion, protocol.CodeWrongSequence,
}

// advanceEntries is one round. Unless it fails with an error other than client.ErrUnavailable, entries equal the
// store afterwards, so the first round after a crash is like any other.
func (p *Payer) advanceEntries(ctx context.Context, entries []*Entry) error {
	var outage error
	if len(entries) > 0 {
		rejections := make(map[protocol.Hash]error)
		// An overloaded ledger refuses submissions, but still answers about the earlier ones.
		if outage = p.signAndSubmit(ctx, entries, rejections); outage != nil && !errors.Is(outage, client.ErrUnavailable) {
			return outage
		}
		if err := p.queryAfterNextBlock(ctx, entries, rejections); err != nil {
			return err
		}
	}
	// A later run then need not download this round's blocks. Pruned blocks matter only before a signature.
	if err := p.readHistory(ctx, 0); err != nil && !errors.Is(err, client.ErrHistoryPruned) {
		return err
	}
	return outage
}

// signAndSubmit submits before it signs, because signing can wait for the end of the window.
func (p *Payer) signAndSubmit(ctx context.Context, entries []*Entry, rejections map[protocol.Hash]error) error {
	pending, err := p.resolveAnnouncement(ctx)
	if err == nil {
		err = p.submitEntries(ctx, entries, pending, rejections)
	}
	canSign := pending == nil
	if err == nil && !canSign && rejections[pending.ID()] != nil {
		canSign, err = p.canReplaceAnnouncement(ctx, pending)
	}
	if err != nil || !canSign {
		return err
	}
	round, pending, err := p.signAndStore(ctx, entries)
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		return err
	}
	return cmp.Or(p.submitEntries(ctx, round, pending, rejections), err)
}

// submitEntries submits those of entries that are announced, and the pending announcement unless it is nil. It adds
// the rejections that waiting does not resolve, by transaction ID.
func (p *Payer) submitEntries(
	ctx context.Context, entries []*Entry, pending protocol.SignedTransaction, rejections map[protocol.Hash]error,
) error {
	announced, _, err := p.partitionSigned(entries)
	if err != nil {
		return err
	}
	var transactions []protocol.SignedTransaction
	if pending != nil {
		transactions = append(transactions, pending)
	}
	for _, entry := range announced {
		transactions = append(transactions, entry.Transaction)
	}
	results, err := p.options.Ledger.Submit(ctx, transactions...)
	for index, result := range results {
		if result != nil && !slices.Contains(transientCodes, protocol.GetRejectionCode(result)) {
			rejections[transactions[index].ID()] = result
		}
	}
	return err
}

func (p *Payer) queryAfterNextBlock(ctx context.Context, entries []*Entry, rejections map[protocol.Hash]error) error {
	tip, err := p.options.Ledger.GetTip(ctx)
	if err == nil {
		tip, err = p.options.Ledger.WaitForBlock(ctx, tip.Height())
	}
	if err != nil {
		return err
	}
	queried, unannounced, err := p.partitionSigned(entries)
	if err != nil {
		return err
	}
	// These were not submitted, so each would cost a request without a result until it expires.
	for _, entry := range unannounced {
		reference, err := entry.buildReference()
		if err != nil {
			return err
		}
		if tip.Height() >= reference.ValidUntilHeight {
			queried = append(queried, entry)
		} else {
			entry.Failure = rejections[entry.AnnouncementID]
		}
	}
	return p.storeStatuses(ctx, append(selectEntries(entries, StateSaved), queried...), tip.Height(), rejections)
}

func (p *Payer) storeStatuses(ctx context.Context, entries []*Entry, tipHeight uint64, rejections map[protocol.Hash]error) error {
	references, err := buildReferences(entries)
	if err != nil {
		return err
	}
	statuses, err := p.options.Ledger.GetStatuses(ctx, references)
	if err == nil {
		err = p.resolveExpired(ctx, entries, statuses, tipHeight)
	}
	if err != nil {
		return err
	}
	var changed []*Entry
	for index, entry := range entries {
		previousState, previousID := entry.State, entry.TransactionID
		entry.applyStatus(statuses[index], tipHeight > references[index].ValidUntilHeight, rejections[entry.TransactionID])
		if entry.State != previousState || entry.TransactionID != previousID {
			changed = append(changed, entry)
		}
	}
	return p.storeEntries(changed)
}

func buildReferences(entries []*Entry) ([]client.Reference, error) {
	references := make([]client.Reference, len(entries))
	failures := make([]error, len(entries))
	parallel.ForEach(len(entries), func(index int) { references[index], failures[index] = entries[index].buildReference() })
	return references, cmp.Or(failures...)
}

func (e *Entry) buildReference() (client.Reference, error) {
	if e.State != StateSigned {
		return client.Reference{ID: e.TransactionID}, nil
	}
	reference, err := client.NewReference(e.Transaction)
	if err != nil {
		return reference, fmt.Errorf("transaction of id %q: %w", e.ID, err)
	}
	return reference, nil
}
