package migrate

import (
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/payout/store"
)

// Protocol version 4 stops the payers of release 0.3.0, but cannot tell those of 0.2.0 from a wallet. For a sender that has paid
// before payment IDs, a search therefore continues to the tip. It keeps the later payments that have no payment ID.

// maxSkippedBlocks is the longest run of blocks without a row of the sender that is downloaded rather than requested around.
const maxSkippedBlocks = 64

// hasEarlierPayments reports whether the store knows any payment of the sender.
func (s *Search) hasEarlierPayments() (bool, error) {
	if s.hasPaid {
		return true, nil
	}
	visit := func(int, string, []byte) error {
		s.hasPaid = true
		return nil
	}
	err := s.Store.View(func(tx store.Transaction) error {
		return errors.Join(tx.Scan(string(attributedTable), []string{""}, visit), tx.Scan(string(paymentsTable), []string{""}, visit))
	})
	return s.hasPaid, err
}

// skipIdleBlocks marks those of heights as read in which the gateway operators agree that the sender has no row. That range grows
// forever, unlike the one before payment IDs. Without their agreement, the blocks stay unread.
func (s *Search) skipIdleBlocks(ctx context.Context, heights heightRange) error {
	var unread []heightRange
	err := s.Store.View(func(tx store.Transaction) (err error) {
		unread, err = listUnreadRanges(tx, heights)
		return err
	})
	for _, remaining := range unread {
		for err == nil && remaining.FirstHeight+maxSkippedBlocks < remaining.LastHeight {
			used, isComplete, listErr := accounting.ListAddressHeights(ctx, s.Ledger, s.Sender.Address(), remaining.FirstHeight, remaining.LastHeight)
			if listErr != nil || (len(used) == 0 && !isComplete) {
				return ctx.Err()
			}
			if isComplete {
				used = append(used, remaining.LastHeight+1)
			}
			err = s.Store.Update(func(tx store.Transaction) (err error) {
				for _, height := range used {
					if height > remaining.FirstHeight+maxSkippedBlocks && err == nil {
						err = markRead(tx, heightRange{remaining.FirstHeight, height - 1})
					}
					remaining.FirstHeight = height + 1
				}
				return err
			})
		}
	}
	return err
}
