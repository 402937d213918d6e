package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

func TestMissingBlocksOfTheOtherLedgerFailOnlyARangeThatNeedsThem(t *testing.T) {
	for name, testCase := range map[string]struct {
		commitMissingBlocks func(*ledgertest.Pair)
		expectedErr         error
	}{
		"idle": {func(*ledgertest.Pair) {}, nil},
		"credit": {func(pair *ledgertest.Pair) {
			pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, 1000))
			pair.RelayOnce()
		}, client.ErrHistoryPruned},
		"transfer": {func(pair *ledgertest.Pair) {
			pair.Osprey.CommitTransactions(signTransfer(pair.Osprey, 0, 1000))
		}, client.ErrHistoryPruned},
	} {
		t.Run(name, func(t *testing.T) {
			pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
			completeTransfer(pair)
			pair.Kestrel.CommitEmptyBlocks(1)
			start := recordHistory(t, pair).getTip(kestrel)
			testCase.commitMissingBlocks(pair)
			pair.Osprey.CommitEmptyBlocks(2)
			earliestHeight := pair.Osprey.Height()
			completeTransfer(pair)

			streams := recordHistory(t, pair).buildStreams([2]uint64{start.Height(), earliestHeight})
			streams[osprey].isMatchingStartMissing, streams[osprey].matchingHeight = true, getSummary(start).ClientHeight
			report, err := checkStreams(streams)
			require.ErrorIs(t, err, testCase.expectedErr)
			require.Empty(t, report.Violations)
		})
	}
}
