package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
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

func TestExcessThatEndsBeforeTheFirstHeaderAfterARecoveryIsNeverPassed(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	pair.Kestrel.CommitEmptyBlocks(5)
	commitRecovery(pair.Osprey, 2)
	// This transfer is still in flight at the end, and its escrow hides the unbacked voucher.
	pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, 1000))
	recorded := recordHistory(t, pair)
	supplies := getSummary(recorded.getTip(osprey)).Supplies
	for index := range supplies {
		if supplies[index].Denom == "kestrel/ukes" {
			supplies[index].Total = protocol.NewAmount(1)
		}
	}
	startHeights := [2]uint64{kestrel: 2, osprey: pair.Osprey.Height()}
	violations := recorded.runAudit(t, startHeights).Violations
	require.NotEmpty(t, violations)
	require.Contains(t, violations[0].Evidence, "exceeds the escrow of 0")

	streams := recorded.buildStreams(startHeights)
	streams[osprey].readMaxProofHeight = func(uint64, uint64) (uint64, error) { return 0, client.ErrHistoryPruned }
	report, err := checkStreams(streams)
	require.ErrorIs(t, err, client.ErrHistoryPruned)
	require.Empty(t, report.Violations)
}
