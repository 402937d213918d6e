//go:build knownbugs

package explorer

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// declineTimeoutBlocks leaves time for the delivery, because a transfer that is delivered after its timeout is not declined.
const declineTimeoutBlocks = 50

// startWithDeclinedTransfer returns the ID of a transfer on an ordered channel, once its cause is shown as the inflow limit.
// The transfer has a credited predecessor, and times out timeoutBlocks after the tip of osprey.
func startWithDeclinedTransfer(t *testing.T, timeoutBlocks uint64) (*testNetwork, string) {
	n := startWithoutRelayers(t)
	n.startProcesses(devnet.RoleRelayer)
	n.openOrderedChannel()
	limit := protocol.FlowLimit{WindowSeconds: 3600, MaxInflow: protocol.NewAmount(2_000_000)}
	n.executeGovernance(n.Osprey, &protocol.Governance{
		Action: protocol.ActionUpdateDenom, Denom: protocol.DenomParameters{Name: "kestrel/uusd", FlowLimit: limit},
	})
	n.waitForDetail(n.saveOnChannel(1, "uusd", 100_000), "^the credit was proven")
	tip, err := n.Osprey.WaitForBlock(n.newContext(), 0)
	require.NoError(t, err)
	id := n.saveOnChannel(1, "uusd", tip.Height()+timeoutBlocks)
	n.waitForDetail(id, "exceeded the denom's inflow limit")
	return n, id
}

func TestKnownBugDeclineCauseIsLostAfterPolicyChanges(t *testing.T) {
	n, id := startWithDeclinedTransfer(t, 50_000)
	for index := range uint64(protocol.MaxInboundChanges) {
		denom := protocol.DenomParameters{Name: "kestrel/uusd", Paused: index%2 == 0}
		n.executeGovernance(n.Osprey, &protocol.Governance{Sequence: index + 1, Action: protocol.ActionUpdateDenom, Denom: denom})
	}
	// This credit shows that the server has the blocks of all changes.
	n.waitForDetail(n.executeOperations(n.newTransfer("after the changes")), "^the credit was proven")
	n.requireOverLimitCause(id, "16 changes of the denom's policy")
}

func TestKnownBugDeclineCauseIsLostAfterTheChannelCloses(t *testing.T) {
	n, id := startWithDeclinedTransfer(t, declineTimeoutBlocks)
	waitForDocument(n, "/api/transactions/"+id, func(t *assert.CollectT, transaction transactionResponse) {
		assert.Equal(t, client.StateRefunded, transaction.State)
	})
	// The refund closes the channel.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		end, err := n.Osprey.GetStateEntry(t.Context(), protocol.BuildChannelEndKey(1))
		require.NoError(collect, err)
		assert.Nil(collect, end.Value)
	}, testTimeout, testPollInterval)
	// This credit shows that the server has the block that removed the channel's end.
	later := n.newTransfer("after the close")
	later.Amount = protocol.NewAmount(1)
	n.waitForDetail(n.executeOperations(later), "^the credit was proven")
	n.requireOverLimitCause(id, "the close of its channel")
}

func (n *testNetwork) requireOverLimitCause(id, event string) {
	transaction := waitForDocument(n, "/api/transactions/"+id, func(t *assert.CollectT, transaction transactionResponse) {
		assert.NotNil(t, transaction.Declined)
	})
	require.Equal(n.t, protocol.DeclineOverLimit, transaction.Declined.Cause, "BUG: the cause of a decline is %s after %s", transaction.Declined.Cause, event)
}
