package payout

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// formatVersion covers all tables.
const formatVersion = 1

const (
	metadataTable store.Table[metadata] = "payout/metadata"
	metadataKey   string                = "metadata"
	// entriesTable is keyed by normalized ID. It has the withdrawals that ever had a transaction.
	entriesTable store.Table[*Entry] = "payout/entries"
	// attributedTable is the set of the binary IDs of those transactions, and of their announcements.
	attributedTable store.Table[bool] = "payout/attributed"
	// paymentsTable has the sender's other payments below the cursor. A key is the result of buildSearchPrefix,
	// followed by the position in the order of execution.
	paymentsTable store.Table[*Payment] = "payout/payments"
	// skippedRangesTable has the heights that paymentsTable omits, in disjoint ranges.
	skippedRangesTable store.Table[skippedRange] = "payout/skipped_ranges"
	// unverifiableGapsTable has the gaps of skipped heights that a complete search found, and that a network file could not verify.
	// A key is the hash of that file's validator set, followed by the result of buildKey.
	unverifiableGapsTable store.Table[skippedRange] = "payout/unverifiable_gaps"
	// announcedTable has, by binary ID, whether an announcement of this store is known to have executed before any competing one.
	announcedTable store.Table[bool] = "payout/announced"
	// endedTransfersTable is the set of the binary IDs of unlisted transfers that can no longer reduce a quota. It is no proof of an outcome.
	endedTransfersTable store.Table[bool] = "payout/ended_transfers"
	// announcementTable and foreignRoundsTable have only latestKey.
	announcementTable  store.Table[announcement]  = "payout/announcement"
	foreignRoundsTable store.Table[foreignRounds] = "payout/foreign_rounds"
	latestKey          string                     = "latest"
	// unannouncedExpiryTable has only latestKey.
	unannouncedExpiryTable store.Table[unannouncedExpiry] = "payout/unannounced_expiry"
)

