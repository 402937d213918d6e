//go:build knownbugs

package index

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

// The blocks are dated two days after they were finalized, as after the validators' clocks were that far ahead.
func TestKnownBugPeriodOmitsBlocksDatedByWrongClocks(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(4)
	pair.Osprey.CommitEmptyBlocks(1)
	x := indexPair(t, pair)
	finalizationTime := pair.Genesis.Time.Add(-48 * time.Hour)
	query := StatementQuery{StartTime: finalizationTime.Add(-time.Hour), EndTime: finalizationTime.Add(time.Hour), Limit: 1}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(finalizationTime.Add(72 * time.Hour)))
		page, err := x.ReadStatement(query)
		require.True(t, err != nil || !page.Heights.IsEmpty(), "BUG: the period omits the blocks that were finalized in it")
	})
}
