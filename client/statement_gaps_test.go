package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOpeningBalancesProveThatAnUnknownRefundIsOfAnotherAccount(t *testing.T) {
	n := startNetworkWith(t, ledgertest.Options{Version: protocol.Version3})
	expiring := n.Kestrel.BuildTransfer(8)
	expiring.TimeoutHeight = 1
	n.Kestrel.CommitTransactions(n.Kestrel.SignOperation(0, expiring))
	n.Kestrel.CommitEmptyBlocks(2)
	pruneHistory(n.kestrel.validators, 2)
	n.Osprey.CommitEmptyBlocks(2)
	n.RelayUntilIdle()
	const refundHeight = 4
	sender, funded, empty := senderKey.Address(), receiver, protocol.Address{1}
	payment := n.Kestrel.BuildTransfer(900).Payment
	payment.Receiver = empty
	n.Kestrel.CommitTransactions(n.Kestrel.SignOperation(0, &protocol.Send{Payment: payment}))
	n.publishFirstBlocks()
	getOpening := func(address protocol.Address) *client.Balances {
		return &client.Balances{Height: refundHeight - 1, Coins: n.Kestrel.GetBlock(refundHeight - 1).State.GetBalances(address)}
	}
	require.NotEmpty(t, getOpening(funded).Coins)

	for name, test := range map[string]struct {
		address  protocol.Address
		request  client.StatementRequest
		isProven bool
		rowCount int
	}{
		"empty at the start":         {empty, client.StatementRequest{FirstHeight: refundHeight}, true, 1},
		"refund after the range":     {empty, client.StatementRequest{FirstHeight: refundHeight - 1, LastHeight: refundHeight - 1}, true, 0},
		"earlier balances":           {funded, client.StatementRequest{Opening: getOpening(funded)}, true, 0},
		"no earlier balances":        {funded, client.StatementRequest{FirstHeight: refundHeight}, false, 0},
		"refunded":                   {sender, client.StatementRequest{FirstHeight: refundHeight}, false, 0},
		"refunded, earlier balances": {sender, client.StatementRequest{Opening: getOpening(sender)}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, []protocol.Address{test.address}, test.request)
			if !test.isProven {
				require.ErrorIs(t, err, client.ErrHistoryPruned)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.rowCount, statement.RowCount)
			require.ElementsMatch(t, n.Kestrel.GetBlock(statement.LastHeight).State.GetBalances(test.address), statement.Closing)
		})
	}
}

func TestOpenStartNamesTheFirstHeightAfterLostBlocks(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(5)
	pruneHistory(n.kestrel.validators, n.Kestrel.Height())
	firstHeight := n.Kestrel.Height() + 1
	commitDeposit(n.Kestrel)
	n.publishFirstBlocks()
	addresses := []protocol.Address{receiver}

	_, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{})
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
	var missing *client.OpenStartError
	require.ErrorAs(t, err, &missing)
	require.Equal(t, firstHeight, missing.FirstHeight)
	statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{FirstHeight: firstHeight})
	require.NoError(t, err)
	require.Equal(t, 1, statement.RowCount)
	_, err = n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{FirstHeight: firstHeight - 1})
	require.ErrorIs(t, err, client.ErrArchiveUnavailable)
}
