package payoutfile

import (
	"slices"

	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
)

// distinctIDsTable has the contents of DistinctIDs.
const distinctIDsTable store.Table[string] = "v1/distinct_ids"

// distinctKeyPrefix has capitals, so no result of NormalizeID starts with it.
const distinctKeyPrefix = "ID/"

// DistinctIDs holds the IDs that NormalizeID makes equal, although one journal of release 0.2.0 has a payment for each.
// It maps their derivePaymentID to their key in the store. One of each group keeps the key of NormalizeID, so that
// no further spelling counts as a new ID.
type DistinctIDs map[string]string

// LoadDistinctIDs returns those that AddJournal has stored in database.
func LoadDistinctIDs(database store.Store) (ids DistinctIDs, err error) {
	err = database.View(func(tx store.Transaction) error {
		ids, err = distinctIDsTable.Scan(tx, "")
		return err
	})
	return ids, err
}

// NormalizeID implements payout.Options.NormalizeID.
func (d DistinctIDs) NormalizeID(id string) string {
	if key, isDistinct := d[derivePaymentID(id)]; isDistinct {
		return key
	}
	return NormalizeID(id)
}

// ListPaymentIDs implements payout.Options.ListPaymentIDs. It omits the spellings that name another payment.
func (d DistinctIDs) ListPaymentIDs(id string) []string {
	return slices.DeleteFunc(ListPaymentIDs(id), func(paymentID string) bool {
		key, isDistinct := d[paymentID]
		return isDistinct && key != d.NormalizeID(id)
	})
}

// AddJournal extends d, which payer uses, and database by the entries of one journal. Call it before their import.
func (d DistinctIDs) AddJournal(payer *payout.Payer, database store.Store, entries []payout.Entry) error {
	groups := make(map[string][]string, len(entries))
	for _, entry := range entries {
		key := d.NormalizeID(entry.ID)
		groups[key] = append(groups[key], derivePaymentID(entry.ID))
	}
	for key, paymentIDs := range groups {
		if len(paymentIDs) == 1 {
			continue
		}
		stored, err := payer.GetEntries(paymentIDs[:1])
		if err != nil {
			return err
		}
		// The ID whose payment the store has keeps the key.
		ownerIndex := slices.IndexFunc(paymentIDs, func(paymentID string) bool { return d[paymentID] == key })
		if ownerIndex < 0 && stored[0] != nil {
			ownerIndex = slices.Index(paymentIDs, derivePaymentID(stored[0].ID))
		}
		for _, paymentID := range paymentIDs {
			d[paymentID] = distinctKeyPrefix + paymentID
		}
		d[paymentIDs[max(ownerIndex, 0)]] = key
	}
	return database.Update(func(tx store.Transaction) error { return distinctIDsTable.PutAll(tx, d) })
}
