package payout

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	journalFormatVersion = 1
	lockTimeout          = time.Second
)

var (
	metadataBucket = []byte("metadata")
	entriesBucket  = []byte("entries")
	ownerKey       = []byte("owner")
)

// State is how far a withdrawal has come.
type State string

// States of an Entry.
const (
	// StateUnsigned means that no transaction exists that could pay the withdrawal.
	StateUnsigned State = "unsigned"
	// StateSigned means that Entry.Transaction may have been submitted.
	StateSigned State = "signed"
	// StateSaved means that a finalized block has the transfer.
	StateSaved State = "saved"
	// StatePaid and StateRefunded are final.
	StatePaid     State = "paid"
	StateRefunded State = "refunded"
)

// Entry is a withdrawal and its progress.
type Entry struct {
	Withdrawal
	State State `json:"state"`
	// Transaction is the only one that can pay the withdrawal. It is nil in StateUnsigned.
	Transaction protocol.SignedTransaction `json:"transaction,omitempty"`
	// Failure is why this run stopped working on the entry. The next run tries again.
	Failure error `json:"-"`

	key string
	// reference saves a signature check per round.
	reference client.Reference
	// comparedCount is how many equal payments of the sender's history have been compared with the entry.
	comparedCount int
}

func (e *Entry) isInFlight() bool { return e.State == StateSigned || e.State == StateSaved }

// journal stores the entries. Its file lock keeps a second process from signing the same rows.
type journal struct {
	database *bolt.DB
}

// openJournal refuses the journal of another sender or network, whose entries say nothing about this one.
func openJournal(path string, networkID protocol.Hash, sender string) (*journal, error) {
	database, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockTimeout})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, errors.New("another process is using it")
	} else if err != nil {
		return nil, err
	}
	owner := fmt.Sprintf("format %d, network %s, sender %s", journalFormatVersion, networkID, sender)
	err = database.Update(func(transaction *bolt.Tx) error {
		metadata, metadataErr := transaction.CreateBucketIfNotExists(metadataBucket)
		_, entriesErr := transaction.CreateBucketIfNotExists(entriesBucket)
		if err := errors.Join(metadataErr, entriesErr); err != nil {
			return err
		}
		if stored := metadata.Get(ownerKey); stored != nil && string(stored) != owner {
			return fmt.Errorf("it has %s, but this run has %s", stored, owner)
		}
		return metadata.Put(ownerKey, []byte(owner))
	})
	// bbolt does not sync the directory. A power loss could then remove the file.
	if err = errors.Join(err, durablefile.SyncParent(path)); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &journal{database}, nil
}

// loadEntries returns one entry per withdrawal, in order.
func (j *journal) loadEntries(withdrawals []Withdrawal) ([]*Entry, error) {
	stored, err := j.readSignedEntries()
	if err != nil {
		return nil, err
	}
	entries := make([]*Entry, len(withdrawals))
	for index, withdrawal := range withdrawals {
		key := normalizeID(withdrawal.ID)
		entry := stored[key]
		if entry == nil {
			entry = &Entry{Withdrawal: withdrawal, State: StateUnsigned, key: key}
		}
		if entry.ID = withdrawal.ID; entry.Withdrawal != withdrawal {
			return nil, protocol.Rejectf(protocol.CodeDuplicate, "id", withdrawal.ID,
				"is %s as %s %s to %s with memo %q; restore that row, or use a new id for a new payment",
				entry.State, entry.Amount, entry.Denom, entry.Receiver, entry.Memo)
		}
		entries[index] = entry
		delete(stored, key)
	}
	return entries, checkDroppedEntries(stored, entries)
}

// checkDroppedEntries examines the stored entries that have no row. A spreadsheet can rewrite an ID beyond
// recognition, as a date or a rounded number. That row would look new and be paid again, so a new row must
// differ from every paid one that disappeared.
func checkDroppedEntries(dropped map[string]*Entry, entries []*Entry) error {
	paidIDs := make(map[Withdrawal]string)
	for _, entry := range dropped {
		if entry.isInFlight() {
			return protocol.Rejectf(protocol.CodeInvalidField, "id", entry.ID,
				"is %s and can still be paid, but has no row; restore the row to learn its outcome", entry.State)
		}
		if entry.State == StatePaid {
			paidIDs[entry.omitID()] = entry.ID
		}
	}
	for _, entry := range entries {
		if paidID := paidIDs[entry.omitID()]; paidID != "" && entry.State == StateUnsigned {
			return protocol.Rejectf(protocol.CodeDuplicate, "id", entry.ID,
				"is the same payment as the paid id %q, which has no row; restore that id, or list both rows to pay again", paidID)
		}
	}
	return nil
}

func (j *journal) readSignedEntries() (map[string]*Entry, error) {
	entries := make(map[string]*Entry)
	return entries, j.database.View(func(transaction *bolt.Tx) error {
		return transaction.Bucket(entriesBucket).ForEach(func(key, value []byte) error {
			entry := &Entry{key: string(key)}
			if err := json.Unmarshal(value, entry); err != nil {
				return fmt.Errorf("entry %q: %w", key, err)
			}
			if entry.State != StateUnsigned {
				entries[entry.key] = entry
			}
			return nil
		})
	})
}

// storeEntries returns once entries are synced.
func (j *journal) storeEntries(entries []*Entry) error {
	if len(entries) == 0 {
		return nil
	}
	// bbolt splits pages only at the commit, so insertion in random order takes quadratic time.
	entries = slices.SortedFunc(slices.Values(entries),
		func(left, right *Entry) int { return strings.Compare(left.key, right.key) })
	return j.database.Update(func(transaction *bolt.Tx) error {
		bucket := transaction.Bucket(entriesBucket)
		for _, entry := range entries {
			value, err := json.Marshal(entry)
			if err != nil {
				return err
			}
			if err := bucket.Put([]byte(entry.key), value); err != nil {
				return err
			}
		}
		return nil
	})
}
