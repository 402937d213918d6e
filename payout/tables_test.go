package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/payout/store"
)

func TestFailoverDuringABlockDownloadPaysOnce(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	replicaPath := p.storePath + ".replica"
	var failoverErr error
	p.usePayer(func(payer *Payer) {
		contents, err := os.ReadFile(p.storePath)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(replicaPath, contents, 0o600))
		_, err = payer.Pay(t.Context(), p.withdrawals, nil)
		require.NoError(t, err)

		// These are the steps of readHistory, with a failover between them.
		stored, err := metadataTable.Read(p.Store, metadataKey)
		require.NoError(t, err)
		_, err = p.Ledger.WaitForBlock(t.Context(), stored.NextHeight)
		require.NoError(t, err)
		replica, err := store.OpenFile(replicaPath)
		require.NoError(t, err)
		defer replica.Close()
		payer.options.Store = replica
		failoverErr = payer.readBlocks(t.Context(), stored.NextHeight, stored.NextHeight, stored.NextHeight)
	})
	p.storePath = replicaPath
	p.waitForNextWindow()
	p.runToState(StatePaid)
	p.requirePaymentCount(1)
	require.ErrorIs(t, failoverErr, store.ErrRolledBack)
}
