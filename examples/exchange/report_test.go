package main

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestReportAddsTheCurrentFieldsToALegacyWithdrawal(t *testing.T) {
	reportRecord := func(record any) (stored, reported string) {
		encoded, err := json.Marshal(record)
		require.NoError(t, err)
		var fields reportedWithdrawal
		require.NoError(t, json.Unmarshal(encoded, &fields))
		output, err := json.Marshal(fields)
		require.NoError(t, err)
		return string(encoded), string(output)
	}
	transaction := make(protocol.SignedTransaction, 256)
	_, reported := reportRecord(legacyWithdrawal{Transaction: transaction, RefundedIDs: []protocol.Hash{{1}}, Outcome: "paid"})
	var current withdrawal
	require.NoError(t, json.Unmarshal([]byte(reported), &current))
	require.Equal(t, withdrawal{State: payout.StatePaid, TransactionID: transaction.ID(), RefundCount: 1, Outcome: "paid"}, current)
	require.Contains(t, reported, `"transaction":`)

	unknown := withdrawal{TransactionID: protocol.Hash{2}, Outcome: legacyOutcomeUnknown}
	for _, record := range []withdrawal{current, unknown, {State: payout.StateSigned, ExpiredCount: 2}} {
		stored, reported := reportRecord(record)
		require.JSONEq(t, stored, reported)
	}
}
