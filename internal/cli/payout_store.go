package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"time"

	"github.com/proofrelay/proofrelay/client"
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
	isDefault := options.storePath == ""
	if err := options.resolveStorePath(); err != nil {
		return nil, nil, fmt.Errorf("create the default store: %w; pass --store", err)
	}
	other := &payoutFlags{Options: payout.Options{Ledger: options.Ledger.Counterparty(), Key: options.Key}}
	if isDefault {
		if err := other.resolveStorePath(); err != nil {
			return nil, nil, err
		}
	}
	err = options.wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		for {
			if file, err = openSharedStore(ctx, options.storePath, other.storePath); err != nil {
				return err
			}
			options.Store = file
			if payer, err = a.openPayer(path, withdrawals, options); payer == nil {
				return errors.Join(err, file.Close())
			}
			if err == nil {
				err = a.checkCounterpartyStore(ctx, payer, withdrawals, other.storePath, options)
			}
			switch {
			case !errors.Is(err, store.ErrLocked) && !errors.Is(err, client.ErrUnavailable):
				return err
			case ctx.Err() != nil:
				return ctx.Err()
			case errors.Is(err, store.ErrLocked):
				a.printProgress("Waiting for the key's run on the other ledger: %v", err)
			default:
				a.printProgress("Retrying: %v; if it paid none of them, pass --ledger %s", err, options.Ledger.ID())
			}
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

// openSharedStore opens the store at path. It waits for its lock while the store at otherPath, which may be empty,
// is locked too, because the run on the other ledger locks both for checkCounterpartyStore.
func openSharedStore(ctx context.Context, path, otherPath string) (*store.File, error) {
	for {
		file, err := store.OpenFile(path)
		if _, statErr := os.Stat(otherPath); !errors.Is(err, store.ErrLocked) || statErr != nil || ctx.Err() != nil {
			return file, err
		}
		// OpenFile waits for a lock before it fails, which paces this loop.
		if other, otherErr := store.OpenFile(otherPath); otherErr == nil {
			return nil, errors.Join(err, other.Close())
		} else if !errors.Is(otherErr, store.ErrLocked) {
			return nil, err
		}
	}
}

// checkCounterpartyStore refuses an ID that payer may still pay, and that has a transaction on the other ledger. An edited denom
// suffices to change the paying ledger. otherPath is that ledger's default store, or empty with --store.
func (a *application) checkCounterpartyStore(
	ctx context.Context, payer *payout.Payer, withdrawals []payout.Withdrawal, otherPath string, options *payoutFlags,
) error {
	newIDs, err := payer.ListUnexecutedIDs(ctx, withdrawals)
	if err != nil || len(newIDs) == 0 {
		return err
	}
	other := payout.Options{Ledger: options.Ledger.Counterparty(), Key: options.Key, SkipHistory: options.SkipHistory}
	shouldWait := options.ledgerID == ""
	if _, err = os.Stat(otherPath); err == nil {
		err = a.checkUnusedIDs(ctx, otherPath, other, newIDs, shouldWait)
	}
	// No run pays from the cache, so it may skip pruned blocks. Its name depends on its owner, so it may outlive the store.
	owner := protocol.HashBytes([]byte(options.Ledger.Identity().NetworkID.String() + options.formatSender()))
	cachePath := fmt.Sprintf("%s.%x.cache", options.storePath, owner[:4])
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, client.ErrHistoryPruned) {
		err = a.checkUnusedIDs(ctx, cachePath, other, newIDs, shouldWait)
	}
	if errors.Is(err, client.ErrHistoryPruned) && (options.FirstHeight > 0 || options.ledgerID != "") {
		if other.FirstHeight, err = other.Ledger.GetEarliestHeight(ctx); err == nil {
			err = a.checkUnusedIDs(ctx, cachePath, other, newIDs, shouldWait)
		}
	}
	if errors.Is(err, client.ErrUnavailable) && options.ledgerID != "" {
		a.printProgress("Ledger %s was not searched for the new ids: %v", other.Ledger.ID(), err)
	} else if err != nil {
		return fmt.Errorf("search ledger %s for the new ids: %w", other.Ledger.ID(), err)
	}
	return nil
}

// checkUnusedIDs calls payout.Payer.CheckUnusedIDs on the store at path. shouldWait retries payout.ErrUnannouncedPayments.
func (a *application) checkUnusedIDs(ctx context.Context, path string, options payout.Options, ids []string, shouldWait bool) error {
	file, err := store.OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	options.Store = file
	payer, _, err := a.openStorePayer(path, options)
	if err != nil {
		return err
	}
	for isFirst := true; ; isFirst = false {
		if err = payer.CheckUnusedIDs(ctx, ids); !shouldWait || !errors.Is(err, payout.ErrUnannouncedPayments) {
			return err
		}
		if isFirst {
			a.printProgress("Waiting for the other ledger: %v", err)
		}
		if err := poll.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}
