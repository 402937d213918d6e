package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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
