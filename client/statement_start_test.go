package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
)

const lastDepositHeight = 8

// startPrunedStatementNetwork commits a deposit in each height up to lastDepositHeight, which the validators prune.
// Gateway i has the blocks from firstHeights[i] on, and has indexed only those without a deposit.
func startPrunedStatementNetwork(t *testing.T, firstHeights ...uint64) (n *testNetwork, gateways []*mockGateway) {
	n = startVersion3Network(t)
	for range lastDepositHeight {
		commitDeposit(n.Kestrel)
	}
	pruneHistory(n.kestrel.validators, lastDepositHeight)
	n.publishFirstBlocks()
	for _, firstHeight := range firstHeights {
		gateway := n.startMockGateway()
		gateway.firstIndexedHeight = lastDepositHeight + 1
		gateway.statement = &statementResponse{FirstHeight: gateway.firstIndexedHeight}
		if firstHeight > 1 {
			pruneHistory([]*testValidator{gateway.kestrel}, firstHeight-1)
		}
		publishBlocksTo(gateway.listServers())
		gateways = append(gateways, gateway)
	}
	n.openGatewayClient(gateways...)
	return n, gateways
}

func (n *testNetwork) requireOpenStart(expectedHeight uint64) {
	for _, trustsIndex := range []bool{false, true} {
		statement, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, client.StatementRequest{TrustIndex: trustsIndex})
		require.NoError(n.t, err)
		require.Equal(n.t, expectedHeight, statement.FirstHeight)
		require.Equal(n.t, expectedHeight > 1, statement.OmitsPrunedBlocks)
		require.EqualValues(n.t, lastDepositHeight+1-expectedHeight, statement.RowCount)
		if expectedHeight > 1 {
			require.Equal(n.t, n.Kestrel.GetBlock(expectedHeight-1).State.GetBalances(receiver), statement.Opening)
		}
	}
}

func TestOpenStartIsTheOldestBlockOfAnyGateway(t *testing.T) {
	for _, firstHeight := range []uint64{1, 3} {
		t.Run(fmt.Sprint("from height ", firstHeight), func(t *testing.T) {
			n, gateways := startPrunedStatementNetwork(t, 7, firstHeight)
			n.requireOpenStart(firstHeight)
			n.config.Ledgers[0].Endpoints = nil
			n.config.Ledgers[1].Endpoints = nil
			n.openGatewayClient(gateways...)
			n.requireOpenStart(firstHeight)
		})
	}
}

func TestOpenStartFollowsTheLastGap(t *testing.T) {
	n, gateways := startPrunedStatementNetwork(t, 1)
	isMissing := func(block *proofrelayv1.BlockEvents) bool { return block.GetHeight() == 2 || block.GetHeight() == 6 }
	injectFault(gateways[0].listServers(), withoutArchive(func(_ context.Context, response proto.Message) error {
		page, _ := response.(*proofrelayv1.GetBlockEventsResponse)
		switch index := slices.IndexFunc(page.GetBlocks(), isMissing); {
		case index == 0:
			return connect.NewError(connect.CodeOutOfRange, nil)
		case index > 0:
			page.Blocks = page.GetBlocks()[:index]
		}
		return nil
	}))
	n.requireOpenStart(7)
}

func TestOpenStartOfAStatementNeedsTheUnreachableArchive(t *testing.T) {
	n, gateways := startPrunedStatementNetwork(t, 1, 3, 5)
	gateways[0].statement = nil
	injectFault(gateways[0].listServers(), failWithCode(connect.CodeUnavailable))
	_, err := n.kestrel.sdk.GetStatement(n.ctx, receiver, client.StatementRequest{})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, gateways[0].kestrel.address)
}
