package payout

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// cursorInterval spares a long range of blocks one disk sync each.
const cursorInterval = time.Second

// pooledBlockCount is how many blocks after the tip execute what validators have pooled. The first may already be proposed.
const pooledBlockCount = 2

var paymentEventKinds = []protocol.EventKind{
	protocol.EventTransactionsIncluded, protocol.EventBatchSent, protocol.EventSendsExecuted,
}

// Payment is a send or a transfer of the sender that a block has executed.
type Payment struct {
	// Withdrawal has no ID.
	Withdrawal
	TransactionID protocol.Hash `json:"transaction_id"`
	// Height, Fee and TimeoutHeight are not needed with HasUnknownNonce. A send has no TimeoutHeight.
	Height        uint64          `json:"height"`
	Fee           protocol.Amount `json:"fee"`
	TimeoutHeight uint64          `json:"timeout_height,omitempty"`
	// HasUnknownNonce makes Options.IsMemoID attribute the payment by its memo alone. Release 0.1.0 used random nonces.
	HasUnknownNonce bool `json:"unknown_nonce,omitempty"`
	// IsUnannounced means that no announced round was pending when the payment executed.
	IsUnannounced bool `json:"unannounced,omitempty"`
	// IsRepeatable is set by Options.AllowRepeats.
	IsRepeatable bool `json:"repeatable,omitempty"`
}

// UnreadBlockError wraps the failure of a download of blocks.
type UnreadBlockError struct {
	// Height is that of the first block that was not read.
	Height uint64
	err    error
}

func (e *UnreadBlockError) Error() string { return e.err.Error() }
func (e *UnreadBlockError) Unwrap() error { return e.err }

// readHistory advances the cursor past the tip and minHeight. It uses no gateway's index, because nothing proves
// one complete.
func (p *Payer) readHistory(ctx context.Context, minHeight uint64) error {
	tip, err := p.options.Ledger.GetTip(ctx)
	if err == nil {
		err = p.options.Ledger.CheckStartHeight(tip, "first_height", p.options.FirstHeight)
	}
	if err == nil {
		err = p.recordUnannouncedExpiry(tip)
	}
	if err != nil {
		return err
	}
	stored, err := metadataTable.Read(p.options.Store, metadataKey)
	if err != nil {
		return err
	}
	if !p.options.IsMemoID && tip.Trailer.Version() == protocol.Version1 {
		return protocol.Rejectf(protocol.CodeUpgradePending, "ledger", p.options.Ledger.ID(),
			"runs protocol version 1, but payout needs version 2 or later")
	}
	firstHeight := max(stored.NextHeight, p.getFirstPaymentHeight(tip))
	lastHeight := max(tip.Height(), minHeight)
	if p.options.SkipHistory || firstHeight > lastHeight {
		return nil
	}
	announcementHeight, err := p.getAnnouncementHeight(ctx, tip.Height(), max(stored.NextHeight, tip.Trailer.ActivationHeight, 1), firstHeight)
	if err != nil {
		return err
	}
	err = p.readBlocks(ctx, announcementHeight, firstHeight, lastHeight)
	switch unread, isUnread := errors.AsType[*UnreadBlockError](err); {
	case isUnread && unread.Height < firstHeight && (client.IsHistoryMissing(err) || isUnprovable(err)):
		return fmt.Errorf("%w: signing on %s resumes with the next window, because the endpoints lack block %d, so %w",
			client.ErrUnavailable, p.options.Ledger.ID(), unread.Height, ErrPendingRound)
	case errors.Is(err, client.ErrHistoryPruned):
		return fmt.Errorf("whether withdrawals were already paid cannot be determined: %w", err)
	default:
		return err
	}
}

// getPooledHeight returns the height that the first search of a store must reach before protocol version 3, and otherwise 0.
// Release 0.2.0 may have left a transaction in a pool, and a changed row would not repeat its bytes.
func (p *Payer) getPooledHeight(ctx context.Context) (uint64, error) {
	stored, err := metadataTable.Read(p.options.Store, metadataKey)
	if err != nil || stored.NextHeight != 0 {
		return 0, err
	}
	if upgrade, err := p.getUpgrade(ctx); err != nil || upgrade.Version >= protocol.Version3 {
		return 0, err
	}
	tip, err := p.options.Ledger.GetTip(ctx)
	if err != nil {
		return 0, err
	}
	return tip.Height() + pooledBlockCount, nil
}

