package follower

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBlockWaitsForTheCounterpartyBlocksThatItsLightClientVerified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := New([2]*client.Ledger{})
		var consumed []string
		follower.AddConsumer(func(_ context.Context, block *ObservedBlock) error {
			consumed = append(consumed, fmt.Sprintf("%d/%d", block.LedgerIndex, block.Height()))
			return nil
		})
		arrivals := [2]chan *ObservedBlock{make(chan *ObservedBlock, queueLength), make(chan *ObservedBlock, queueLength)}
		go func() { _ = follower.orderBlocks(t.Context(), arrivals) }()
		go func() { _ = follower.subscriptions[0].consumeBlocks(t.Context()) }()
		sendBlock := func(ledgerIndex int, height int64, clientHeight uint64) {
			header := &lightclient.Header{Consensus: lightclient.ConsensusHeader{Height: uint64(height)}}
			arrivals[ledgerIndex] <- &ObservedBlock{Block: &client.Block{Header: header}, LedgerIndex: ledgerIndex, Summary: &protocol.BlockSummary{ClientHeight: clientHeight}}
			synctest.Wait()
		}

		sendBlock(0, 1, 0)
		sendBlock(0, 2, 1)
		sendBlock(0, 3, 1)
		require.Equal(t, []string{"0/1"}, consumed)
		require.False(t, follower.HasConsumed(0, 2))

		sendBlock(1, 1, 1)
		require.Equal(t, []string{"0/1", "1/1", "0/2", "0/3"}, consumed)
		require.True(t, follower.HasConsumed(0, 3))
	})
}
