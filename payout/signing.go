package payout

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// These bound the transactions that wait for a block. Each one that a block leaves out costs a status request,
// so a round signs only what a quarter of a default ledger's block holds.
const (
	maxSignedPerSecond = 10_000
	maxSignedCount     = 20_000
)

func (p *Payer) getRoundSize() int {
	return min(maxSignedCount, int(maxSignedPerSecond*p.options.Ledger.Schedule().BlockInterval.Seconds()))
}

// signAndStore signs the next round while the previous one waits for its block. The store must have no pending
// announcement. It returns the new one, which is nil before protocol version 3.
func (p *Payer) signAndStore(ctx context.Context, entries []*Entry) (round []*Entry, pending protocol.SignedTransaction, err error) {
	unsigned := selectEntries(entries, StateUnsigned)
	if len(unsigned) == 0 || len(selectEntries(entries, StateSigned)) > p.getRoundSize() {
		return nil, nil, nil
	}
	unsigned = unsigned[:min(len(unsigned), p.getRoundSize())]
	window, sequence, err := p.prepareSigning(ctx, unsigned)
	if err != nil {
		return nil, nil, err
	}
	buildErr := p.signEntries(ctx, window, unsigned)
	if round = selectEntries(unsigned, StateSigned); len(round) == 0 {
		return nil, nil, buildErr
	}
	if sequence != nil {
		pending, err = p.signAnnouncement(ctx, window, sequence, round)
	}
	if err == nil {
		err = p.updateStore(0, func(tx store.Transaction) error {
			if err := putAttributedEntries(tx, round); err != nil || pending == nil {
				return err
			}
			return putAnnouncement(tx, pending)
		})
	}
	if err != nil {
		// Nothing may be submitted without being stored.
		for _, entry := range round {
			entry.setState(StateUnsigned, protocol.Hash{})
		}
		return nil, nil, err
	}
	return round, pending, buildErr
}

// prepareSigning leaves in StateUnsigned and without a Failure only those of unsigned that may be signed in window.
func (p *Payer) prepareSigning(
	ctx context.Context, unsigned []*Entry,
) (window *client.SigningWindow, sequence *protocol.AccountSequence, err error) {
	if window, err = p.options.Ledger.GetSigningWindow(ctx, p.options.Window); err != nil {
		return nil, nil, err
	}
	// The client's tip never decreases, so the history then has every announcement below sequence.
	if sequence, err = p.getAnnouncementSequence(ctx, window); err != nil {
		return nil, nil, err
	}
	err = p.reconcileWithHistory(ctx, unsigned, window.StartHeight)
	if err == nil && len(selectEntries(unsigned, StateUnsigned)) > 0 {
		err = cmp.Or(p.checkForeignRounds(window), p.markUnfundedReplacements(ctx, unsigned), p.markForeseeableDeclines(ctx, unsigned))
	}
	return window, sequence, err
}

// signEntries stops at the first error that does not concern a single entry.
func (p *Payer) signEntries(ctx context.Context, window *client.SigningWindow, entries []*Entry) (buildErr error) {
	var built []*Entry
	var transactions []*protocol.Transaction
	for _, entry := range selectEntries(entries, StateUnsigned) {
		transaction, err := p.buildTransaction(ctx, window, entry)
		if err != nil && (protocol.GetRejectionCode(err) == "" || errors.Is(err, client.ErrUnavailable)) {
			buildErr = err
			break
		}
		if entry.Failure = err; err == nil {
			built = append(built, entry)
			transactions = append(transactions, transaction)
		}
	}
	parallel.ForEach(len(built), func(index int) {
		transaction := transactions[index].Sign(p.options.Key)
		// A transfer that was refunded within its own window has a replacement only in the next.
		if entry := built[index]; !slices.Contains(entry.RefundedIDs, transaction.ID()) {
			entry.setState(StateSigned, transaction.ID())
			entry.Transaction = transaction
		}
	})
	return buildErr
}

// isSend reports whether the receiver is on the paying ledger.
func (p *Payer) isSend(withdrawal Withdrawal) bool {
	_, err := protocol.ParseAddress("receiver", p.options.Ledger.ID(), withdrawal.Receiver)
	return err == nil
}

func (p *Payer) buildTransaction(ctx context.Context, window *client.SigningWindow, entry *Entry) (*protocol.Transaction, error) {
	if strings.HasPrefix(entry.Memo, announcementMemoPrefix) {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "memo", entry.Memo, "the prefix %q is reserved", announcementMemoPrefix)
	}
	request := client.PaymentRequest{Receiver: entry.Receiver, Denom: entry.Denom, Amount: entry.Amount, Memo: entry.Memo}
	if p.isSend(entry.Withdrawal) {
		return window.BuildSend(ctx, entry.key, request)
	}
	return window.BuildTransfer(ctx, entry.key, request)
}