type metadata struct {
	Version   int           `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	// Sender is an address in text form, which also names the ledger.
	Sender string `json:"sender"`
	// Token is that of the only Payer that may write.
	Token string `json:"token"`
	// NextHeight is the cursor: each lower height has been read, or is in skippedRangesTable.
	NextHeight uint64 `json:"next_height"`
	// Revision counts the calls of updateStore.
	Revision uint64 `json:"revision"`
}

func (p *Payer) formatSender() string {
	return protocol.FormatAddress(p.options.Ledger.ID(), p.options.Key.Address())
}

// acquireStore refuses the store of another sender or network, whose entries say nothing about this one.
func (p *Payer) acquireStore(tx store.Transaction) error {
	stored, err := metadataTable.Get(tx, metadataKey)
	updated := metadata{
		Version:    formatVersion,
		NetworkID:  p.options.Ledger.Identity().NetworkID,
		Sender:     p.formatSender(),
		Token:      p.token,
		NextHeight: stored.NextHeight,
		Revision:   stored.Revision,
	}
	switch {
	case err != nil:
		return err
	case stored == metadata{}:
	case stored.Version != formatVersion:
		return fmt.Errorf("store has format version %d, expected %d", stored.Version, formatVersion)
	case stored.NetworkID != updated.NetworkID || stored.Sender != updated.Sender:
		return fmt.Errorf("store belongs to sender %s of network %s, but this run has sender %s of network %s",
			stored.Sender, stored.NetworkID, updated.Sender, updated.NetworkID)
	}
	return metadataTable.Put(tx, metadataKey, updated)
}

// getMetadata fails if the store is older than minRevision. A Payer's earlier reads then say nothing about it.
func getMetadata(tx store.Transaction, minRevision uint64) (metadata, error) {
	stored, err := metadataTable.Get(tx, metadataKey)
	if err == nil && stored.Revision < minRevision {
		err = fmt.Errorf("%w: it has revision %d, expected at least %d", store.ErrRolledBack, stored.Revision, minRevision)
	}
	return stored, err
}

// updateStore runs update unless p is superseded, and raises the cursor to nextHeight in the same transaction.
func (p *Payer) updateStore(nextHeight uint64, update func(store.Transaction) error) error {
	var stored metadata
	err := p.options.Store.Update(func(tx store.Transaction) (err error) {
		if stored, err = getMetadata(tx, p.revision.Load()); err != nil {
			return err
		}
		if stored.Token != p.token {
			return ErrSuperseded
		}
		if err := update(tx); err != nil {
			return err
		}
		stored.NextHeight = max(stored.NextHeight, nextHeight)
		stored.Revision++
		return metadataTable.Put(tx, metadataKey, stored)
	})
	if err == nil {
		p.revision.Store(stored.Revision)
	}
	return err
}

// GetEntries returns the stored entry of each of ids, or nil for one that never had a transaction.
func (p *Payer) GetEntries(ids []string) ([]*Entry, error) {
	keys := make([]string, len(ids))
	for index, id := range ids {
		keys[index] = p.options.NormalizeID(id)
	}
	entries := make([]*Entry, len(ids))
	minRevision := p.revision.Load()
	return entries, p.options.Store.View(func(tx store.Transaction) error {
		if _, err := getMetadata(tx, minRevision); err != nil {
			return err
		}
		stored, err := entriesTable.GetAll(tx, keys)
		for index, key := range keys {
			entries[index] = stored[key]
		}
		return err
	})
}

// loadEntries returns one entry per withdrawal, in order. That of a reused ID is unsigned and has a Failure.
func (p *Payer) loadEntries(withdrawals []Withdrawal) ([]*Entry, error) {
	ids := make([]string, len(withdrawals))
	for index, withdrawal := range withdrawals {
		ids[index] = withdrawal.ID
	}
	entries, err := p.GetEntries(ids)
	if err != nil {
		return nil, err
	}
	isListed := make(map[string]bool, len(withdrawals))
	for index, withdrawal := range withdrawals {
		key := p.options.NormalizeID(withdrawal.ID)
		switch {
		case key == "" || isListed[key]:
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "id", withdrawal.ID, "is empty or listed twice")
		case p.options.IsMemoID && withdrawal.Memo != withdrawal.ID:
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "memo", withdrawal.Memo, "expected the id %q", withdrawal.ID)
		}
		isListed[key] = true
		entries[index] = resumeEntry(entries[index], key, withdrawal)
	}
	return entries, nil
}

// scanUnlistedTransfers returns the transfers in StateSigned or StateSaved that are neither listed nor in endedTransfersTable.
// It reads all entries.
func (p *Payer) scanUnlistedTransfers(listed []Withdrawal) (transfers []*Entry, _ error) {
	isListed := make(map[string]bool, len(listed))
	for _, withdrawal := range listed {
		isListed[p.options.NormalizeID(withdrawal.ID)] = true
	}
	// Most entries are paid, and decoding them would dominate a run. JSON escapes these quotes within a string.
	paidField := []byte(`"state":"` + StatePaid + `"`)
	err := p.options.Store.View(func(tx store.Transaction) error {
		isEnded, err := endedTransfersTable.Scan(tx, "")
		if err != nil {
			return err
		}
		return tx.Scan(string(entriesTable), []string{""}, func(_ int, key string, value []byte) error {
			if isListed[key] || bytes.Contains(value, paidField) {
				return nil
			}
			entry := new(Entry)
			err := json.Unmarshal(value, entry)
			if !isEnded[string(entry.TransactionID[:])] && !p.isSend(entry.Withdrawal) {
				transfers = append(transfers, entry)
			}
			return err
		})
	})
	return selectEntries(transfers, StateSigned, StateSaved), err
}

// resumeEntry returns the entry of withdrawal. stored, which may be nil, is the one that the store has for key.
func resumeEntry(stored *Entry, key string, withdrawal Withdrawal) *Entry {
	entry := &Entry{Withdrawal: withdrawal, State: StateUnsigned, key: key}
	if stored == nil {
		return entry
	}
	if entry.Failure = withdrawal.checkUnchanged(stored.Withdrawal, stored.State); entry.Failure != nil && !stored.isEditable() {
		return entry
	}
	stored.Withdrawal = withdrawal
	stored.key = key
	return stored
}

// storeEntries returns once entries are durable.
func (p *Payer) storeEntries(entries []*Entry) error {
	if len(entries) == 0 {
		return nil
	}
	return p.updateStore(0, func(tx store.Transaction) error { return putEntries(tx, entries) })
}

func putEntries(tx store.Transaction, entries []*Entry) error {
	entriesByKey := make(map[string]*Entry, len(entries))
	for _, entry := range entries {
		entriesByKey[entry.key] = entry
	}
	return entriesTable.PutAll(tx, entriesByKey)
}

// putAttributedEntries is putEntries for entries that have a new transaction.
func putAttributedEntries(tx store.Transaction, entries []*Entry) error {
	ids := make(map[string]bool, len(entries))
	for _, entry := range entries {
		for _, id := range append([]protocol.Hash{entry.TransactionID}, entry.RefundedIDs...) {
			ids[string(id[:])] = true
		}
		for _, attempt := range entry.OtherAttempts {
			ids[string(attempt.TransactionID[:])] = true
		}
	}
	if err := attributedTable.PutAll(tx, ids); err != nil {
		return err
	}
	return putEntries(tx, entries)
}

// Import adds the records of another program, all or none. payments are executed ones in the order of execution,
// for the blocks below Options.FirstHeight. Records of one ID are merged, so their order and repetition do not matter.
func (p *Payer) Import(entries []Entry, payments []*Payment) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries = slices.Clone(entries)
	keys := make([]string, len(entries))
	transactionIDs := make([]string, len(entries))
	for index, entry := range entries {
		keys[index] = p.options.NormalizeID(entry.ID)
		if entry.Transaction != nil {
			if _, err := protocol.DecodeTransaction(entry.Transaction); err != nil {
				return fmt.Errorf("transaction of id %q: %w", entry.ID, err)
			}
			entries[index].TransactionID = entry.Transaction.ID()
		}
		transactionIDs[index] = string(entries[index].TransactionID[:])
	}
	return p.updateStore(0, func(tx store.Transaction) error {
		storedEntries, err := entriesTable.GetAll(tx, keys)
		if err != nil {
			return err
		}
		isKnown, err := attributedTable.GetAll(tx, transactionIDs)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(transactionIDs, func(id string) bool { return !isKnown[id] }) {
			if err := resetUnannouncedExpiry(tx, entries); err != nil {
				return err
			}
		}
		var added []*Entry
		for index, entry := range entries {
			entry.key = keys[index]
			stored := resumeEntry(storedEntries[entry.key], entry.key, entry.Withdrawal)
			if stored.Failure != nil {
				return stored.Failure
			}
			if entry.State != StateSigned {
				entry.Transaction = nil
			}
			if stored.isEditable() {
				stored = &entry
			} else {
				stored.mergeRecord(&entry, isKnown[transactionIDs[index]])
			}
			storedEntries[entry.key], isKnown[transactionIDs[index]] = stored, true
			added = append(added, stored)
		}
		if err := putAttributedEntries(tx, added); err != nil {
			return err
		}
		return p.putPayments(tx, payments, 0)
	})
}
