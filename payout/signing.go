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

// signAndStore signs the next round while the previous one waits for its block, and returns its announcement.
// If the store has a pending announcement, the new one replaces it and covers its entries, whose transactions do not change.
func (p *Payer) signAndStore(ctx context.Context, entries []*Entry) (round []*Entry, pending protocol.SignedTransaction, err error) {
	unsigned := selectEntries(entries, StateUnsigned)
	signedCount := len(selectEntries(entries, StateSigned))
	waiting, _, err := p.selectPendingRound(entries)
	if err != nil || len(unsigned)+len(waiting) == 0 || signedCount > p.getRoundSize() {
		return nil, nil, err
	}
	var window *client.SigningWindow
	var sequence *protocol.AccountSequence
	inFlight := selectEntries(entries, StateSigned, StateSaved)
	remaining := unsigned
	// Entries that cannot be signed now do not count, because a backlog of them would fill every round.
	for unsigned = nil; window == nil || (len(remaining) > 0 && len(unsigned) < p.getRoundSize()); {
		count := min(len(remaining), p.getRoundSize())
		unsigned, remaining = append(unsigned, remaining[:count]...), remaining[count:]
		if window, sequence, err = p.prepareSigning(ctx, unsigned, inFlight); err != nil {
			return nil, nil, err
		}
		unsigned = selectEntries(unsigned, StateUnsigned)
	}
	// The blocks that prepareSigning has read may have decided the pending announcement.
	waiting, replacedID, err := p.selectPendingRound(waiting)
	if err != nil {
		return nil, nil, err
	}
	// An announcement states one expiry for its whole round.
	waiting = slices.DeleteFunc(waiting, func(entry *Entry) bool {
		return entry.listAttempts()[0].getExpiryHeight() != window.ValidUntilHeight
	})
	unsigned = unsigned[:min(len(unsigned), p.getRoundSize())]
	buildErr := p.signEntries(ctx, window, unsigned)
	signed := selectEntries(unsigned, StateSigned)
	if round = slices.Concat(signed, waiting); len(round) == 0 {
		return nil, nil, buildErr
	}
	if pending, err = p.signAnnouncement(ctx, window, sequence, round); err == nil {
		err = p.updateStore(0, func(tx store.Transaction) error {
			if err := putAttributedEntries(tx, round); err != nil {
				return err
			}
			return putAnnouncement(tx, pending)
		})
	}
	if err != nil {
		// Nothing may be submitted without being stored.
		for _, entry := range signed {
			entry.setState(StateUnsigned, protocol.Hash{})
		}
		for _, entry := range waiting {
			entry.AnnouncementID = replacedID
		}
		return nil, nil, err
	}
	return round, pending, buildErr
}

// prepareSigning leaves in StateUnsigned and without a Failure only those of unsigned that may be signed in window.
func (p *Payer) prepareSigning(
	ctx context.Context, unsigned, inFlight []*Entry,
) (window *client.SigningWindow, sequence *protocol.AccountSequence, err error) {
	if window, err = p.options.Ledger.GetSigningWindow(ctx, p.options.Window); err != nil {
		return nil, nil, err
	}
	upgrade, err := p.getUpgrade(ctx)
	if err != nil {
		return nil, nil, err
	}
	// The client's tip never decreases, so the history then has every announcement below sequence.
	if sequence, err = p.getAnnouncementSequence(ctx, window, upgrade); err != nil {
		return nil, nil, err
	}
	err = p.reconcileWithHistory(ctx, unsigned, window.StartHeight)
	if err == nil && len(selectEntries(unsigned, StateUnsigned)) > 0 {
		err = cmp.Or(p.checkForeignRounds(window.StartHeight), p.checkUnannouncedRounds(upgrade),
			p.markForeseeableDeclines(ctx, slices.Concat(inFlight, unsigned)), p.markInvalidEntries(ctx, selectEntries(unsigned, StateUnsigned)),
			p.markUnfunded(ctx, unsigned, len(selectEntries(inFlight, StateSigned))))
	}
	return window, sequence, err
}

// signEntries stops at the first error that does not concern a single entry.
func (p *Payer) signEntries(ctx context.Context, window *client.SigningWindow, entries []*Entry) (buildErr error) {
	var built []*Entry
	var transactions []*protocol.Transaction
	for _, entry := range selectEntries(entries, StateUnsigned) {
		transaction, err := p.buildTransaction(ctx, window, entry)
		if err != nil && !isOwnFailure(err) {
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

// isOwnFailure reports whether err, from building a transaction, concerns only that withdrawal.
func isOwnFailure(err error) bool {
	return protocol.GetRejectionCode(err) != "" && !errors.Is(err, client.ErrUnavailable)
}

// isSend reports whether the receiver is on the paying ledger.
func (p *Payer) isSend(withdrawal Withdrawal) bool {
	_, err := protocol.ParseAddress("receiver", p.options.Ledger.ID(), withdrawal.Receiver)
	return err == nil
}

func (w Withdrawal) buildRequest() (client.PaymentRequest, error) {
	request := client.PaymentRequest{Receiver: w.Receiver, Denom: w.Denom, Amount: w.Amount, Memo: w.Memo}
	if strings.HasPrefix(w.Memo, announcementMemoPrefix) {
		return request, protocol.Rejectf(protocol.CodeInvalidField, "memo", w.Memo, "the prefix %q is reserved", announcementMemoPrefix)
	}
	return request, nil
}

func (p *Payer) buildTransaction(ctx context.Context, window *client.SigningWindow, entry *Entry) (*protocol.Transaction, error) {
	request, err := entry.buildRequest()
	if err != nil {
		return nil, err
	}
	paymentID := p.options.ListPaymentIDs(entry.ID)[0]
	if p.isSend(entry.Withdrawal) {
		return window.BuildSend(ctx, paymentID, request)
	}
	return window.BuildTransfer(ctx, paymentID, request)
}
