//go:build knownbugs

package submit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugRejectedTransactionIsDroppedBeforeItsExpiry(t *testing.T) {
	runWithNetwork(t, nil, func(t *testing.T, n *fakeNetwork) {
		sequenced := signSend(0, func(edited *protocol.Transaction) {
			edited.Sequence = new(protocol.AccountSequence)
			edited.ValidUntilHeight = n.options.Schedule.CountBlocks(protocol.MaxSequencedValidity)
		})
		n.submitForCodes(walletAddress, sequenced)
		isPending, _ := n.GetStatus(sequenced.ID())
		require.True(t, isPending)
		n.refuseAccount0(protocol.CodeInsufficientFunds)
		n.restartValidators()
		time.Sleep(protocol.MaxValidity + 2*n.options.Schedule.BlockInterval)
		n.refuseAccount0("")
		n.commitBlock()
		n.commitBlock()
		require.Equal(t, []protocol.Hash{sequenced.ID()}, n.executed, "BUG: a valid transaction was not resent after its funds returned")
	})
}
