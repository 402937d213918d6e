package migrate

import (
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
