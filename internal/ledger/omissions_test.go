package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyTransactionsThatCouldNotHaveFailedCountAsOmitted(t *testing.T) {
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 5, ChannelDepositMultiplier: 1}
	host := ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel
	type transactions = []protocol.SignedTransaction
	signTransfers := func(count int, amount uint64) (signed transactions) {
		for range count {
			signed = append(signed, host.SignOperation(0, host.BuildTransfer(amount)))
		}
		return signed
	}
	refill := &protocol.Send{Payment: host.BuildTransfer(1).Payment}
	refill.Receiver = ledgertest.DeriveAccountKey(0).Address()
	overHalf := host.GetBalance(refill.Receiver, refill.Denom) / 3 * 2
	refill.Amount = protocol.NewAmount(overHalf)
	small := signTransfers(3, 1)
	for name, testCase := range map[string]struct {
		included, candidates transactions
		expectedCount        int
	}{
		"included":         {small, small, 0},
		"included in part": {small[:1], small, 2},
		"omitted":          {signTransfers(5, 1), small, 3},
		"pooled twice":     {small[:1], transactions{small[1], small[1]}, 1},
		"over half full":   {signTransfers(6, 1), small, 0},
		"funds for one":    {small, signTransfers(3, overHalf), 1},
		"spent and refilled": {
			append(signTransfers(1, overHalf), host.SignOperation(1, refill)), signTransfers(1, overHalf), 0,
		},
	} {
		block := &ledger.Block{Bundles: []*ledger.Bundle{host.BuildBundle(testCase.included...)}}
		result, err := host.State().Execute(block)
		require.NoError(t, err, name)
		candidates := []*ledger.Bundle{host.BuildBundle(testCase.candidates...)}
		require.Equal(t, testCase.expectedCount, host.State().CountOmittedTransactions(block, result.State, candidates), name)
	}
}
