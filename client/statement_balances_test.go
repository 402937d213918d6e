package client_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPastBalancesEqualThoseProvenAtTheirHeight(t *testing.T) {
	n := startNetwork(t)
	addresses := []protocol.Address{senderKey.Address(), receiver}
	var history [][]client.Balances
	for range 3 {
		n.commitTransfer(7)
		commitDeposit(n.Kestrel)
		n.publishFirstBlocks()
		balances, err := n.kestrel.sdk.GetManyBalances(n.ctx, addresses)
		require.NoError(t, err)
		history = append(history, balances)
	}
	for _, expected := range history {
		balances, err := n.kestrel.sdk.GetPastBalances(n.ctx, addresses, expected[0].Height, time.Time{})
		require.NoError(t, err)
		for index := range addresses {
			require.Equal(t, expected[index].Height, balances[index].Height)
			require.ElementsMatch(t, expected[index].Coins, balances[index].Coins)
		}
	}
}

func TestStatementWithASavedProofReadsNoLaterBlock(t *testing.T) {
	n := startNetwork(t)
	addresses := []protocol.Address{receiver}
	commitDeposit(n.Kestrel)
	commitDeposit(n.Kestrel)
	n.publishFirstBlocks()
	saved, file, err := n.kestrel.sdk.GetBalanceProof(n.ctx, addresses)
	require.NoError(t, err)
	commitDeposit(n.Kestrel)
	n.publishBlocks()
	n.openClient()
	var highestHeight atomic.Uint64
	injectFault(n.kestrel.validators, withoutArchive(editResponses(func(page *proofrelayv1.GetBlockEventsResponse) {
		highestHeight.Store(max(highestHeight.Load(), page.GetBlocks()[len(page.GetBlocks())-1].GetHeight()))
	})))

	proven, err := n.kestrel.sdk.VerifyBalanceProof(n.ctx, file)
	require.NoError(t, err)
	statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{FirstHeight: 2, Proven: proven})
	require.NoError(t, err)
	require.Equal(t, saved[0].Height, highestHeight.Load())
	require.Equal(t, client.CompletenessProven, statement.Completeness)
	require.ElementsMatch(t, saved[0].Coins, statement.Closing)
	require.NotEqual(t, statement.Opening, statement.Closing)

	_, err = n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{LastHeight: n.Kestrel.Height(), Proven: proven})
	require.ErrorContains(t, err, "is the height of the proof")
	_, err = n.kestrel.sdk.GetCombinedStatement(n.ctx, []protocol.Address{{9}}, client.StatementRequest{Proven: proven})
	require.ErrorContains(t, err, "is not among their addresses")
}

func TestLedgerVerifiesAnOldBalanceProofAndRefusesRetiredKeys(t *testing.T) {
	n, fork := startNetwork(t), startNetworkWith(t, ledgertest.Options{})
	commitDeposit(fork.Kestrel)
	var files [][]byte
	for _, network := range []*testNetwork{n, fork} {
		network.publishFirstBlocks()
		_, file, err := network.kestrel.sdk.GetBalanceProof(n.ctx, []protocol.Address{receiver})
		require.NoError(t, err)
		files = append(files, file)
	}
	n.retireValidators()
	n.publishFirstBlocks()
	n.openClient()
	_, err := n.kestrel.sdk.VerifyBalanceProof(n.ctx, files[0])
	require.NoError(t, err)
	_, err = n.kestrel.sdk.VerifyBalanceProof(n.ctx, files[1])
	require.ErrorContains(t, err, "finalized another block")
}

func TestStatementWithABalanceSnapshotReadsOnlyItsRange(t *testing.T) {
	n := startNetwork(t)
	addresses := []protocol.Address{receiver, senderKey.Address(), {9}}
	for range 6 {
		commitDeposit(n.Kestrel)
	}
	n.Kestrel.CommitEmptyBlocks(300)
	commitDeposit(n.Kestrel)
	n.publishBlocks()
	const snapshotHeight = 3
	requests := []client.StatementRequest{
		{FirstHeight: 2, LastHeight: 5}, {FirstHeight: 4, LastHeight: 5}, {FirstHeight: 2, LastHeight: 3}, {FirstHeight: 2, LastHeight: 2}, {LastHeight: 2},
	}
	var expected []*client.Statement
	for _, request := range requests {
		statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, request)
		require.NoError(t, err)
		require.Equal(t, n.Kestrel.Height(), statement.ProvenHeight)
		expected = append(expected, statement)
	}
	// The first two validators claim the state of another height.
	for index, claimed := range [][2]uint64{{2, 6}, {snapshotHeight, 6}, {snapshotHeight, snapshotHeight}} {
		require.NoError(t, n.kestrel.validators[index].store.PutBalances(claimed[0], func(output io.Writer) ([]byte, error) {
			return layout.WriteBalances(output, n.Kestrel.GetBlock(claimed[1]).State.IndexedAccounts())
		}))
	}
	n.openClient()
	var hasLaterBlock atomic.Bool
	injectFault(n.kestrel.validators, editResponses(func(page *proofrelayv1.GetBlockEventsResponse) {
		if page.GetBlocks()[len(page.GetBlocks())-1].GetHeight() > 5 {
			hasLaterBlock.Store(true)
		}
	}))
	for index, request := range requests {
		statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, request)
		require.NoError(t, err)
		require.EqualValues(t, snapshotHeight, statement.ProvenHeight)
		require.Equal(t, expected[index].AccountOpenings, statement.AccountOpenings)
		require.Equal(t, expected[index].AccountClosings, statement.AccountClosings)
		require.NotEqual(t, statement.Opening, statement.Closing)
	}
	require.False(t, hasLaterBlock.Load())
}

func TestOpeningBalancesRevealRowsThatAQuorumOmitsAfterASnapshot(t *testing.T) {
	const snapshotHeight, lastHeight = 3, 5
	n := startNetwork(t)
	for range lastHeight {
		commitDeposit(n.Kestrel)
	}
	n.Kestrel.CommitEmptyBlocks(300)
	n.publishFirstBlocks()
	snapshot := n.Kestrel.GetBlock(snapshotHeight).State
	require.NoError(t, n.kestrel.validators[0].store.PutBalances(snapshotHeight, func(output io.Writer) ([]byte, error) {
		return layout.WriteBalances(output, snapshot.IndexedAccounts())
	}))
	gateways := []*mockGateway{n.startMockGateway(), n.startMockGateway()}
	for _, gateway := range gateways {
		gateway.statement = new(statementResponse)
		publishBlocksTo(gateway.listServers())
	}
	n.openGatewayClient(gateways...)

	opening := &client.Balances{Height: snapshotHeight, Coins: snapshot.GetBalances(receiver)}
	_, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, client.StatementRequest{Opening: opening, LastHeight: lastHeight, TrustOperators: true})
	require.ErrorContains(t, err, "the gateways' rows lead back to")
}
