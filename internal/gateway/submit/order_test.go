package submit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestConfirmationAfterAnUnseenBlockKeepsTheOrder(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		skipped := signSend(0)
		successor := signSend(0)
		n.submitForCodes(walletAddress, skipped, successor)
		// For a paused gateway, a block precedes a confirmation that was due long before the slot.
		unseen := n.executePool(skipped.ID())
		time.Sleep(2 * confirmationDelay)
		n.deliverBlock(unseen)
		n.commitBlock()
		require.Equal(t, []protocol.Hash{successor.ID()}, n.executed)
		n.requireNothingHeld()
	})
}

func TestResubmissionByALaggingGatewayKeepsTheOrder(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		empty := n.executePool()
		skipped := signSend(0)
		successor := signSend(0)
		n.submitForCodes(walletAddress, skipped, successor)
		time.Sleep(n.options.Schedule.BlockInterval)
		unseen := n.executePool(skipped.ID())
		n.deliverBlock(empty)
		n.deliverBlock(unseen)
		n.commitBlock()
		require.Equal(t, []protocol.Hash{successor.ID()}, n.executed)
		n.requireNothingHeld()
	})
}

func TestUnorderedTransactionsAreConfirmedDespiteAnUnseenBlock(t *testing.T) {
	runWithNetwork(t, []behavior{dropping}, func(t *testing.T, n *fakeNetwork) {
		n.executePool()
		n.submitForCodes(walletAddress, signSend(0), signSend(1))
		time.Sleep(2 * confirmationDelay)
		require.Len(t, n.executePool().Transactions, 2)
	})
}

func TestOnlyOrderedRequestsSetKeepSenderOrder(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		n.submitForCodes(walletAddress, signSend(0), signSend(1))
		n.commitBlock()
		require.Zero(t, n.orderedRequestCount)
		n.submitForCodes(walletAddress, signSends(0, 2)...)
		n.commitBlock()
		require.Equal(t, 2, n.orderedRequestCount, "the batch is sent once and confirmed once")
	})
}