// getFirstPaymentHeight returns the lowest height whose payments p must know before it signs.
func (p *Payer) getFirstPaymentHeight(tip *lightclient.Header) uint64 {
	height := max(min(p.options.FirstHeight, tip.Height()), 1)
	if p.options.IsMemoID {
		return height
	}
	// A version 1 block lacks the fee that attribution needs. Since nothing is signed for one, a search is complete
	// without the blocks before an upgrade, which validators may have pruned before any gateway ran.
	return max(height, tip.Trailer.ActivationHeight)
}

// getAnnouncementHeight returns the lowest height from minHeight on whose block can announce a round that is pending at
// tipHeight, or firstHeight if that is lower.
func (p *Payer) getAnnouncementHeight(ctx context.Context, tipHeight, minHeight, firstHeight uint64) (uint64, error) {
	ledger := p.options.Ledger
	height := min(firstHeight, max(minHeight, ledger.ComputeWindowStart(tipHeight+1, p.options.Window)+1))
	minHeight = max(minHeight, tipHeight-min(tipHeight, protocol.GetMaxValidityBlocks(ledger.Schedule().BlockInterval)))
	if !p.options.IsMemoID || height <= minHeight {
		return height, nil
	}
	// An earlier Payer may have used a longer Options.Window.
	earliestHeight, err := ledger.GetEarliestHeight(ctx)
	return min(height, max(minHeight, earliestHeight)), err
}

// readBlocks records the announcements from firstHeight on, and the payments from firstPaymentHeight on.
func (p *Payer) readBlocks(ctx context.Context, firstHeight, firstPaymentHeight, lastHeight uint64) error {
	return p.readPayments(ctx, firstHeight, lastHeight, func(tx store.Transaction, payments []*Payment, height uint64) error {
		stored, err := metadataTable.Get(tx, metadataKey)
		if err != nil {
			return err
		}
		if err := putSkippedRange(tx, skippedRange{max(stored.NextHeight, 1), min(height, firstPaymentHeight-1)}); err != nil {
			return err
		}
		return p.putPayments(tx, payments, firstPaymentHeight)
	})
}

// readRetainedPayments stores the payments from Options.FirstHeight to the tip, or to an UnreadBlockError. It leaves the cursor,
// because earlier blocks of the window, which the store lacks, may have announced a pending round.
func (p *Payer) readRetainedPayments(ctx context.Context) error {
	tip, err := p.options.Ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	var paymentsByBlock [][]*Payment
	var readErr error
	height := p.getFirstPaymentHeight(tip)
	for block, err := range p.options.Ledger.ReadEvents(ctx, height, tip.Height(), paymentEventKinds...) {
		if err != nil {
			readErr = &UnreadBlockError{Height: height, err: err}
			break
		}
		payments, err := p.appendPayments(nil, block)
		if err != nil {
			return err
		}
		paymentsByBlock, height = append(paymentsByBlock, payments), block.Height()+1
	}
	return cmp.Or(p.updateStore(0, func(tx store.Transaction) error {
		// One call per block gives a payment the same key in each search.
		for _, payments := range paymentsByBlock {
			isAttributed, err := getAttributedIDs(tx, payments)
			if err == nil {
				err = p.putUnattributedPayments(tx, payments, isAttributed, 0)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}), readErr, ctx.Err())
}

// readPayments periodically calls put with the sender's payments up to height, and raises the cursor above height in the same transaction.
// It stores the blocks before an UnreadBlockError too.
func (p *Payer) readPayments(
	ctx context.Context, firstHeight, lastHeight uint64, put func(tx store.Transaction, payments []*Payment, height uint64) error,
) error {
	var payments []*Payment
	storeTime := time.Now()
	nextHeight, unstoredHeight := firstHeight, firstHeight
	storePayments := func() error {
		if nextHeight == unstoredHeight {
			return nil
		}
		err := p.updateStore(nextHeight, func(tx store.Transaction) error { return put(tx, payments, nextHeight-1) })
		payments, unstoredHeight, storeTime = nil, nextHeight, time.Now()
		return err
	}
	for block, err := range p.options.Ledger.ReadEvents(ctx, firstHeight, lastHeight, paymentEventKinds...) {
		if err != nil {
			return cmp.Or[error](storePayments(), &UnreadBlockError{Height: nextHeight, err: err})
		}
		if payments, err = p.appendPayments(payments, block); err != nil {
			return err
		}
		nextHeight = block.Height() + 1
		if block.Height() < lastHeight && time.Since(storeTime) < cursorInterval {
			continue
		}
		if err := storePayments(); err != nil || block.Height() == lastHeight {
			return err
		}
		if p.options.OnHistory != nil {
			p.options.OnHistory(block.Height(), lastHeight)
		}
	}
	return ctx.Err()
}

// appendPayments appends the sender's payments in block.
func (p *Payer) appendPayments(payments []*Payment, block *client.Block) ([]*Payment, error) {
	sender := p.options.Key.Address()
	addPayment := func(id protocol.Hash, destination *client.Ledger, payment protocol.Payment, timeoutHeight uint64) {
		withdrawal := Withdrawal{
			Receiver: protocol.FormatAddress(destination.ID(), payment.Receiver),
			Coin:     protocol.Coin{Denom: payment.Denom, Amount: payment.Amount},
			Memo:     payment.Memo,
		}
		payments = append(payments, &Payment{
			Withdrawal: withdrawal, TransactionID: id, Height: block.Height(), Fee: payment.Fee, TimeoutHeight: timeoutHeight,
			HasUnknownNonce: block.Header.Trailer.Version() == protocol.Version1 || block.Height() == block.Header.Trailer.ActivationHeight,
		})
	}
	transfers := statement.JoinTransfers(block.Events)
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.SendsExecuted:
			for _, send := range event.Sends {
				if send.Sender == sender {
					addPayment(send.ID, p.options.Ledger, send.Payment, 0)
				}
			}
		case *protocol.BatchSent:
			if !bytes.Contains(event.Packets, sender[:]) {
				continue
			}
			packets, err := event.Batch.DecodePackets(event.Packets)
			if err != nil {
				return nil, err
			}
			for index, included := range transfers[event.Batch.BatchID] {
				if packet := packets[index]; included != nil && packet.Sender == sender {
					packet.Fee = included.Fee
					addPayment(included.ID, p.options.Ledger.Counterparty(), packet.Payment, packet.TimeoutHeight)
				}
			}
		}
	}
	return payments, nil
}

