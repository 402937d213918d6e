package submit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestFirstBlockAfterARestartHasTheLostPool(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		const batchCount = 2 * maxRestoreRequests
		for restartCount := 1; restartCount <= 2; restartCount++ {
			for accountIndex := range batchCount {
				n.submitForCodes(walletAddress, signSends(accountIndex, 2)...)
			}
			time.Sleep(time.Second)
			n.restartValidators()
			n.commitBlock()
			require.Len(t, n.executed, restartCount*2*batchCount)
			n.requireNothingHeld()
		}
	})
}

func TestOrderedTransactionsWaitForABlockThatTheRestartInterrupted(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		first := signSend(0)
		second := signSend(0)
		single := signSend(1)
		n.submitForCodes(walletAddress, first, second, single)
		time.Sleep(n.options.Schedule.BlockInterval)
		n.restartValidators()
		n.commitBlock()
		require.Equal(t, []protocol.Hash{single.ID()}, n.executed)
		n.commitBlock()
		require.Equal(t, []protocol.Hash{single.ID(), first.ID(), second.ID()}, n.executed)
	})
}
