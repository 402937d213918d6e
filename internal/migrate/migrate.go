// Package migrate holds everything that payers need to know about releases 0.1.0 to 0.3.0: their payout stores, journals
// and exchange databases, and the payments that they made.
//
// Those releases paid without payment IDs, so the ledger cannot refuse a repetition of one of their payments. Nearly all
// such payments are below the first height that accepts payment IDs. A Search reads each block once per store, and says
// for each withdrawal whether an earlier release has paid it. A network that began at protocol version 4 has no such
// range, and never runs a Search.
//
// Two invariants hold for a store, and for every older copy of it:
//
//   - Each payment of the sender in a block that the store counts as read is either a Record of some ID, or is in
//     paymentsTable, where a later search finds it.
//   - A Record is never deleted. Importing the same records again changes nothing.
//
// A store of release 0.3.0 is not converted. Its tables are read in place, and the search continues where that release stopped.
package migrate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// These are tables of release 0.3.0. Only paymentsTable, attributedTable and skippedRangesTable are still written.
const (
	metadataTable store.Table[metadata] = "payout/metadata"
	metadataKey   string                = "metadata"
	// entriesTable is keyed by normalized ID.
	entriesTable store.Table[*Entry] = "payout/entries"
	// attributedTable is the set of the binary IDs of the transactions whose withdrawal is known.
	attributedTable store.Table[bool] = "payout/attributed"
	// paymentsTable has the sender's other payments. Each key starts with the result of buildSearchPrefix.
	paymentsTable store.Table[*payment] = "payout/payments"
	// skippedRangesTable has the heights below the cursor that were not read, in disjoint ranges.
	skippedRangesTable store.Table[heightRange] = "payout/skipped_ranges"

	metadataVersion = 1
)

const (
	// recordsTable has, by normalized ID, the records that an import or a search has added to entriesTable.
	recordsTable store.Table[[]Record] = "migrate/v1/records"
	// cursorTable has only cursorKey. It replaces metadata.NextHeight once it is higher.
	cursorTable store.Table[uint64] = "migrate/v1/cursor"
	cursorKey   string              = "next_height"
)

type metadata struct {
	Version   int           `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	// Sender is an address in text form, which also names the ledger.
	Sender string `json:"sender"`
	// NextHeight is the cursor: each lower height has been read, or is in skippedRangesTable.
	NextHeight uint64 `json:"next_height"`
}

// Withdrawal is the stored form of payout.Withdrawal.
type Withdrawal struct {
	ID       string `json:"id"`
	Receiver string `json:"receiver"`
	protocol.Coin
	Memo string `json:"memo,omitempty"`
}

// State is what is known about the transaction of a Record. The values are those of payout.State.
type State string

// A transaction in any state but StateSigned has executed.
const (
	StateSigned   State = "signed"
	StateRefunded State = "refunded"
	StateSaved    State = "saved"
	StatePaid     State = "paid"
)

// states is in ascending order of the evidence that the withdrawal is paid.
var states = []State{StateSigned, StateRefunded, StateSaved, StatePaid}

// Record is one transaction that an earlier release signed for a withdrawal.
type Record struct {
	Withdrawal
	State         State         `json:"state"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	// Transaction is set in StateSigned.
	Transaction protocol.SignedTransaction `json:"transaction,omitempty"`
}

// SelectRecord returns the one of records that best shows a payment, or nil if there is none. Among records of equal
// state it prefers one for which isPreferred is true.
func SelectRecord(records []Record, isPreferred func(Withdrawal) bool) *Record {
	if len(records) == 0 {
		return nil
	}
	getRank := func(record Record) int {
		rank := 2 * slices.Index(states, record.State)
		if isPreferred(record.Withdrawal) {
			rank++
		}
		return rank
	}
	return new(slices.MaxFunc(records, func(a, b Record) int { return cmp.Compare(getRank(a), getRank(b)) }))
}

// Entry is a withdrawal as a journal of release 0.2.0 or a store of release 0.3.0 has it.
type Entry struct {
	// Record may also have the state "unsigned", and then names no transaction.
	Record
	// OtherAttempts lack their Withdrawal.
	OtherAttempts []Record        `json:"other_attempts,omitempty"`
	RefundedIDs   []protocol.Hash `json:"refunded_ids,omitempty"`
}

// listRecords returns one record for each transaction of e, which may be nil.
func (e *Entry) listRecords() (records []Record) {
	if e == nil {
		return nil
	}
	for _, record := range append([]Record{e.Record}, e.OtherAttempts...) {
		if record.Withdrawal = e.Withdrawal; record.Transaction != nil {
			record.TransactionID = record.Transaction.ID()
		}
		if slices.Contains(states, record.State) {
			records = append(records, record)
		}
	}
	for _, id := range e.RefundedIDs {
		records = append(records, Record{Withdrawal: e.Withdrawal, State: StateRefunded, TransactionID: id})
	}
	return records
}

// LoadRecords returns the records of those of keys that have any. A key is a normalized ID.
func LoadRecords(tx store.Transaction, keys []string) (map[string][]Record, error) {
	entries, entriesErr := entriesTable.GetAll(tx, keys)
	records, recordsErr := recordsTable.GetAll(tx, keys)
	for key, entry := range entries {
		records[key] = append(records[key], entry.listRecords()...)
	}
	return records, cmp.Or(entriesErr, recordsErr)
}

// addRecords takes new records by key, and skips those that recordsTable already has.
func addRecords(tx store.Transaction, added map[string][]Record) error {
	keys := make([]string, 0, len(added))
	for key := range added {
		keys = append(keys, key)
	}
	stored, err := recordsTable.GetAll(tx, keys)
	if err != nil {
		return err
	}
	isAttributed := make(map[string]bool)
	for key, records := range added {
		for _, record := range records {
			isEqual := func(other Record) bool {
				return other.TransactionID == record.TransactionID && other.State == record.State
			}
			if !slices.ContainsFunc(stored[key], isEqual) {
				stored[key] = append(stored[key], record)
			}
			isAttributed[string(record.TransactionID[:])] = true
		}
	}
	if err := recordsTable.PutAll(tx, stored); err != nil {
		return err
	}
	return attributedTable.PutAll(tx, isAttributed)
}

// GetStoreOwner returns the network and the sender to which release 0.3.0 has bound the store, or zero values.
func GetStoreOwner(tx store.Transaction) (networkID protocol.Hash, sender string, _ error) {
	stored, err := metadataTable.Get(tx, metadataKey)
	if err == nil && stored != (metadata{}) && stored.Version != metadataVersion {
		err = fmt.Errorf("store has format version %d, expected %d", stored.Version, metadataVersion)
	}
	return stored.NetworkID, stored.Sender, err
}

// NormalizeAddress returns the form of protocol.FormatAddress for a valid address, and any other text unchanged.
// The keys of paymentsTable contain it.
func NormalizeAddress(text string) string {
	if normalized := strings.ToLower(strings.TrimSpace(text)); normalized != text {
		if _, _, err := protocol.ParseAnyAddress("receiver", text); err == nil {
			return normalized
		}
	}
	return text
}
