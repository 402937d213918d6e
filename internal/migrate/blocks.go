package migrate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// commitInterval spares a long range of blocks one disk sync each.
const commitInterval = time.Second

var paymentEventKinds = []protocol.EventKind{
	protocol.EventTransactionsIncluded, protocol.EventBatchSent, protocol.EventSendsExecuted,
}

// payment is a send or a transfer of the sender that a block has executed.
type payment struct {
	// Withdrawal has no ID.
	Withdrawal
	TransactionID protocol.Hash `json:"transaction_id"`
	// Height, Fee and TimeoutHeight are not needed with HasUnknownNonce. A send has no TimeoutHeight.
	Height        uint64          `json:"height"`
	Fee           protocol.Amount `json:"fee"`
	TimeoutHeight uint64          `json:"timeout_height,omitempty"`
	// HasUnknownNonce makes Search.IsMemoID attribute the payment by its memo alone. Release 0.1.0 used random nonces.
	HasUnknownNonce bool `json:"unknown_nonce,omitempty"`
	// IsRepeatable is set by Search.AllowRepeats, and after Search.LastHeight, where most payments without an ID are made by hand.
	IsRepeatable bool `json:"repeatable,omitempty"`
}

// UnreadBlockError wraps the failure of a download of blocks.
type UnreadBlockError struct {
	// Height is that of the first block that was not read.
	Height uint64
	err    error
}

func (e *UnreadBlockError) Error() string {
	return fmt.Sprintf("whether an earlier release paid withdrawals cannot be determined without block %d: %v", e.Height, e.err)
}

func (e *UnreadBlockError) Unwrap() error { return e.err }

// heightRange is inclusive. It is empty if FirstHeight is above LastHeight.
type heightRange struct {
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
}

func (r heightRange) isEmpty() bool    { return r.FirstHeight > r.LastHeight }
func (r heightRange) buildKey() string { return fmt.Sprintf("%016x", r.LastHeight) }

func (r heightRange) intersect(other heightRange) heightRange {
	return heightRange{max(r.FirstHeight, other.FirstHeight), min(r.LastHeight, other.LastHeight)}
}

// isCoveredBy takes ranges in ascending order.
func (r heightRange) isCoveredBy(ranges []heightRange) bool {
	for _, other := range ranges {
		if other.FirstHeight <= r.FirstHeight {
			r.FirstHeight = max(r.FirstHeight, other.LastHeight+1)
		}
	}
	return r.isEmpty()
}

// listUnreadRanges returns the parts of heights whose payments the store lacks, in ascending order.
func listUnreadRanges(tx store.Transaction, heights heightRange) (unread []heightRange, _ error) {
	skipped, skippedErr := skippedRangesTable.Scan(tx, "")
	nextHeight, cursorErr := getCursor(tx)
	for _, key := range slices.Sorted(maps.Keys(skipped)) {
		unread = append(unread, skipped[key].intersect(heights))
	}
	unread = append(unread, heights.intersect(heightRange{nextHeight, math.MaxUint64}))
	return slices.DeleteFunc(unread, heightRange.isEmpty), cmp.Or(skippedErr, cursorErr)
}

func getCursor(tx store.Transaction) (uint64, error) {
	stored, metadataErr := metadataTable.Get(tx, metadataKey)
	nextHeight, cursorErr := cursorTable.Get(tx, cursorKey)
	return max(stored.NextHeight, nextHeight, 1), cmp.Or(metadataErr, cursorErr)
}

// markRead records that the store has the payments of read. It assumes nothing about other heights, so the result is
// right even if the store was replaced by an older copy since the previous call.
func markRead(tx store.Transaction, read heightRange) error {
	skipped, skippedErr := skippedRangesTable.Scan(tx, "")
	nextHeight, cursorErr := getCursor(tx)
	if err := cmp.Or(skippedErr, cursorErr); err != nil {
		return err
	}
	remainders := []heightRange{{nextHeight, read.FirstHeight - 1}}
	for key, heights := range skipped {
		if heights.intersect(read).isEmpty() {
			continue
		}
		remainders = append(remainders, heightRange{heights.FirstHeight, read.FirstHeight - 1}, heightRange{read.LastHeight + 1, heights.LastHeight})
		if err := skippedRangesTable.Delete(tx, key); err != nil {
			return err
		}
	}
	for _, remainder := range slices.DeleteFunc(remainders, heightRange.isEmpty) {
		if err := skippedRangesTable.Put(tx, remainder.buildKey(), remainder); err != nil {
			return err
		}
	}
	return cursorTable.Put(tx, cursorKey, max(nextHeight, read.LastHeight+1))
}

