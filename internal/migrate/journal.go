package migrate

import (
	"encoding/json"
	"errors"
	"fmt"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/proofrelay/proofrelay/internal/fileio/boltfile"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// initialTransactionID is that of a bbolt file without a commit. A power loss may have left its other pages unwritten.
const initialTransactionID = 1

// ReadJournal returns the entries with a transaction in a journal of release 0.2.0, which kept one per file. It
// refuses the journal of another network or sender, and changes nothing.
func ReadJournal(path string, networkID protocol.Hash, sender string) (entries []Entry, err error) {
	database, err := boltfile.OpenReadOnly(path)
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, errors.New("another process is using it")
	} else if err != nil {
		return nil, fmt.Errorf("%w; restore it, or move it aside so that the run searches the blocks instead", err)
	}
	defer database.Close()
	err = database.View(func(tx *bolt.Tx) error {
		if tx.ID() <= initialTransactionID {
			return nil
		}
		metadataBucket := tx.Bucket([]byte("metadata"))
		entriesBucket := tx.Bucket([]byte("entries"))
		if metadataBucket == nil || entriesBucket == nil {
			return errors.New("it is not a journal of release 0.2.0")
		}
		expectedOwner := fmt.Sprintf("format 1, network %s, sender %s", networkID, sender)
		if owner := string(metadataBucket.Get([]byte("owner"))); owner != expectedOwner {
			return fmt.Errorf("it has %s, but this run has %s", owner, expectedOwner)
		}
		return entriesBucket.ForEach(func(key, value []byte) error {
			var entry Entry
			if err := json.Unmarshal(value, &entry); err != nil {
				return fmt.Errorf("entry %q: %w", key, err)
			}
			if len(entry.listRecords()) > 0 {
				entries = append(entries, entry)
			}
			return nil
		})
	})
	return entries, err
}

// ImportJournal adds the entries of one journal to database, all or none. It also adds those of their IDs that must stay
// distinct to ids. The order and the repetition of imports do not matter.
func ImportJournal(database store.Store, ids *DistinctIDs, entries []Entry) error {
	return database.Update(func(tx store.Transaction) error {
		if err := ids.addJournal(tx, entries); err != nil {
			return err
		}
		return importEntries(tx, entries, ids.NormalizeID)
	})
}

func importEntries(tx store.Transaction, entries []Entry, normalizeID func(id string) string) error {
	added := make(map[string][]Record)
	for _, entry := range entries {
		for _, record := range entry.listRecords() {
			if record.State != StateSigned {
				record.Transaction = nil
			} else if _, err := protocol.DecodeTransaction(record.Transaction); err != nil {
				return fmt.Errorf("transaction of id %q: %w", entry.ID, err)
			}
			key := normalizeID(entry.ID)
			added[key] = append(added[key], record)
		}
	}
	return addRecords(tx, added)
}
