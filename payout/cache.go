package payout

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// A table's name includes the version of its format. Package migrate has the tables of version 1.
const (
	// entriesTable is keyed by normalized ID. A final entry in it spares a lookup, and no other entry decides anything.
	entriesTable store.Table[*Entry] = "payout/v2/entries"
	// ownerTable, acceptanceTable and homeTable have only singleKey.
	ownerTable store.Table[owner] = "payout/v2/owner"
	// acceptanceTable is set once both ledgers of an upgraded network accept payment IDs. Later calls then do not need the other ledger.
	acceptanceTable store.Table[bool] = "payout/v2/accepts_payment_ids"
	// homeTable is set once the paying ledger is known to be the sender's home ledger.
	homeTable store.Table[bool] = "payout/v2/is_home"
	singleKey string            = "value"
)

type owner struct {
	NetworkID protocol.Hash `json:"network_id"`
	// Sender is an address in text form, which also names the ledger.
	Sender string `json:"sender"`
}

// bindStore refuses the store of another sender or network, whose entries say nothing about this one.
func (p *Payer) bindStore() error {
	expected := owner{p.options.Ledger.Identity().NetworkID, protocol.FormatAddress(p.options.Ledger.ID(), p.publicKey.Address())}
	if stored, err := ownerTable.Read(p.options.Store, singleKey); err != nil || stored == expected {
		return err
	}
	return p.options.Store.Update(func(tx store.Transaction) error {
		stored, err := ownerTable.Get(tx, singleKey)
		if err == nil && stored == (owner{}) {
			stored.NetworkID, stored.Sender, err = migrate.GetStoreOwner(tx)
		}
		if err != nil {
			return err
		}
		if stored != (owner{}) && stored != expected {
			return fmt.Errorf("store belongs to sender %s of network %s, but this run has sender %s of network %s",
				stored.Sender, stored.NetworkID, expected.Sender, expected.NetworkID)
		}
		return ownerTable.Put(tx, singleKey, expected)
	})
}

// GetEntries returns the stored entry of each of ids, or nil for one of which the store knows no transaction. It makes no request.
func (p *Payer) GetEntries(ids []string) ([]*Entry, error) {
	withdrawals := make([]Withdrawal, len(ids))
	for index, id := range ids {
		withdrawals[index].ID = id
	}
	return p.loadStoredEntries(withdrawals)
}

// loadStoredEntries is GetEntries for the IDs of withdrawals. Journals of release 0.2.0 can give one ID several payments, of
// which it prefers that of the withdrawal.
func (p *Payer) loadStoredEntries(withdrawals []Withdrawal) ([]*Entry, error) {
	keys := make([]string, len(withdrawals))
	for index, withdrawal := range withdrawals {
		keys[index] = p.options.NormalizeID(withdrawal.ID)
	}
	entries := make([]*Entry, len(keys))
	return entries, p.options.Store.View(func(tx store.Transaction) error {
		stored, storedErr := entriesTable.GetAll(tx, keys)
		records, recordsErr := migrate.LoadRecords(tx, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return stored[key] != nil }))
		for index, key := range keys {
			if entries[index] = stored[key]; entries[index] != nil {
				entries[index].reopenUnconfirmed()
				continue
			}
			if record := withdrawals[index].selectRecord(records[key]); record != nil {
				entries[index] = &Entry{Withdrawal: Withdrawal(record.Withdrawal), State: State(record.State), TransactionID: record.TransactionID}
				if record.State == migrate.StateRefunded {
					// That release may have signed a replacement, so only a search can end the withdrawal.
					entries[index].State = StateSigned
				}
			}
		}
		return cmp.Or(storedErr, recordsErr)
	})
}

func (w Withdrawal) selectRecord(records []migrate.Record) *migrate.Record {
	return migrate.SelectRecord(records, func(other migrate.Withdrawal) bool { return w.HasSamePayment(Withdrawal(other)) })
}

// loadEntries returns one entry per withdrawal, in order. That of a reused ID is unsigned and has a Failure.
func (p *Payer) loadEntries(withdrawals []Withdrawal) ([]*Entry, error) {
	entries, err := p.loadStoredEntries(withdrawals)
	if err != nil {
		return nil, err
	}
	isListed := make(map[string]bool, len(withdrawals))
	for index, withdrawal := range withdrawals {
		key := p.options.NormalizeID(withdrawal.ID)
		switch {
		case key == "" || isListed[key] || !utf8.ValidString(key):
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "id", withdrawal.ID, "is empty, listed twice or not UTF-8")
		case p.options.IsMemoID && withdrawal.Memo != withdrawal.ID:
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "memo", withdrawal.Memo, "expected the id %q", withdrawal.ID)
		}
		isListed[key] = true
		entry := &Entry{Withdrawal: withdrawal, State: StateUnsigned, key: key, progress: p.progress[key]}
		switch stored := entries[index]; {
		case stored == nil:
		case stored.State.isUsed():
			entry.applyPayment(stored.Withdrawal, stored.State, stored.TransactionID)
			entry.isChanged = false
		default:
			entry.unconfirmedEnd = stored.unconfirmedEnd
			// The contents may differ. The ledger decides which transaction uses the ID.
			entry.State, entry.TransactionID, entry.ValidUntilHeight = stored.State, stored.TransactionID, stored.ValidUntilHeight
		}
		entries[index] = entry
	}
	return entries, nil
}

// saveProgress keeps the progress of the open entries for the next call, and forgets that of all others.
func (p *Payer) saveProgress(entries []*Entry) {
	p.progress = make(map[string]progress)
	for _, entry := range entries {
		if entry.Failure != nil {
			entry.admitted = Withdrawal{}
		}
		if !entry.State.IsFinal() {
			p.progress[entry.key] = entry.progress
		}
	}
}

// storeChanges writes those of entries that have changed.
func (p *Payer) storeChanges(entries []*Entry) error {
	changed := make(map[string]*Entry)
	for _, entry := range entries {
		if entry.isChanged {
			changed[entry.key] = entry
		}
	}
	isHome := p.loop.Resolver.IsHome()
	if len(changed) == 0 && isHome == p.isHomeStored {
		return nil
	}
	err := p.options.Store.Update(func(tx store.Transaction) error {
		if isHome && !p.isHomeStored {
			if err := homeTable.Put(tx, singleKey, true); err != nil {
				return err
			}
		}
		return entriesTable.PutAll(tx, changed)
	})
	p.isHomeStored = p.isHomeStored || (isHome && err == nil)
	for _, entry := range changed {
		entry.isChanged = err != nil
	}
	return err
}

// scanUnlistedTransfers returns the stored transfers in StateSigned or StateSaved that are not among listed. It reads all entries.
func (p *Payer) scanUnlistedTransfers(listed []*Entry) (transfers []*Entry, _ error) {
	isListed := make(map[string]bool, len(listed))
	for _, entry := range listed {
		isListed[entry.key] = true
	}
	// Most entries are paid, and decoding them would dominate a run. JSON escapes these quotes within a string.
	paidField := []byte(`"state":"` + StatePaid + `"`)
	err := p.options.Store.View(func(tx store.Transaction) error {
		return tx.Scan(string(entriesTable), []string{""}, func(_ int, key string, value []byte) error {
			if isListed[key] || bytes.Contains(value, paidField) {
				return nil
			}
			entry := &Entry{key: key}
			err := json.Unmarshal(value, entry)
			if !p.isSend(entry.Withdrawal) {
				transfers = append(transfers, entry)
			}
			return err
		})
	})
	return selectEntries(transfers, StateSigned, StateSaved), err
}
