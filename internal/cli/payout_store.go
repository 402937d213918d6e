package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxLockRetryDelay bounds a random delay, which orders two runs that each need the other's store.
const maxLockRetryDelay = 3 * time.Second

// openCheckedStore opens the store and its payer. If it refuses withdrawals, it returns both with the error.
func (a *application) openCheckedStore(
	ctx context.Context, path string, withdrawals []payout.Withdrawal, options *payoutFlags,
) (file *store.File, payer *payout.Payer, err error) {
	// A store that --store names refuses a run on the other ledger by itself.
	isDefault := options.storePath == ""
	if err := options.resolveStorePath(); err != nil {
		return nil, nil, fmt.Errorf("create the default store: %w; pass --store", err)
	}
	err = options.wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		for {
			if file, err = store.OpenFile(options.storePath); err != nil {
				return err
			}
			options.Store = file
			if payer, err = a.openPayer(path, withdrawals, options); payer == nil {
				return errors.Join(err, file.Close())
			}
			if err == nil && isDefault {
				err = checkCounterpartyStore(payer, withdrawals, options)
			}
			if !errors.Is(err, store.ErrLocked) {
				return err
			} else if ctx.Err() != nil {
				return ctx.Err()
			}
			a.printProgress("Waiting for the key's run on the other ledger: %v", err)
			payer = nil
			if err := file.Close(); err != nil {
				return err
			}
			// If ctx ends, one more iteration opens the payer for the report of earlier runs.
			_ = poll.Sleep(ctx, rand.N(maxLockRetryDelay))
		}
	})
	return file, payer, err
}

// checkCounterpartyStore refuses an ID that is new to payer, and has a transaction in the key's default store of the
// other ledger. An edited denom suffices to change the paying ledger.
func checkCounterpartyStore(payer *payout.Payer, withdrawals []payout.Withdrawal, options *payoutFlags) error {
	ids := payoutfile.ListIDs(withdrawals)
	entries, err := payer.GetEntries(ids)
	if err != nil {
		return err
	}
	var newIDs []string
	for index, entry := range entries {
		if !hasTransaction(entry) {
			newIDs = append(newIDs, ids[index])
		}
	}
	other := payoutFlags{Options: payout.Options{Ledger: options.Ledger.Counterparty(), Key: options.Key}}
	if err := other.resolveStorePath(); err != nil || len(newIDs) == 0 {
		return err
	}
	if _, err := os.Stat(other.storePath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := store.OpenFile(other.storePath)
	if err != nil {
		return err
	}
	defer file.Close()
	other.Store = file
	otherPayer, err := payout.Open(other.Options)
	if err == nil {
		entries, err = otherPayer.GetEntries(newIDs)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", other.storePath, err)
	}
	for _, entry := range entries {
		if hasTransaction(entry) {
			return fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", entry.ID, "is %s on ledger %s as %s %s to %s",
				entry.State, other.Ledger.ID(), entry.Amount, entry.Denom, entry.Receiver), payout.ErrReusedID)
		}
	}
	return nil
}

// hasTransaction reports whether a transaction binds the ID of entry, which may be nil, to its contents.
func hasTransaction(entry *payout.Entry) bool {
	return entry != nil && (entry.State != payout.StateUnsigned || len(entry.RefundedIDs) > 0)
}
