package index

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestStalledDiskBlocksABoundedNumberOfThreads(t *testing.T) {
	const keyCount = 2 * maxConcurrentBlockReads
	var isStalled atomic.Bool
	var blockedCount atomic.Int64
	resumed := make(chan struct{})
	filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			blockedCount.Add(1)
			<-resumed
		}
		return nil
	}))
	indexes, closeIndexes := openIndexes(t, filesystem)
	batch := indexes[0].disk.NewBatch()
	for key := range uint64(keyCount) {
		batch.Set(tableTransaction.EncodeKey(key), make([]byte, 16<<10)) // Each value fills a block.
	}
	require.NoError(t, indexes[0].disk.Commit(batch))
	closeIndexes()
	indexes, closeIndexes = openIndexes(t, filesystem)
	defer closeIndexes()
	readKey := func(key uint64) {
		_, err := indexes[0].disk.Get(tableTransaction.EncodeKey(key))
		assert.NoError(t, err)
	}
	readKey(0) // It loads the table's filter and index.

	isStalled.Store(true)
	var reads sync.WaitGroup
	defer reads.Wait()
	defer close(resumed)
	for key := range uint64(keyCount) {
		reads.Go(func() { readKey(key) })
	}
	require.Eventually(t, func() bool { return blockedCount.Load() >= maxConcurrentBlockReads/2 }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return blockedCount.Load() > maxConcurrentBlockReads }, 200*time.Millisecond, time.Millisecond)
}

func TestLongSumOfChangesProceedsInSteps(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	const sendCount = changesPerStep + 10
	var sends []protocol.Operation
	for range sendCount {
		send := &protocol.Send{Payment: pair.Kestrel.BuildTransfer(3).Payment}
		send.Receiver = protocol.Address{1}
		sends = append(sends, send)
	}
	commitOperations(t, pair.Kestrel, sends[:sendCount/2]...)
	commitOperations(t, pair.Kestrel, sends[sendCount/2:]...)
	var stepCounts []int
	sum, err := indexPair(t, pair).SumChanges(protocol.Address{1}, eventlog.HeightRange{First: 1, Last: pair.Kestrel.Height()}, func(changeCount int) error {
		stepCounts = append(stepCounts, changeCount)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []int{changesPerStep, 10}, stepCounts)
	coins, err := sum.Amounts.ListCoins()
	require.NoError(t, err)
	require.Len(t, coins, 1)
	require.Equal(t, protocol.NewAmount(3*sendCount), coins[0].Amount)
}
