package faults_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// Osprey really forks: its only validator restarts from a copy of its disk, and finalizes other blocks.
func TestStartingRelayerReportsAnOldForkWhoseReceiptAcknowledgesNothing(t *testing.T) {
	const blocksAfterFork = 64
	n := createNetwork(t, useSingleValidators)
	forking := n.ListValidators(n.Osprey.ID())[0]
	n.startValidators()
	require.NoError(t, forking.Stop())
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(forking.DataDirectory())))

	n.startValidators()
	lost := newTransfer(n.Osprey, distantTimeout)
	require.NoError(t, n.submitTransfer(lost))
	n.relayBatch(n.Kestrel, proofrelayv1.RelayKind_RELAY_KIND_RECEIVE_BATCH, 0)
	lostStatus := n.waitForState(lost, client.StateCredited)
	n.forkedVouchers = map[string]uint64{n.Osprey.Route().ConvertDenom(lost.denom): transferAmount + deliveryShare}
	_, beforeFork := n.getSummary(n.Kestrel)

	require.NoError(t, forking.Kill())
	require.NoError(t, os.RemoveAll(forking.DataDirectory()))
	require.NoError(t, os.CopyFS(forking.DataDirectory(), os.DirFS(backup)))
	n.startValidators()
	n.reopenClient()
	n.waitForBlocks(n.Kestrel, blocksAfterFork)
	_, err := n.Osprey.WaitForBlock(n.ctx, beforeFork.ClientHeight)
	require.NoError(t, err)

	require.NoError(t, n.relayer.Start())
	n.waitForSummary(n.Kestrel, "the relayer reports the fork", func(summary *protocol.BlockSummary) bool { return summary.ClientFrozen })
	require.NoError(t, n.relayer.Kill())
	n.recoverClient(n.Kestrel)

	// Osprey has not seen the recovery, so its next batch has the ID of the lost one.
	tip, _ := n.getSummary(n.Kestrel)
	later := newTransfer(n.Osprey, tip.Height()+1)
	later.expectsRefund = true
	n.saveTransfer(later)
	require.Equal(t, lostStatus.BatchID, mustSucceed(n.Osprey.GetInclusion(n.ctx, mustSucceed(client.NewReference(later.signed)))).BatchID)
	n.waitForBlocks(n.Kestrel, 1)
	status := mustSucceed(n.Osprey.GetStatus(n.ctx, mustSucceed(client.NewReference(later.signed))))
	require.Equal(t, client.StateSaved, status.State, "the credit of the lost batch is not that of the later one")
	result := n.relayBatch(n.Osprey, proofrelayv1.RelayKind_RELAY_KIND_ACKNOWLEDGE_BATCH, 0)
	require.Equal(t, proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED, result.GetStatus(), result.GetDetail())
	require.Equal(t, client.StateRefunded, n.waitForState(later, client.StateAcknowledged).State)

	n.saveTransfers(distantTimeout)
	require.NoError(t, n.relayer.Start())
	n.requireSettlement()
	n.saveTransfers(distantTimeout) // Both directions are in the new epoch now.
	n.requireSettlement()
}

// useSingleValidators suits a test that waits for many blocks, and has no fault in consensus.
func useSingleValidators(options *devnet.Options) {
	options.SetValidatorCount(1)
	options.Ledgers[1].BlockInterval = options.Ledgers[0].BlockInterval
}

func (n *testNetwork) recoverClient(host *client.Ledger) {
	n.t.Helper()
	n.runCommand(0, append([]string{"governance", "submit"}, n.writeApprovedProposal(n.ListValidators(host.ID()), "recover")...)...)
}