// getAttributedIDs returns the part of attributedTable that has the transactions of payments.
func getAttributedIDs(tx store.Transaction, payments []*Payment) (map[string]bool, error) {
	ids := make([]string, len(payments))
	for index, payment := range payments {
		ids[index] = string(payment.TransactionID[:])
	}
	return attributedTable.GetAll(tx, ids)
}

// putPayments stores those of payments that belong to no entry. Those below firstHeight count only for foreignRounds.
func (p *Payer) putPayments(tx store.Transaction, payments []*Payment, firstHeight uint64) error {
	isAttributed, err := getAttributedIDs(tx, payments)
	if err == nil {
		err = p.recordFirstAnnouncement(tx, payments, isAttributed)
	}
	if err != nil {
		return err
	}
	unattributed := slices.DeleteFunc(slices.Clone(payments), func(payment *Payment) bool { return isAttributed[string(payment.TransactionID[:])] })
	if err := p.recordForeignRounds(tx, unattributed); err != nil {
		return err
	}
	return p.putUnattributedPayments(tx, payments, isAttributed, firstHeight)
}

// putUnattributedPayments stores those of payments from firstHeight on that are neither in isAttributed nor announcements.
func (p *Payer) putUnattributedPayments(tx store.Transaction, payments []*Payment, isAttributed map[string]bool, firstHeight uint64) error {
	paymentsByKey := make(map[string]*Payment)
	for index, payment := range payments {
		_, isAnnouncement := p.parseAnnouncement(payment)
		if isAnnouncement || payment.Height < firstHeight || isAttributed[string(payment.TransactionID[:])] {
			continue
		}
		p.lastPaymentHeight, p.unusedIDs = max(p.lastPaymentHeight, payment.Height), nil
		prefix := p.buildSearchPrefix(payment.Withdrawal)
		paymentsByKey[fmt.Sprintf("%s%016x%08x%x", prefix, payment.Height, index, payment.TransactionID[:8])] = payment
	}
	return paymentsTable.PutAll(tx, paymentsByKey)
}

// buildSearchPrefix returns what a withdrawal shares with every payment that may have paid it.
func (p *Payer) buildSearchPrefix(withdrawal Withdrawal) string {
	if p.options.IsMemoID {
		return fmt.Sprintf("%q/", p.options.NormalizeID(withdrawal.Memo))
	}
	return normalizeAddress(withdrawal.Receiver) + " " + withdrawal.Denom + " " + withdrawal.Amount.String() + "/"
}
