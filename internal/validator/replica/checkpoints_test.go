package replica

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyALargeCheckpointWaitsForTheMiddleOfTheSlot(t *testing.T) {
	schedule := protocol.Schedule{GenesisTime: time.Unix(0, 0), BlockInterval: 12 * time.Second}
	for seconds, expectedSeconds := range map[int64]float64{24: 5, 27: 2, 29: 0, 30: 0, 31: 10, 35: 6} {
		now := time.Unix(seconds, 0)
		require.InDelta(t, expectedSeconds, computeCheckpointDelay(schedule, minCheckpointOperations, now).Seconds(), 0)
		require.Zero(t, computeCheckpointDelay(schedule, 1000, now))
	}
}

// listCheckpoints returns the heights that a validator selects after a checkpoint at startHeight, and those at which it writes them.
func listCheckpoints(startHeight uint64) (selectedHeights, writeHeights []uint64) {
	c := &checkpointer{maxBlockCount: math.MaxUint64, blockInterval: 2 * time.Second}
	for height := startHeight + 1; height <= 20_000; height++ {
		c.recordState(new(ledger.State), height, 5000+int(height%11)*1000, 5_000_000)
		if c.blockCount == 0 {
			selectedHeights = append(selectedHeights, height)
		}
		if c.held != nil && c.holdShare <= 0 {
			writeHeights = append(writeHeights, height)
			c.held = nil
		}
	}
	return selectedHeights, writeHeights
}

// An interval is about 500 blocks.
func TestValidatorsSelectTheSameHeightsAndWriteThemAtDifferentTimes(t *testing.T) {
	expectedHeights, firstWriteHeights := listCheckpoints(0)
	for index, height := range expectedHeights[:len(expectedHeights)-1] {
		require.InDelta(t, 375, expectedHeights[index+1]-height, 128)
		require.InDelta(t, height+30, firstWriteHeights[index], 31)
	}
	const comparedCount = 20
	for startHeight := uint64(0); startHeight < 500; startHeight += 50 {
		selectedHeights, writeHeights := listCheckpoints(startHeight)
		require.Equal(t, expectedHeights[len(expectedHeights)-comparedCount:], selectedHeights[len(selectedHeights)-comparedCount:])
		require.NotEqual(t, firstWriteHeights[len(firstWriteHeights)-comparedCount:], writeHeights[len(writeHeights)-comparedCount:])
	}
}

func TestLargeBlocksDoNotShortenTheInterval(t *testing.T) {
	const entryCount, blockCount = 8_000_000, 10_000
	for _, operationCount := range []int{100_000, 1_200_000, 2_400_000, 4_200_000} {
		c := &checkpointer{maxBlockCount: math.MaxUint64, blockInterval: 12 * time.Second}
		selectionCount := 0
		for height := range uint64(blockCount) {
			if c.recordState(new(ledger.State), height, operationCount, entryCount); c.blockCount == 0 {
				selectionCount++
			}
		}
		require.Greater(t, blockCount*operationCount/selectionCount, entryCount*7/10, "blocks of %d operations", operationCount)
	}
}

func TestGrowingStateLengthensTheCurrentInterval(t *testing.T) {
	c := &checkpointer{maxBlockCount: math.MaxUint64, blockInterval: 12 * time.Second}
	c.recordState(new(ledger.State), 1, 490_000, 1_000_000)
	c.recordState(new(ledger.State), 2, 1_100_000, 3_200_000)
	c.recordState(new(ledger.State), 3, 1_100_000, 5_400_000)
	require.Nil(t, c.held)
}

// A block of 100,000 transfers a second has a sixth of the interval of 7 million entries.
func TestValidatorsSpreadTheirWritesOverSeveralLargeBlocks(t *testing.T) {
	const validatorCount = 1000
	writeCounts := make(map[uint64]int)
	for range validatorCount {
		c := &checkpointer{maxBlockCount: math.MaxUint64, blockInterval: 12 * time.Second}
		height := uint64(0)
		for c.held == nil || c.holdShare > 0 {
			height++
			c.recordState(new(ledger.State), height, 1_200_000, 7_000_000)
		}
		writeCounts[height]++
	}
	require.Len(t, writeCounts, 3)
	for height, count := range writeCounts {
		require.Less(t, count, validatorCount/2, "validators that write at height %d", height)
	}
}

func TestHoldOfAVeryLargeStateEndsAfterMaxHoldOperations(t *testing.T) {
	c := &checkpointer{maxBlockCount: math.MaxUint64, held: new(ledger.State), holdShare: 1}
	c.recordState(new(ledger.State), 1, maxHoldOperations, 100_000_000)
	require.LessOrEqual(t, c.holdShare, 0.0)
}

func TestFirstCheckpointOfEachLaterPeriodBecomesABalanceSnapshot(t *testing.T) {
	f := newDraftFixture(t)
	f.CommitEmptyBlocks(9)
	schedule := protocol.Schedule{BlockInterval: 25 * 24 * time.Hour / 4}
	for height := uint64(1); height <= 9; height += 2 {
		require.NoError(t, f.proposer.checkpoints.archiveBalances(t.Context(), schedule, f.GetBlock(height).State))
	}
	stored := f.proposer.checkpoints.store.GetArchive()
	require.Equal(t, []uint64{5, 9}, stored.ListBalanceHeights())
	reader := archive.NewReader(archive.ReaderOptions{Sources: []archive.Source{stored}})
	balances, err := reader.ReadBalances(t.Context(), f.GetBlock(5).Header, []protocol.Address{ledgertest.DeriveAccountKey(0).PublicKey().Address()})
	require.NoError(t, err)
	require.NotEmpty(t, balances[0])
}