// readBlocks stores the payments of those heights that the store lacks. It uses no gateway's index, because nothing
// proves one complete. gaps has the ranges that it has passed with OnGap, in ascending order and without adjacent ones.
func (s *Search) readBlocks(ctx context.Context, heights heightRange) (gaps []heightRange, _ error) {
	var unread []heightRange
	err := s.Store.View(func(tx store.Transaction) (err error) {
		unread, err = listUnreadRanges(tx, heights)
		return err
	})
	// archiveErr names the first passed block that a failing endpoint may retain.
	var archiveErr error
	for _, remaining := range unread {
		for err == nil && !remaining.isEmpty() {
			err = s.readPayments(ctx, remaining, func(payments []*payment, height uint64) error {
				if s.OnHistory != nil && height < remaining.LastHeight {
					s.OnHistory(height, heights.LastHeight)
				}
				read := heightRange{remaining.FirstHeight, height}
				remaining.FirstHeight = height + 1
				return s.Store.Update(func(tx store.Transaction) error { return errors.Join(s.putPayments(tx, payments), markRead(tx, read)) })
			})
			if s.OnGap == nil || (!errors.Is(err, sdkerr.ErrHistoryPruned) && !errors.Is(err, sdkerr.ErrArchiveUnavailable)) {
				break
			}
			gap, gapErr := s.findGap(ctx, remaining, err)
			if gap.isEmpty() {
				return gaps, cmp.Or(archiveErr, gapErr)
			}
			if gapErr == nil {
				s.OnGap(gap.FirstHeight, gap.LastHeight)
			}
			remaining.FirstHeight, archiveErr, err = gap.LastHeight+1, cmp.Or(archiveErr, gapErr), nil
			if last := len(gaps) - 1; last >= 0 && gaps[last].LastHeight+1 == gap.FirstHeight {
				gaps[last].LastHeight = gap.LastHeight
			} else {
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps, cmp.Or(archiveErr, err)
}

// findGap returns the missing blocks at the start of heights, whose download has failed with readErr. The error is nil only
// if the range is not empty and every endpoint lacks it. With an error, the blocks after the range can still be read.
func (s *Search) findGap(ctx context.Context, heights heightRange, readErr error) (heightRange, error) {
	var gap chain.Gap
	err := readErr
	if errors.Is(readErr, sdkerr.ErrHistoryPruned) {
		if gap, err = s.Ledger.FindGap(ctx, heights.FirstHeight); err == nil && gap.NextHeight <= heights.FirstHeight {
			err = fmt.Errorf("%w: the endpoints now have the block", sdkerr.ErrUnavailable)
		}
		if err != nil {
			err = &UnreadBlockError{Height: heights.FirstHeight, err: err}
		}
	}
	if err != nil {
		var searchErr error
		if gap.NextHeight, searchErr = s.Ledger.FindOldestHeightFrom(ctx, heights.FirstHeight); searchErr != nil {
			gap.NextHeight = heights.FirstHeight
		}
	}
	return heights.intersect(heightRange{heights.FirstHeight, gap.NextHeight - 1}), err
}

// readPayments periodically calls commit with the sender's payments since the previous call, up to height. It also
// commits the blocks before an UnreadBlockError.
func (s *Search) readPayments(ctx context.Context, heights heightRange, commit func(payments []*payment, height uint64) error) error {
	var payments []*payment
	commitTime := time.Now()
	nextHeight, uncommittedHeight := heights.FirstHeight, heights.FirstHeight
	commitPayments := func() error {
		if nextHeight == uncommittedHeight {
			return nil
		}
		err := commit(payments, nextHeight-1)
		payments, uncommittedHeight, commitTime = nil, nextHeight, time.Now()
		return err
	}
	kinds := paymentEventKinds
	if heights.LastHeight > s.LastHeight {
		kinds = append(slices.Clone(kinds), protocol.EventPaymentsRecorded)
	}
	for block, err := range s.Ledger.ReadEvents(ctx, heights.FirstHeight, heights.LastHeight, kinds...) {
		if err != nil {
			return cmp.Or[error](commitPayments(), &UnreadBlockError{Height: nextHeight, err: err})
		}
		if payments, err = s.appendPayments(payments, block); err != nil {
			return err
		}
		if nextHeight = block.Height() + 1; time.Since(commitTime) >= commitInterval {
			if err := commitPayments(); err != nil {
				return err
			}
		}
	}
	return commitPayments()
}

// appendPayments appends the sender's payments in block, without the announcements of release 0.3.0 and those with a payment ID.
func (s *Search) appendPayments(payments []*payment, block *chain.Block) ([]*payment, error) {
	sender := s.Sender.Address()
	hasPaymentID := listRecordedTransactions(block, sender)
	addPayment := func(id protocol.Hash, destination *chain.Ledger, executed protocol.Payment, timeoutHeight uint64) {
		if hasPaymentID[id] {
			return
		}
		withdrawal := Withdrawal{
			Receiver: protocol.FormatAddress(destination.ID(), executed.Receiver),
			Coin:     protocol.Coin{Denom: executed.Denom, Amount: executed.Amount},
			Memo:     executed.Memo,
		}
		payments = append(payments, &payment{
			Withdrawal: withdrawal, TransactionID: id, Height: block.Height(), Fee: executed.Fee, TimeoutHeight: timeoutHeight,
			HasUnknownNonce: block.Header.Trailer.Version() == protocol.Version1 || block.Height() == block.Header.Trailer.ActivationHeight,
			IsRepeatable:    block.Height() > s.LastHeight,
		})
	}
	transfers := statement.JoinTransfers(block.Events)
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.SendsExecuted:
			for _, send := range event.Sends {
				if send.Sender == sender && (send.Receiver != sender || !strings.HasPrefix(send.Memo, protocol.AnnouncementMemoPrefix)) {
					addPayment(send.ID, s.Ledger, send.Payment, 0)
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
					addPayment(included.ID, s.Ledger.Counterparty(), packet.Payment, packet.TimeoutHeight)
				}
			}
		}
	}
	return payments, nil
}

// listRecordedTransactions returns the set of the transactions of sender in block that have a payment ID.
func listRecordedTransactions(block *chain.Block, sender protocol.Address) map[protocol.Hash]bool {
	isRecorded := make(map[protocol.Hash]bool)
	for _, event := range chain.SelectEvents[*protocol.PaymentsRecorded](block) {
		for _, record := range event.Payments {
			if record.Sender == sender {
				isRecorded[record.TransactionID] = true
			}
		}
	}
	return isRecorded
}

// putPayments stores those of payments whose withdrawal is unknown.
func (s *Search) putPayments(tx store.Transaction, payments []*payment) error {
	paymentsByKey := make(map[string]*payment)
	for _, payment := range payments {
		paymentsByKey[fmt.Sprintf("%s%016x%x", s.buildSearchPrefix(payment.Withdrawal), payment.Height, payment.TransactionID[:8])] = payment
	}
	if err := removeAttributed(tx, paymentsByKey); err != nil {
		return err
	}
	return paymentsTable.PutAll(tx, paymentsByKey)
}

// removeAttributed removes the payments that attributedTable has from each of groups.
func removeAttributed(tx store.Transaction, groups ...map[string]*payment) error {
	var ids []string
	for _, payments := range groups {
		for _, payment := range payments {
			ids = append(ids, string(payment.TransactionID[:]))
		}
	}
	isAttributed, err := attributedTable.GetAll(tx, ids)
	for _, payments := range groups {
		maps.DeleteFunc(payments, func(_ string, payment *payment) bool { return isAttributed[string(payment.TransactionID[:])] })
	}
	return err
}

// buildSearchPrefix returns what a withdrawal shares with every payment that may have paid it.
func (s *Search) buildSearchPrefix(withdrawal Withdrawal) string {
	if s.IsMemoID {
		return fmt.Sprintf("%q/", s.NormalizeID(withdrawal.Memo))
	}
	return NormalizeAddress(withdrawal.Receiver) + " " + withdrawal.Denom + " " + withdrawal.Amount.String() + "/"
}
