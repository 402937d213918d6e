package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxLockRetryDelay bounds a random delay, which orders two runs that each need the other's store.
const maxLockRetryDelay = 3 * time.Second

// A ledger has stalled if it finalizes no block in stallSlotCount slots and stallMargin.
const (
	stallSlotCount = 3
	stallMargin    = 10 * time.Second
)

// prunedHeightTable has, in a cache and by ID of its ledger, the height below which every endpoint has reported the blocks that
// the cache lacks as pruned.
const prunedHeightTable store.Table[uint64] = "cli/pruned_height"

// openCheckedStore opens the store and its payer. If it refuses withdrawals, it returns both with the error.
func (a *application) openCheckedStore(
	ctx context.Context, path string, withdrawals []payout.Withdrawal, options *payoutFlags,
) (file *store.File, payer *payout.Payer, err error) {
	isDefault := options.storePath == ""
	if err := options.resolveStorePath(); err != nil {
		return nil, nil, fmt.Errorf("create the default store: %w; pass --store", err)
	}
	err = options.wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		for {
			if file, err = a.openSharedStore(ctx, options); err != nil {
				return err
			}
			options.Store = file
			if payer, err = a.openPayer(path, withdrawals, options); payer == nil {
				return errors.Join(err, file.Close())
			}
			if err == nil {
				// Without this record, the other ledger's runs only search more slowly.
				_ = recordStorePath(options)
				err = a.checkCounterpartyStore(ctx, payer, withdrawals, isDefault, options)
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

// latestStoreSuffix, after the path of a default store, names the file that has the path of the sender's latest store.
const latestStoreSuffix = ".latest"

// recordStorePath lets findCounterpartyStore find options.storePath.
func recordStorePath(options *payoutFlags) error {
	defaults := &payoutFlags{Options: options.Options}
	path, err := filepath.Abs(options.storePath)
	if err := cmp.Or(err, defaults.resolveStorePath()); err != nil {
		return err
	}
	return os.WriteFile(defaults.storePath+latestStoreSuffix, []byte(path), 0o600)
}

// counterpartyStore is a store of the key for the other ledger. It knows the IDs of its payments, which a cache must compare
// with each new ID.
type counterpartyStore struct {
	// path is empty if no store is known.
	path string
	// isOptional means that the store only spares the cache its comparisons, and may be unusable. Unless payoutFlags.hasWaited
	// is set, it may also be locked.
	isOptional bool
}

// findCounterpartyStore returns the default store if isDefault is set and it exists, and otherwise that of the latest run.
func findCounterpartyStore(options *payoutFlags, isDefault bool) counterpartyStore {
	other := &payoutFlags{Options: payout.Options{Ledger: options.Ledger.Counterparty(), Key: options.Key}}
	if other.resolveStorePath() != nil {
		return counterpartyStore{}
	}
	if _, err := os.Stat(other.storePath); isDefault && !errors.Is(err, fs.ErrNotExist) {
		return counterpartyStore{path: other.storePath}
	}
	// An unreadable file gives an empty path.
	path, _ := os.ReadFile(other.storePath + latestStoreSuffix)
	info, err := os.Stat(string(path))
	if err != nil || info.Size() == 0 {
		return counterpartyStore{}
	}
	// The run's own store may have replaced the latest one, and the run must not wait for its own lock.
	if ownInfo, err := os.Stat(options.storePath); err == nil && os.SameFile(info, ownInfo) {
		return counterpartyStore{}
	}
	return counterpartyStore{path: string(path), isOptional: true}
}

// lockStoreAccess locks a file beside the store at path. A run holds it while it opens its own store, and during its whole search of
// another. A store that its holder finds locked is therefore in use by a paying run. The only error is store.ErrLocked: the
// store's own lock protects the data, so a file that cannot be opened locks nothing.
func lockStoreAccess(path string) (unlock func(), _ error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := store.OpenFile(path + ".lock")
	if errors.Is(err, store.ErrLocked) {
		return func() {}, fmt.Errorf("%s is %w", path, store.ErrLocked)
	} else if err != nil {
		return func() {}, nil
	}
	return func() { _ = file.Close() }, nil
}

// checkStoreUnlocked returns store.ErrLocked if another run has the store at path, and otherwise nil.
func checkStoreUnlocked(path string) error {
	unlock, err := lockStoreAccess(path)
	if err != nil {
		return err
	}
	defer unlock()
	file, err := store.OpenFile(path)
	if errors.Is(err, store.ErrLocked) {
		return err
	} else if err == nil {
		_ = file.Close()
	}
	return nil
}

// openSharedStore opens the store at options.storePath. It waits while a run on the other ledger searches that store.
func (a *application) openSharedStore(ctx context.Context, options *payoutFlags) (*store.File, error) {
	path := options.storePath
	unlock, err := lockStoreAccess(path)
	if err != nil {
		options.hasWaited = true
		a.printProgress("Waiting for the key's run on the other ledger: %v", err)
	}
	// lockStoreAccess waits for the lock before it fails, which paces this loop.
	for err != nil && ctx.Err() == nil {
		unlock, err = lockStoreAccess(path)
	}
	defer unlock()
	return store.OpenFile(path)
}

// counterpartyWait is shared by a run's searches of the other ledger's store and cache.
type counterpartyWait struct {
	// hasStalled means that a search has waited in vain for a block above stalledHeight.
	hasStalled    bool
	stalledHeight uint64
	// onBlock, if set, is called after a search has read the blocks that followed a wait.
	onBlock func()
	// payer and options are those of the paying ledger.
	payer   *payout.Payer
	options *payoutFlags
	// payingErr is payout.ErrUnannouncedPayments while payer waits to sign, and otherwise nil.
	payingErr error
	// lockErr is store.ErrLocked if another run has the searched store or the latest one.
	lockErr error
}

// searchIDs calls CheckUnusedIDs on other. It returns nil only if that search began after the paying ledger's wait had ended.
// It returns lockErr instead of payout.ErrUnannouncedPayments, so that only one of two runs waits for the next window.
func (w *counterpartyWait) searchIDs(ctx context.Context, other *payout.Payer, ids []string) error {
	if len(ids) == 0 {
		return other.CheckUnusedIDs(ctx, nil)
	}
	if w.payingErr != nil {
		// The paying ledger's blocks may be pruned during the wait. Pay reports a failure to read them.
		_, _ = w.payer.RunRound(ctx, nil)
	}
	// An outage does not end a wait. Pay reports any other failure.
	if err := w.payer.CheckUnannouncedWait(ctx); errors.Is(err, payout.ErrUnannouncedPayments) {
		w.payingErr = err
	} else if !errors.Is(err, client.ErrUnavailable) {
		w.payingErr = nil
	}
	err := cmp.Or(other.CheckUnusedIDs(ctx, ids), w.payingErr)
	if errors.Is(err, payout.ErrUnannouncedPayments) || (errors.Is(err, payout.ErrPendingRound) && w.payingErr != nil) {
		w.options.hasWaited = true
		return cmp.Or(w.lockErr, err)
	}
	return err
}

// checkCounterpartyStore refuses an ID that payer may still pay, and that has a transaction on the other ledger. An edited denom
// suffices to change the paying ledger.
func (a *application) checkCounterpartyStore(
	ctx context.Context, payer *payout.Payer, withdrawals []payout.Withdrawal, isDefault bool, options *payoutFlags,
) error {
	newIDs, err := payer.ListUnexecutedIDs(ctx, withdrawals)
	if err != nil || len(newIDs) == 0 {
		return err
	}
	other := payout.Options{Ledger: options.Ledger.Counterparty(), Key: options.Key, SkipHistory: options.SkipHistory}
	// The stores of an unreachable ledger can still prove a reuse.
	var outage error
	if other.CounterpartyExpiry, outage = payer.RecordCounterpartyExpiry(ctx); outage != nil && !errors.Is(outage, client.ErrUnavailable) {
		return outage
	}
	// The run's own store exists and is locked by now, so at least one of two concurrent runs finds the store of the other.
	otherStore := findCounterpartyStore(options, isDefault)
	wait := &counterpartyWait{payer: payer, options: options}
	if latest := findCounterpartyStore(options, false); !otherStore.isOptional && latest.path != "" && latest.path != otherStore.path {
		// The default store is searched, but a run with --store may be about to sign.
		wait.lockErr = checkStoreUnlocked(latest.path)
	}
	var cacheErr error
	if otherStore.isOptional {
		// A later run may lack this store, so the cache must read each block before it is pruned.
		wait.onBlock = func() { cacheErr = a.checkCounterpartyCache(ctx, other, nil, wait, options) }
		wait.onBlock()
	}
	if _, err = os.Stat(otherStore.path); err == nil {
		err = a.searchCounterpartyStore(ctx, otherStore.path, other, newIDs, wait)
	}
	wait.onBlock = nil
	if errors.Is(err, store.ErrLocked) {
		wait.lockErr = err
	}
	if wait.lockErr != nil && options.hasWaited && !errors.Is(err, payout.ErrReusedID) {
		return fmt.Errorf("search ledger %s for the new ids: %w", other.Ledger.ID(), wait.lockErr)
	}
	isIncomplete := cmp.Or(cacheErr, err) != nil && !errors.Is(err, payout.ErrReusedID)
	_, isMissing := findMissingBlock(err)
	// With --ledger an outage ends the search, so the cache must read the blocks that remain reachable.
	isMissing = client.IsHistoryMissing(err) || (isMissing && options.ledgerID != "")
	if isMissing || errors.Is(err, fs.ErrNotExist) || (isIncomplete && otherStore.isOptional) {
		err = a.checkCounterpartyCache(ctx, other, newIDs, wait, options)
	}
	if err = cmp.Or(err, outage); errors.Is(err, client.ErrUnavailable) && options.ledgerID != "" {
		a.printProgress("Ledger %s was not searched for the new ids: %v", other.Ledger.ID(), err)
	} else if err != nil {
		return fmt.Errorf("search ledger %s for the new ids: %w", other.Ledger.ID(), err)
	}
	return nil
}

// searchCounterpartyStore is checkUnusedIDs on the store at path, from which the other ledger's runs pay.
func (a *application) searchCounterpartyStore(ctx context.Context, path string, other payout.Options, ids []string, wait *counterpartyWait) error {
	unlock, err := lockStoreAccess(path)
	if err != nil {
		return err
	}
	defer unlock()
	file, err := store.OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	other.Store = file
	return a.checkUnusedIDs(ctx, path, other, ids, wait)
}

// searchCache is checkUnusedIDs on the cache at path.
func (a *application) searchCache(ctx context.Context, path string, other payout.Options, ids []string, wait *counterpartyWait) error {
	file, err := store.OpenFile(path)
	if err != nil {
		// A new cache would lack the pruned blocks, so the operator decides whether to replace this one.
		return fmt.Errorf("%w; if that cache is damaged, delete it, and the next run reads the retained blocks again", err)
	}
	defer file.Close()
	other.Store = file
	return a.checkUnusedIDs(ctx, path, other, ids, wait)
}

// checkCounterpartyCache is checkUnusedIDs on a store that no run pays from, which may therefore skip pruned blocks.
func (a *application) checkCounterpartyCache(
	ctx context.Context, other payout.Options, ids []string, wait *counterpartyWait, options *payoutFlags,
) error {
	// The name depends on the owner, so the cache may outlive the store.
	owner := protocol.HashBytes([]byte(options.Ledger.Identity().NetworkID.String() + options.formatSender()))
	path := fmt.Sprintf("%s.%x.cache", options.storePath, owner[:4])
	// The history can have several gaps, and the endpoints prune during the search.
	for isComplete := true; ; {
		searchErr := a.searchCache(ctx, path, other, ids, wait)
		missing, isMissing := findMissingBlock(searchErr)
		if !isMissing || (options.FirstHeight == 0 && options.ledgerID == "") {
			return searchErr
		}
		height, isPruned, err := findNextRetainedHeight(ctx, other.Ledger, missing)
		if err != nil {
			return err
		}
		switch {
		case isPruned && isComplete:
			_, err = raisePrunedHeight(path, other.Ledger, height)
		case isPruned:
		case options.ledgerID != "" || precedesFirstHeight(ctx, height, options):
			isComplete = false
		default:
			// The endpoint that has failed may retain a payment of one of ids.
			height, err = raisePrunedHeight(path, other.Ledger, 0)
		}
		if errors.Is(missing, client.ErrHistoryPruned) {
			searchErr = fmt.Errorf("%w: an endpoint that may retain blocks above height %d did not answer, or they need an earlier network file",
				client.ErrUnavailable, missing.Height)
		}
		if err != nil || height <= max(missing.Height, other.FirstHeight) {
			return cmp.Or(err, searchErr)
		}
		other.FirstHeight = height
	}
}

// findMissingBlock returns the part of err that names a block which no reachable endpoint has served.
func findMissingBlock(err error) (*payout.UnreadBlockError, bool) {
	unread, isUnread := errors.AsType[*payout.UnreadBlockError](err)
	return unread, isUnread && (client.IsHistoryMissing(err) || errors.Is(err, client.ErrUnavailable))
}

// findNextRetainedHeight returns the end of the gap that starts with missing. isPruned means that no endpoint retains one of
// its blocks. Otherwise the gap may include blocks of an endpoint that is slow or has failed.
func findNextRetainedHeight(ctx context.Context, ledger *client.Ledger, missing *payout.UnreadBlockError) (height uint64, isPruned bool, err error) {
	if errors.Is(missing, client.ErrHistoryPruned) {
		if gap, err := ledger.FindGap(ctx, missing.Height); !errors.Is(err, client.ErrUnavailable) {
			return gap.NextHeight, !gap.HasUnverifiableBlocks, err
		}
	}
	height, err = ledger.FindOldestHeightFrom(ctx, missing.Height+1)
	if errors.Is(err, client.ErrUnavailable) {
		// FindOldestHeightFrom needs most gateways, but the validators' blocks can still prove a reuse.
		height, err = ledger.GetEarliestHeight(ctx)
	}
	return height, false, err
}

// raisePrunedHeight raises prunedHeightTable in the cache at path to at least minHeight, and returns its value.
func raisePrunedHeight(path string, ledger *client.Ledger, minHeight uint64) (height uint64, _ error) {
	cache, err := store.OpenFile(path)
	if err != nil {
		return 0, err
	}
	defer cache.Close()
	err = cache.Update(func(tx store.Transaction) (err error) {
		if height, err = prunedHeightTable.Get(tx, ledger.ID()); err != nil || height >= minHeight {
			return err
		}
		height = minHeight
		return prunedHeightTable.Put(tx, ledger.ID(), height)
	})
	return height, err
}

// precedesFirstHeight reports whether verified headers show that the other ledger's block at height is not newer than the
// paying ledger's at --first-height.
func precedesFirstHeight(ctx context.Context, height uint64, options *payoutFlags) bool {
	first, firstErr := options.Ledger.GetHeader(ctx, options.FirstHeight)
	header, err := options.Ledger.Counterparty().GetHeader(ctx, height)
	return cmp.Or(firstErr, err) == nil && !header.Time().After(first.Time())
}

// checkUnusedIDs calls payout.Payer.CheckUnusedIDs on options.Store, which is at path. While the ledger finalizes blocks, it waits for
// the payments that may be pending at the first call, and for the paying ledger's wait. With empty ids it only reads blocks.
func (a *application) checkUnusedIDs(ctx context.Context, path string, options payout.Options, ids []string, wait *counterpartyWait) error {
	payer, _, err := a.openStorePayer(path, options)
	if err != nil {
		return err
	}
	err = wait.searchIDs(ctx, payer, ids)
	if !errors.Is(err, payout.ErrUnannouncedPayments) && !errors.Is(err, payout.ErrPendingRound) {
		return err
	} else if len(ids) == 0 {
		return nil
	}
	a.printProgress("Waiting for the other ledger: %v", err)
	interval := options.Ledger.Schedule().BlockInterval
	var height, lastHeight uint64
	for errors.Is(err, client.ErrUnavailable) && !client.IsHistoryMissing(err) && height <= lastHeight {
		if wait.hasStalled && wait.stalledHeight == height {
			return fmt.Errorf("the ledger has stalled: %w", err)
		}
		blockCtx, cancel := context.WithTimeout(ctx, stallSlotCount*interval+stallMargin)
		tip, blockErr := options.Ledger.WaitForBlock(blockCtx, height)
		cancel()
		if errors.Is(blockErr, context.DeadlineExceeded) && ctx.Err() == nil {
			wait.hasStalled, wait.stalledHeight = true, height
			continue
		} else if blockErr != nil {
			return blockErr
		}
		height = tip.Height()
		lastHeight = cmp.Or(lastHeight, height+2*protocol.GetMaxValidityBlocks(interval))
		if err = wait.searchIDs(ctx, payer, ids); wait.onBlock != nil {
			wait.onBlock()
		}
	}
	return err
}
