package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestThroughGateways(t *testing.T) {
	t.Parallel()
	n := startGatewayNetwork(t)
	t.Run("old tips change no result", n.testOldTips)
	t.Run("no call fails while the only gateway lags for a moment", n.testLaggingGateway)
	t.Run("an old balance loses", n.testOldBalance)
	t.Run("a statement reconciles despite a lying gateway", n.testStatement)
	t.Run("one of two gateways cannot falsify a statement", n.testStatementOfTwoGateways)
	t.Run("the only gateway cannot falsify a statement", n.testStatementOfOneGateway)
	t.Run("a rejected transfer ends as not included", n.testNotIncluded)
	t.Run("a waiting wallet holds one connection", n.testConnectionCount)
}

func (n *gatewayNetwork) testOldTips(t *testing.T) {
	serveOldTips := replayFirstResponse[*proofrelayv1.GetTipsResponse]()
	earlier := n.openWallet(t, serveOldTips)
	status := earlier.payReceiver(t, n.key)
	proof, err := earlier.source.GetProof(earlier.ctx, client.Reference{ID: status.ID})
	require.NoError(t, err)
	require.NotContains(t, earlier.listMethods(), "GetBlockEvents")
	require.True(t, verifyProofFile(t, n.config, proof.Encode()).Status.State.HasReached(client.StateCredited))
	n.openWallet(t, serveOldTips).payReceiver(t, n.key)
}

func (n *gatewayNetwork) testLaggingGateway(t *testing.T) {
	single := n.selectGateways(1)
	var once sync.Once
	omitSourceTipOnce := editGatewayResponses(func(response *proofrelayv1.GetTipsResponse) {
		once.Do(func() { response.Tips = response.Tips[1:] })
	})
	single.openWallet(t, omitSourceTipOnce).signTransfer(t, n.key, 0)

	w := single.openWallet(t, refuseFirstRequests())
	status := w.payReceiver(t, n.key)
	_, err := w.source.GetProof(w.ctx, client.Reference{ID: status.ID})
	require.NoError(t, err)
	statement, err := w.source.Counterparty().GetStatement(w.ctx, w.receiver, client.StatementRequest{})
	require.NoError(t, err)
	require.Equal(t, 1, statement.RowCount)
}

func (n *gatewayNetwork) testOldBalance(t *testing.T) {
	serveOldBalance := replayFirstResponse[*proofrelayv1.GetBalancesResponse]()
	w := n.openWallet(t, serveOldBalance)
	_, err := w.source.Counterparty().GetBalances(w.ctx, w.receiver)
	require.NoError(t, err)
	w.payReceiver(t, n.key)
	balances, err := n.openWallet(t, serveOldBalance).source.Counterparty().GetBalances(w.ctx, w.receiver)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(7), balances.GetAmount("kestrel/uusd"))
}

func (n *gatewayNetwork) testStatement(t *testing.T) {
	w := n.openWallet(t, editGatewayResponses(func(response *proofrelayv1.GetStatementResponse) {
		response.Rows = response.Rows[:len(response.Rows)/2]
	}))
	key := n.LoadAccount(t, "bob")
	opening, err := w.source.GetBalances(w.ctx, key.Address())
	require.NoError(t, err)
	const transferCount = 601 // Their rows need two pages.
	var references []client.Reference
	var transactions []protocol.SignedTransaction
	for range transferCount {
		transactions = append(transactions, w.signTransfer(t, key, 0))
		references = append(references, client.Reference{ID: transactions[len(transactions)-1].ID()})
	}
	var statement *client.Statement
	for statement == nil || statement.RowCount < 2*transferCount {
		_, err = w.source.Submit(w.ctx, transactions...)
		require.NoError(t, err)
		require.NoError(t, poll.Sleep(w.ctx, w.source.Schedule().BlockInterval))
		w.source.UseFileOrder()
		statement, err = w.source.GetStatement(w.ctx, key.Address(), client.StatementRequest{Opening: &opening})
		require.NoError(t, err)
	}
	changes := make(map[protocol.Hash][]string)
	for row, err := range statement.Rows(w.ctx) {
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), row.Time, 2*testTimeout)
		changes[row.TransactionID] = append(changes[row.TransactionID], row.Kind+" "+row.Change.String())
	}
	fee, err := w.source.GetMinimumFee(w.ctx, "uusd")
	require.NoError(t, err)
	for _, reference := range references {
		require.ElementsMatch(t, []string{"withdrawal -7", "fee -" + fee.String()}, changes[reference.ID])
	}

	earlier, err := w.source.GetStatement(w.ctx, key.Address(), client.StatementRequest{LastHeight: opening.Height})
	require.NoError(t, err)
	require.ElementsMatch(t, opening.Coins, earlier.Closing)
	opening.Coins = opening.Coins[1:]
	_, err = w.source.GetStatement(w.ctx, key.Address(), client.StatementRequest{Opening: &opening})
	require.ErrorContains(t, err, "rows lead back to")
}

func (n *gatewayNetwork) testNotIncluded(t *testing.T) {
	w := n.openWallet(t, nil)
	signed := w.signTransfer(t, protocol.GeneratePrivateKey(), 2*time.Second)
	rejections, err := w.source.Submit(w.ctx, signed)
	require.NoError(t, err)
	require.NotEmpty(t, protocol.GetRejectionCode(rejections[0]))
	reference, err := client.NewReference(signed)
	require.NoError(t, err)
	status, err := w.source.Wait(w.ctx, reference, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateNotIncluded, status.State)
}

func (n *gatewayNetwork) testConnectionCount(t *testing.T) {
	require.NoError(t, n.ListProcesses(devnet.RoleRelayer)[0].Kill())
	w := n.openWallet(t, nil)
	signed := w.signTransfer(t, n.key, 0)
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	cancelAtOneConnection := func() {
		_ = poll.WaitUntil(ctx, 10*time.Millisecond, func() bool { return w.countOpenConnections() == 1 })
		cancel()
	}
	_, err := w.source.SubmitAndWait(ctx, signed, client.WaitOptions{OnProgress: func(status *client.Status) {
		if status.State == client.StateSaved {
			go cancelAtOneConnection()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	w.Close()
	require.NoError(t, poll.WaitUntil(w.ctx, 10*time.Millisecond, func() bool { return w.countOpenConnections() == 0 }))
}
