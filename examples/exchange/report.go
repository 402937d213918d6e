package main

import (
	"cmp"
	"encoding/json"

	"github.com/proofrelay/proofrelay/payout"
)

// reportedWithdrawal has the fields of a stored record. To those of an earlier release it adds the current ones.
type reportedWithdrawal map[string]json.RawMessage

func (w *reportedWithdrawal) UnmarshalJSON(stored []byte) error {
	var record legacyWithdrawal
	if err := json.Unmarshal(stored, &record); err != nil {
		return err
	}
	entry := record.convertToEntry()
	entry.State = "" // Only a paid record implies its state.
	if record.Outcome == string(payout.StatePaid) {
		entry.State = payout.StatePaid
	}
	converted, err := json.Marshal(convertEntry(record.withdrawalRequest, &entry))
	fields := (*map[string]json.RawMessage)(w)
	// The stored fields replace the converted ones.
	return cmp.Or(err, json.Unmarshal(converted, fields), json.Unmarshal(stored, fields))
}
