package migrate

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/cases"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestNonceTextsAreThoseOfRelease020(t *testing.T) {
	ids := new(DistinctIDs)
	require.Equal(t, []string{"jose\u0301", "jos\u00e9"}, ids.ListPaymentIDs("Jose\u0301"))
	require.Equal(t, []string{"ος", "οσ"}, ids.ListPaymentIDs("Ος"))
	require.Equal(t, []string{"7"}, ids.ListPaymentIDs("007.0"))
	require.Equal(t, []string{"strasse-kasse", "strasse-kaße", "straße-kasse", "straße-kaße"}, ids.ListPaymentIDs("STRASSE-KASSE"))
}

func TestIDsOfOneJournalStayDistinct(t *testing.T) {
	database := openStore(t)
	ids, err := LoadDistinctIDs(database, cases.Fold().String)
	require.NoError(t, err)
	var entries []Entry
	for index, id := range []string{"Weiss", "Weiß"} {
		entries = append(entries, Entry{Record: Record{Withdrawal: newWithdrawal(id, 1), State: StatePaid, TransactionID: protocol.Hash{byte(index)}}})
	}
	require.NoError(t, ImportJournal(database, ids, entries))
	ids, err = LoadDistinctIDs(database, cases.Fold().String)
	require.NoError(t, err)
	require.NotEqual(t, ids.NormalizeID("Weiss"), ids.NormalizeID("Weiß"))
	require.Equal(t, "weiss", ids.NormalizeID("WEISS"))
	require.Equal(t, []string{"weiß"}, ids.ListPaymentIDs("Weiß"))
	require.Equal(t, []string{"weiss"}, ids.ListPaymentIDs("Weiss"))
	require.Equal(t, ids.NormalizeID("Fuss"), ids.NormalizeID("Fuß"))
}

func TestReportAddsTheCurrentFieldsToAnEarlierWithdrawal(t *testing.T) {
	decode := func(record any) (fields ReportedWithdrawal) {
		encoded, err := json.Marshal(record)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &fields))
		return fields
	}
	transaction := make(protocol.SignedTransaction, 256)
	fields := decode(exchangeWithdrawal{Transaction: transaction, Outcome: "paid"})
	require.JSONEq(t, `"paid"`, string(fields["state"]))
	require.JSONEq(t, `"`+transaction.ID().String()+`"`, string(fields["transaction_id"]))
	require.Contains(t, fields, "transaction")
	require.Equal(t, ReportedWithdrawal{"state": []byte(`"signed"`)}, decode(map[string]string{"state": "signed"}))
}
