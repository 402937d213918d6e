package migrate

import (
	"slices"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout/store"
)

// distinctIDsTable has the contents of DistinctIDs.keys.
const distinctIDsTable store.Table[string] = "v1/distinct_ids"

// distinctKeyPrefix has capitals, so no normalized ID starts with it.
const distinctKeyPrefix = "ID/"

// maxSharpSCount bounds the result of listSharpSSpellings, whose length doubles with each pair.
const maxSharpSCount = 4

// DistinctIDs normalizes the IDs of the payout command. It keeps apart those that the current normalization makes
// equal, although one journal of release 0.2.0 has a payment for each.
type DistinctIDs struct {
	normalizeID func(id string) string
	// keys maps the SimplifyID of such an ID to its key in the store. One ID of each group keeps the result of
	// normalizeID, so that no further spelling counts as a new ID.
	keys map[string]string
}

// LoadDistinctIDs returns those that ImportJournal has stored in database. normalizeID is the current normalization.
func LoadDistinctIDs(database store.Store, normalizeID func(id string) string) (*DistinctIDs, error) {
	ids := &DistinctIDs{normalizeID: normalizeID}
	return ids, database.View(func(tx store.Transaction) (err error) {
		ids.keys, err = distinctIDsTable.Scan(tx, "")
		return err
	})
}

// NormalizeID implements payout.Options.NormalizeID.
func (d *DistinctIDs) NormalizeID(id string) string {
	if key, isDistinct := d.keys[paytext.SimplifyID(id)]; isDistinct {
		return key
	}
	return d.normalizeID(id)
}

// ListPaymentIDs implements payout.Options.ListPaymentIDs. The first result gives the nonce of an unchanged row. The others
// are those of the common spellings of id, except for spellings that name another payment.
func (d *DistinctIDs) ListPaymentIDs(id string) []string {
	texts := []string{paytext.SimplifyID(id)}
	if len([]rune(id)) == len(id) && !strings.Contains(texts[0], "ss") {
		return texts
	}
	lowercase := cases.Lower(language.Und).String(id)
	for _, spelling := range append([]string{id, lowercase, cases.Upper(language.Und).String(id)}, listSharpSSpellings(lowercase)...) {
		for _, form := range []norm.Form{norm.NFC, norm.NFD} {
			text := paytext.SimplifyID(form.String(spelling))
			if key, isDistinct := d.keys[text]; !slices.Contains(texts, text) && (!isDistinct || key == d.NormalizeID(id)) {
				texts = append(texts, text)
			}
		}
	}
	return texts
}

// listSharpSSpellings returns the texts whose capitals equal those of lowercase, because they have ß for some of its first
// maxSharpSCount pairs of s. It includes lowercase itself.
func listSharpSSpellings(lowercase string) []string {
	parts := strings.SplitN(lowercase, "ss", maxSharpSCount+1)
	spellings := parts[:1]
	for _, part := range parts[1:] {
		var longer []string
		for _, prefix := range spellings {
			longer = append(longer, prefix+"ss"+part, prefix+"ß"+part)
		}
		spellings = longer
	}
	return spellings
}

// addJournal must be called before the import of entries.
func (d *DistinctIDs) addJournal(tx store.Transaction, entries []Entry) error {
	groups := make(map[string][]string, len(entries))
	for _, entry := range entries {
		key := d.NormalizeID(entry.ID)
		groups[key] = append(groups[key], paytext.SimplifyID(entry.ID))
	}
	for key, texts := range groups {
		if len(texts) == 1 {
			continue
		}
		records, err := LoadRecords(tx, []string{key})
		if err != nil {
			return err
		}
		// The ID whose payment the store has keeps the key.
		ownerIndex := slices.IndexFunc(texts, func(text string) bool { return d.keys[text] == key })
		if ownerIndex < 0 && len(records[key]) > 0 {
			ownerIndex = slices.Index(texts, paytext.SimplifyID(records[key][0].ID))
		}
		for _, text := range texts {
			d.keys[text] = distinctKeyPrefix + text
		}
		d.keys[texts[max(ownerIndex, 0)]] = key
	}
	return distinctIDsTable.PutAll(tx, d.keys)
}
