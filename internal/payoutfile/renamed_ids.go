package payoutfile

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// listedIDsTable maps the absolute path of a file to its IDs in the latest run that was not refused, and in all later runs.
const listedIDsTable store.Table[[]string] = "v1/listed_ids"

// Listing is the contents of the file at Path.
type Listing struct {
	Path        string
	Withdrawals []payout.Withdrawal
	// JournalIDs are those of the file's own journal of release 0.2.0.
	JournalIDs   []string
	NormalizeID  func(id string) string
	AllowRepeats bool
}

// RecordListing stores the IDs of listing. A spreadsheet can rewrite an ID beyond recognition, such as a date to its
// serial number. A new row must therefore differ from every signed one that has left the file since ForgetRemovedIDs.
func RecordListing(payer *payout.Payer, database store.Store, listing Listing) error {
	path, err := filepath.Abs(listing.Path)
	if err != nil {
		return err
	}
	previousIDs, err := listedIDsTable.Read(database, path)
	if err != nil {
		return err
	}
	ids := ListIDs(listing.Withdrawals)
	idsByKey := make(map[string]string, len(ids))
	for _, id := range ids {
		key := listing.NormalizeID(id)
		if other, isListed := idsByKey[key]; isListed {
			return protocol.Rejectf(protocol.CodeDuplicate, "id", id, "is also listed as %q; give each withdrawal its own", other)
		}
		idsByKey[key] = id
	}
	removedIDs := slices.DeleteFunc(append(previousIDs, listing.JournalIDs...), func(id string) bool {
		return idsByKey[listing.NormalizeID(id)] != ""
	})
	if len(removedIDs) > 0 && !listing.AllowRepeats {
		entries, err := payer.GetEntries(slices.Concat(ids, removedIDs))
		if err == nil {
			err = checkRenamedIDs(listing.Withdrawals, entries[:len(ids)], entries[len(ids):])
		}
		if err != nil {
			return err
		}
	}
	slices.Sort(removedIDs)
	ids = append(ids, slices.Compact(removedIDs)...)
	return database.Update(func(tx store.Transaction) error { return listedIDsTable.Put(tx, path, ids) })
}

// ForgetRemovedIDs makes withdrawals the only rows that the file at path has listed. Call it once a run has accepted them.
func ForgetRemovedIDs(database store.Store, path string, withdrawals []payout.Withdrawal) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	return database.Update(func(tx store.Transaction) error { return listedIDsTable.Put(tx, path, ListIDs(withdrawals)) })
}

// ListIDs returns the ID of each of withdrawals.
func ListIDs(withdrawals []payout.Withdrawal) []string {
	ids := make([]string, len(withdrawals))
	for index, withdrawal := range withdrawals {
		ids[index] = withdrawal.ID
	}
	return ids
}

// checkRenamedIDs takes the stored entry, or nil, of each of withdrawals and of each removed row.
func checkRenamedIDs(withdrawals []payout.Withdrawal, stored, removed []*payout.Entry) error {
	removedByPayment := make(map[payout.Withdrawal]*payout.Entry)
	for _, entry := range removed {
		if entry != nil && entry.State != payout.StateRefunded && entry.State != payout.StateCancelled {
			removedByPayment[payout.Withdrawal{Receiver: entry.Receiver, Coin: entry.Coin}] = entry
		}
	}
	for index, withdrawal := range withdrawals {
		equal := removedByPayment[payout.Withdrawal{Receiver: withdrawal.Receiver, Coin: withdrawal.Coin}]
		if equal != nil && stored[index] == nil {
			return fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", withdrawal.ID,
				"has the receiver, denom and amount of the %s id %q, which this file no longer lists", equal.State, equal.ID),
				payout.ErrUnattributedPayment)
		}
	}
	return nil
}
