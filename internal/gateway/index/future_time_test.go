package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestTimeBoundSelectsNoBlockThatIsDatedInTheFuture(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{GenesisDelay: ledgertest.FutureGenesisDelay})
	pair.Kestrel.CommitEmptyBlocks(4)
	pair.Osprey.CommitEmptyBlocks(1)
	x := indexPair(t, pair)
	for _, query := range []StatementQuery{{StartTime: time.Now(), Limit: 1}, {EndTime: time.Now(), Limit: 1}} {
		_, err := x.ReadStatement(query)
		require.ErrorContains(t, err, "dated in the future")
	}
	page, err := x.ReadStatement(StatementQuery{Heights: eventlog.HeightRange{First: 2, Last: 3}, Limit: 1})
	require.NoError(t, err)
	require.Equal(t, eventlog.HeightRange{First: 2, Last: 3}, page.Heights)
}

func TestPeriodOfBlocksDatedByWrongClocksIsRejectedAfterThatDate(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	correctedTime := pair.Kestrel.CommitBlocksAfterClockJump(48 * time.Hour)
	pair.Osprey.CommitEmptyBlocks(1)
	x := indexPair(t, pair)
	schedule := protocol.Schedule{GenesisTime: pair.Genesis.Time, BlockInterval: 2 * time.Second}
	for _, query := range []StatementQuery{{StartTime: correctedTime}, {EndTime: correctedTime}} {
		query.Schedule = schedule
		_, err := x.ReadStatement(query)
		require.ErrorContains(t, err, "clocks were wrong")
	}
	page, err := x.ReadStatement(StatementQuery{Schedule: schedule, StartTime: pair.Genesis.Time.Add(-time.Hour)})
	require.NoError(t, err)
	require.Equal(t, eventlog.HeightRange{First: 1, Last: pair.Kestrel.Height()}, page.Heights)
}
